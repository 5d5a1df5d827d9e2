# With 180 ms between zones, reads that met a lock always failed

**Found by** a model's independent test of recorded histories.

**Symptom.** A scan beside five cross-region commits a second got `unavailable` after 9 s.

**Cause.** A read had 400 ms for its timestamp, its read index and its decisions together. The router also left a ping
125 ms, so healthy stores counted as silent.

**Fix.** Each step of a read has its own timeout, and decisions get 1 s. A ping gets five fourths of the shortest recent
latency, up to 250 ms.

**Tests.** `tests/processes/timing/locks_starve_reads_with_zone_delay.py`.
