# A region kept its size when its leader changed just after a deletion

**Found by** CI: `operations/size_ignores_deletes` once left 34 MB, which is one of its four regions.

**Cause.** A leader looks up its deleted rows 250 ms after the last write, and only its memory said which those were. The test's splits leave all
regions with one leader, and balancing moves them at about the time of the deletion: in 14 of 24 instrumented runs, an election fell into those 3 s.
None hit the window by chance. A forced transfer left exactly 34 MB in 4 of 4 runs of release 0.3.0, and a kill of the leader in 2 of 2. With the fix,
all six left none. A result that arrived during a transfer was dropped too.

| Option | Verdict |
| --- | --- |
| Followers remember the deletions too | Lost in a restart, and in a failover that outlasts the hibernation delay |
| Log every lookup, so that the state says what is left | One more entry and second awake for every sparse deletion |
| A new leader scans each region with unmeasured deletions | A failover would read most of the store |
| A new leader looks up the last minute of deletions, and scans only if the rows were large | Chosen |

The lookup cannot subtract the rows, because the predecessor may have done so. It wakes only regions with a deletion in the last minute. A region
that is written without a pause for longer than that after a deletion, and then changes its leader, still counts each as 16 KiB.

**Tests.** `hazards/region_sizes.rs` transfers the leadership at four moments, crashes the leader, and restarts every store.
