# A pull that a region could not commit without waited for the store's backlog

**Found by** a model that read the pull queue while it examined the stall of an inherited split. That wait is **fixed**. The stall for the region's
own transfer is [avoided for a running voter](change-during-pull-stalls-majority.md), and **still open** for one that returns later.

**How it showed.** A log-only replica accepts no split, merge or change of the voters. If the third voter fails while such an entry cannot be
withdrawn, the region commits nothing until the pull ends. With the pulls of other regions queued before it, the lag exceeded 6 s, although its own took 0.3 s.

**Cause.** The pulls of all voters shared one queue.

**Fix.** A pull is *blocking* if its replica has refused such an entry, or if an urgent offer may not precede its data. It precedes all others in
its worker's queue and in the store's rate limit.

**What remains.** The region stalls for its own transfer, which is at most about 40 MB with the default split size. None of these options was built at the time:

| Option | Why not |
| --- | --- |
| The new leader withdraws an unconfirmed split | The failed leader may have appended the confirmation, and takes it as proof of the commit. A second confirmation only moves that window |
| The leader syncs the confirmation before it sends it, so that its holder can apply the split alone | It covers only a leader that fails after that, and adds a sync to every split |
| Advance the resolved timestamp below an unconfirmed split | It would pass the script, but not help a confirmed split, a region with a lock, or any write |
| Begin no change while a voter pulls | It would pass the script, but not help if that voter returns later |
| Let the log-only replica accept the split | Some of the child's writes would be on one disk, unless recovery and snapshots keep the parent's log for the child |

**Tests.** Both scripts of `blocking_pulls.rs` fail without the fix. `feed_stays_fresh_if_only_a_log_only_replica_can_commit_an_inherited_split`,
whose transfer never ends, is an expected failure.
