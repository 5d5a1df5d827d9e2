# `--max-hold` failed a shard late after a placement outage

**Found by.** A model's reading of the code, and then reproduced on processes.

**How it showed.** After an outage of two minutes, a shard with a limit of 90 s stayed active for another 30 s.

**Cause.** A new leader continues from the stored collection point, and takes any jump of the timestamps for a step of the clocks.

**Fix.** Each member notes on its monotonic clock when it first saw that point. As leader it counts the time since then as real.

**Still open.** A leader that has restarted has no such note. If all members have, an outage and a step leave the same disks and
the same clock readings. Failing the shard at a step would lose changes, so it fails late
(`shard_fails_at_once_after_an_outage_beyond_its_max_hold`). A survivor could pass its note to a restarted leader. That is not built.

**Test.** `shard_fails_at_once_after_a_partition_beyond_its_max_hold`.
