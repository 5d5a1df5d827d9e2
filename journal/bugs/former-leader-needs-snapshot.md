# A former leader needed a snapshot when only it could complete the majority

**Found by** a model's argument about [log-only replicas](../catch-up.md#the-stalls-that-were-left), and now confirmed by a script. **Fixed.**

**How it showed.** A leader lost power, and then the log-only voter failed. When the former leader returned, the region stalled for its snapshot.

**Cause.** A leader sends entries before it syncs them, and its two followers can commit them. The complete follower then discarded entries that
the leader lost.

**Fix.** A log-only follower's acceptance counts only up to the leader's synced index. The rest counts after the next sync.

**Cost.** While a follower is log-only, every commit waits for the leader's sync.

**Test.** `former_leader_that_lost_entries_needs_no_snapshot_after_the_log_only_replica_has_failed`.
