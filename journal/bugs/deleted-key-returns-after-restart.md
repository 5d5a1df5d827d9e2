# A deleted key returned after a restart

A model's independent test of the storage layer killed a store whose two workers had recorded their regions seconds apart.
Fresh gets then returned 2 to 4 of 6 deleted keys, for good.

## Cause

The parent's record preceded a put and a split. The child's record followed the deletion, which the collector had since removed.
Recovery applied the parent's entries again, and skipped the child's. The same happens [across a merge](deleted-key-returns-after-merge.md),
[through a merged child](deleted-key-returns-after-split-and-merge.md), and if the put is in a snapshot's chunk. RocksDB can also
keep only some records of one worker, since it writes them in several batches.

## Options

| Option | Verdict |
| --- | --- |
| Skip the versions that any region's record covers | The finder tried it: 4 of 8 seeds. A tombstone has no range |
| Stop all workers at one moment, and write their records atomically | Not built. A slow worker would hold up the others, and existing directories stay wrong |
| Collect a deletion only after a checkpoint that began after it | Not built. An idle store would need checkpoints to free its disk, and a directory whose deletion is already collected stays wrong |
| Store each worker's log sequence in the engine | Not built. It is exact, but existing directories lack it |
| Infer from the records how much of the log the engine has had | Chosen. It changes no format and nothing in a running store |

## The rule

If a stored record is newer than a log item of its region, the engine has every version that the log applies or imports up to
that item. Recovery finds the last such item in a first pass, and writes no version up to it. `recovery/stored_prefix.rs` has the
argument. The rule replaces the chunks that recovery used to hold in memory until it saw a tombstone.

Holding the versions back in one pass would have kept the whole decoded log in memory. So a start now reads the log three times
instead of once: to verify it, to find that item, and to replay it.

## The simulator

It had missed all forms, because its workers recorded at almost the same moment, and a hot key's next write hid a wrong row.
It now has the profile `restarts`, crashes that keep any subset of the records, and a check of the rows at every start.

| Build | Seeds of the profile | An older version returns | A store cannot start | Other failures |
| --- | --- | --- | --- | --- |
| Without the fixes | 500 | 23, of which 8 are values and 15 deletions | 11 | 45 |
| With them | 1,500 | 0 | 0 | 12 |

The 45 were mostly a mistake in the new fault. A worker was up to 6 s late also for a checkpoint that a snapshot waited for, while the
checkers took its store for healthy. Such a request now ends the delay. Of the 12, six broke the bound on lag and one broke silence;
they were not diagnosed. Five were a `conflict` for a read below the collection point, where nothing had changed.

The first checker also refused an older *deletion*. A replayed chunk can bring one back by design, since it repeats the deletion
above its versions. That failed 1 of 1,500 seeds, and an expired deletion now counts as an absent row.

## Tests

`hazards/restarts.rs` has the four forms, and each fails without the rule. The finders' scripts no longer open the window, because
[checkpoints do not wait for later splits](splits-postpone-checkpoint.md). So two of them ran on the previous release up to the
last kill. Restarted with that release, 4 of 4 and 3 of 8 keys returned. Restarted with the fix, none did.
