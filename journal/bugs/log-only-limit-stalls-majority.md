# A majority stalls at the byte limit of a log-only replica

**Found by** a model's independent test of the core, on real processes. Nothing was lost. **Fixed** by the last option below, the [stored log](../stored-log.md) (0b67e440).

**How it showed.** A store misses 200 MB and returns, and a second store is killed 1 s later. After 68 MB of new writes, puts fail and the feed stalls until the
transfer ends, in 3 of 3 runs. The stall had reached 10.9 s when the script ended. With a retention of 5 s, a feed then ended with `too_old`. With values of 1 KB,
the same faults cost 0.3 s.

The test limited snapshots to 8 MB/s, in place of a backlog of 6.7 GB at the default rate. At 20 MB/s, a backlog of 100 MB arrived before the limit was reached.

**Cause.** A [log-only replica](../internals/store.md#log-only-replicas) keeps its entries in memory until it can apply them. Once those of one worker hold
`MAX_UNAPPLIED_BYTES`, which is 64 MiB, all of them ignore appends. By reading, a busy region therefore also stalls a quiet one.

**Options.** None had been built at first, so these are arguments.

| Option | Assessment |
| --- | --- |
| Raise the limit | The stall only begins later |
| Remove the limit | The store can run out of memory while its regions need it |
| Reserve a share for each region | It protects quiet regions, but not the busy one |
| Transfer the region with the most entries first, without the rate limit | It helps only while the link is faster than the writes, and overrides the operator's limit |
| Slow down writes before the limit, and keep room for entries without data | The feed would stay fresh, but writes would still wait for the transfer |
| Keep the entries only on disk, and read them back to apply them | It removes the cause. Checkpoints, restarts and the entries for a candidate all assume that they are in memory, so it is a large change to code that guards acknowledged writes |

**Test.** `feed_stays_fresh_if_a_log_only_replica_receives_more_than_its_memory`, which replaced an expected failure.
