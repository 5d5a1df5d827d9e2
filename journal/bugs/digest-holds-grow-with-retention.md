# The holds of digests grew with the retention

**Found by** a model's reading of the placement service, and confirmed by a unit test.

**Symptom.** While an unnamed feed runs, the members keep one entry for each second of the retention, in one chunk of their image. A million seconds took 10 MB in the test, and by the reading that chunk
would exceed the limit of a message at a retention of about 220 days.

**Fix.** Above 4,096 entries, neighbors are merged into the later time and the lower timestamp, so no hold ends early. Members apply this, so it begins with version 6.

**Cost.** With a retention above about an hour, the stores keep up to 0.1% more history.

**Test.** `digest_holds_of_a_long_retention_stay_small_and_end_only_slightly_later`.
