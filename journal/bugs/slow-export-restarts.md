# A move never ended while one chunk took longer than a step of the GC safe point

**Found by** a model's independent test of the core.

**Symptom.** With retry records in 5 million time buckets of another region, a region of one row had not moved after 60 s.

**Cause.** A chunk is read again if the GC safe point has risen meanwhile, so its work must be bounded. The limit counted only the
records of the exported range, and not the seeks in buckets that had none.

**Fix.** Each seek counts as 256 bytes, so a chunk ends after at most about 25,000 of them. The default retry window has far fewer buckets.

**Test.** `chunk_ends_within_the_buckets_of_another_range`.
