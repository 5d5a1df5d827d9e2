# `--max-hold` failed a shard late after a placement outage

**Found by.** A model's reading of the code, and then reproduced on processes.

**How it showed.** After an outage of two minutes, a shard with a limit of 90 s stayed active for another 30 s.

**Cause.** A new leader continues from the stored collection point, and takes any jump of the timestamps for a step of the clocks.

**Fix.** Each member notes on its monotonic clock when it first saw that point. As leader it counts the time since then as real.

**Second fix.** A leader that had restarted had no such note. Now the other members and the stores report the age of their own newest
point, and the leader takes the highest. A store's report can arrive after the first new point, so for its first minute a leader starts
its step filters again whenever the proven outage grows. Only first-hand ages are passed on, since an age that went back and forth would
follow the fastest clock. A point that is over a minute behind the stored one is ignored: a longer retention may have held the point
still in between. The cost is about 20 bytes in each store report.

**Still open: every node has restarted.** Take two histories. In one, all nodes are off for two hours. In the other, they are off for a
second, and start with clocks that are two hours ahead. Disks, wall clocks and monotonic clocks are then identical. The shard must fail in
the first, and failing it in the second loses changes, so no rule serves both. It fails late, by at most the history retention. No writes
happen during an outage, so the shard still holds no more than `--max-hold` of writes. A stored boot ID and uptime would cover machines
that did not reboot; that is not built.

**Tests.** `shard_fails_at_once_after_a_partition_beyond_its_max_hold`, `shard_fails_at_once_after_an_outage_that_only_*` and
`step_of_the_clocks_during_a_short_outage_fails_no_shard`. `shard_fails_at_once_after_an_outage_beyond_its_max_hold` is expected to fail.

## Several outages

**Symptom.** After outages of 20, 25 and 30 s, through which the members ran, a shard with a limit of 90 s was active at an age of about 96 s, and so was its history.

**Cause.** Each outage gave a lower bound by itself, because two reports can describe one outage. So only one counted.

**Fix.** An outage also counts the later ones that began after its tick, which cannot be the same. Members apply a collection by this rule, so it starts with version 6.
The deadlines of keys keep the earlier rule.

**Wrong guess.** We first let a shorter outage replace a node's report too. The test passed without any fix: for a minute the report of a longer outage
grows older, which covers the later ones.

**What remains.** The state keeps 16 outages, and none below 2 s.

**Tests.** `shard_fails_once_several_outages_add_up_to_its_max_hold` and `cutoff_across_outages_counts_each_one_and_is_never_early`.
