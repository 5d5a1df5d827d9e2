# A store's snapshot lost a write that a read had returned

**Found by** the model that [held the replies to writes](snapshot-of-last-write.md), by argument. The simulator reproduces it.

**Symptom.** C is down. A and B commit a write, and a get returns it while its reply still waits for the members. A fails, and B starts from a
snapshot without the write. A later get returns the old value. A feed, or the directory after a split, could be misled in the same way.

**Cause.** Only the reply waited until no old disk could lose the entry.

**Fix.** The leader holds the commit of a write or a change of the region until then, so no replica applies it before. The reply follows at
once. Other entries commit as before, and only their replies wait:

| Entry | Why its loss changes no answer |
| --- | --- |
| An empty one | It has no effect. So the failover of idle regions needs no member |
| A lock | Its transaction is decided only after the reply |
| The end of a lock, or a higher `min_commit_ts` | The lock returns, and its decision is kept until after the reply |
| A failed outcome | Every answer that reads it waits for its own entry |

**Cost.** A write's reply takes as long as before. A read of its key, and the resolved timestamp, now wait with it: for the slowest voter, or for
one more round trip between zones. With a voter and the placement majority down, a region with such a pending write serves no get of that key,
and none at all after an election. In 400 seeds of the simulator, with round trips of 196 ms, 12 writers in one region each and 12 across regions:

| Fault | Median lag before, after | Largest lag before, after | Seeds above 3 s before, after |
| --- | --- | --- | --- |
| One store paused | 2.37 s, 2.48 s | 2.94 s, 3.03 s | 0, 1 |
| The placement leader's zone paused | 2.54 s, 2.56 s | 2.89 s, 3.07 s | 0, 3 |

## A forgotten vote

Such a snapshot of A can also lack its vote for B, so that a term gets a second leader. B has then committed no write in that term. A
certification would have exposed A, and if C had had the entry too, it would elect no other leader of the term. So the second leader lacks no
write that anybody has seen, and takes later timestamps. B confirms nothing more: it has A's stamp, so it drops A's frames, and
[stops](silent-divergence.md) before it handles one of C.

B's uncommitted entries could still [make the replicas differ](forgotten-vote.md).

**Test.** `old_disk_loses_no_write_that_a_read_has_returned`, which failed before the fix.
