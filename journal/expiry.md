# Expiry

## Problem

The deduplication keys that the manual recommends never went away. Their deletion must reach feeds, be the same on every
replica, never happen early, and cost an idle region nothing.

## Design

A version stores its TTL and its deadline. A region's replicated state holds a lower bound of its deadlines: a put lowers it,
and the entry of each expiry replaces it. A leader lists its earliest deadlines in bounded memory, and updates that list with
every write that it appends. So a deletion needs no read and no condition. A scan of the region refills the list.

Each deletion is a transaction of its own, which passes the lock table like any other write.

A script with a clock step of just over a minute found a deletion 3.4 s late. While the placement leader ignored such a step,
timestamps ran at 90%, as they do while they are ahead. They now keep their rate. A wait for elapsed time is also scheduled for
the slowest rate, since after a corrected step it could have ended 11% late.

## Options that were not built

| Question | Rejected | Reason |
| --- | --- | --- |
| Who deletes | A compaction filter, or reads that hide old rows | The first bypasses feeds, and the second lets replicas disagree |
| Finding due keys | An index by deadline in the engine | It doubles the engine's writes for such keys, and has to follow every split, move and deletion of a range. A scan costs more for each key in a large region, but nothing while the list suffices |
| Batching | One transaction for many keys | A transaction has one partition hash. A deletion in another shard than its put could reach a consumer after the key's next put |
| The condition | Comparing the version's timestamp | A counter that gets adds all the time would never expire |
| Elapsed time | The placement service's record alone | It arrives once a second at best, and its resolution is 1/512 of the age, or 5 minutes of 48 hours. Each worker instead records the periods in which the cluster's time followed its monotonic clock, within 500 ms. It uses the service's record only for the time before its start |
| CSV exports | A fifth column | It would change every export of existing users. The header precedes the rows, so it cannot depend on them |

The region's bound shares one variable-length integer with its count of deleted keys, so the records of earlier releases decode
unchanged.
