# A store's snapshot from just before its last write lost that write

**Found by** the model that [shortened the detection window](recent-disk-copy.md) to 10 ms. The simulator reproduces it.

**Symptom.** C is down. A and B acknowledge a write, and every node loses power. A starts from a snapshot without that write, and
serves with C. The same held for 100 ms or more after A's links to the members had failed.

**Cause.** A store sent its position to the members at intervals, and nothing waited for them.

**Fix.** A leader holds the reply to a write until every voter has synced the entry. If one is suspected, behind or 5 ms late, it sends its own
stamp and those of the region's stores to the members, and replies once two have synced them. After 2 s the caller gets an unknown
outcome. Locks are held in the same way, so no transaction is decided on a lock that an old disk can lose.

| Option | Result |
| --- | --- |
| Hold every sync until two members confirm | Not built. Elections would need the members, and every commit a further round trip |
| Ask the members only while a neighbor is silent | Not built. It misses a voter that is slow or has just failed, as in the tests |
| Hold the commit index instead of the reply | Built later. Resolved timestamps and reads then wait for the members too |
| Ask after 2 ms, whether or not a voter is suspected | The first version. It added 2 ms to every write of a region with a failed voter. |
| Wait 5 ms also for a voter that is far behind | The second version. A single writer became so much slower that `consumer_leaves_a_replica_that_advances_far_behind` no longer overloaded its slow link |

**Cost.** `torpor bench scenario failover --fault pause --stores 3 --regions 2000 --rate 3000 --recovery 2s` ran three times before
the change and with the second version, alternately, on three cores of a busy machine with a slow disk. No request failed.

| | Before | After |
| --- | --- | --- |
| Median transaction in seconds 1 to 3, with three stores | 16 to 19 ms | 18 to 24 ms |
| The same in seconds 6 to 8, with one store paused | 14 to 15 ms | 22 to 24 ms |
| Worst lag | 0.46 to 0.50 s | 0.55 to 0.57 s |

With a voter down, a write takes one more round trip between zones, and a member's sync. A store asks at most once in 0.2 ms for each of
its peers, which by calculation adds up to 60 ms among 300 stores.

With round trips of 120 and 180 ms and one zone paused, eight clients made 90 to 139 commits across regions in 10 s, against 106 to 164
before, in four runs each. The worst lag at the zone's loss was 1.7 to 2.7 s, against 1.8 to 3.1 s. Six earlier runs each, beside other
tests on the same cores, gave 2.0 to 4.3 s against 2.1 to 4.0 s.

**Later fixes.** A read or a feed could [see a write before it was safe](snapshot-loses-write-that-was-read.md). Placement
members have [a similar rule](snapshot-of-last-placement-write.md).

**Tests.** `old_disks.rs` of the simulator's hazard scripts.
