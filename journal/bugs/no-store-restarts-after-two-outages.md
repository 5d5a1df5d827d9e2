# No store started after two outages during splits

A model's independent test of restarts showed [the lost child](store-cannot-restart-after-two-kills.md) on all three stores at
once, since they apply the same splits. That file has the cause and the fix. This one is about the directories that the previous
release has already left so.

## What such a directory holds

No checkpoint can have finished since the first crash. So the log has the split, and every entry and vote of the child, and the engine
has its rows. Only the parent's previous record is gone, and with it the end of the child's range, its voters, its summary and its locks.

| Option | Verdict |
| --- | --- |
| Drop the child, and pull it again | Loses the region if all three stores do so. Used only if the directory shows that the region has changed without this replica |
| Read the previous record from an older table file | A compaction may have removed it |
| Take the end from the next local replica | Right only if the store has every region |
| Apply the parent's logged entries to an empty state, and take the rest from the directory and the rows | Chosen |

The start waits for a placement member. It cannot recover a lock that was taken before the previous finished checkpoint, and was
still unresolved at the second crash.

## Tests

`recovery/unrecorded_children/tests.rs` builds such logs. The finder's script also ran on the previous release, which then refused 3, 3
and 2 stores in three runs. The new binary started all of them, and rebuilt 4 to 13 children in each of those. Each store returned all 512
rows, and `torpor verify` passed. With the other fix removed and this repair called instead, the simulator rebuilt 10 children in
1,500 seeds. No row was lost or returned.
