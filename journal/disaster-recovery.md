# Disaster recovery

## Problem

A region without a majority could only wait, and it held back every ordered feed over its keys. The only remedy was
to restore the whole cluster, although one replica usually has nearly everything. The options below were compared by
reasoning, not built. Nothing was measured at scale: the tests recover four regions.

## The survivor's log

| Option | Verdict |
| --- | --- |
| Keep the unapplied entries, under the new descriptor | Every entry names its epoch, and applying asserts it. The store would stop |
| Discard them | Loses writes that the survivor had acknowledged and did not yet know to be committed |
| **Apply them all, and then change the descriptor** | Loses the least. It can commit an entry that no majority had, which lies within the gap |

If those entries end the epoch, the command no longer applies, and the driver plans again with another gap.

## How a feed learns of a gap

| Option | Verdict |
| --- | --- |
| Poll the placement service | A race: the frontier can pass the gap between two polls |
| Keep gaps in the region state | They must follow splits, merges and snapshots, and the stored format changes |
| Ask with every route load | Safe, but every feed then depends on the placement leader for routes |
| **Ask only for a route whose epoch is at least 2^24** | Safe, and free until a recovery. The jump was needed anyway, since the lost replicas can have epochs that nobody knows |

Acceptance is an option of the consumer and not state of the cluster. So it works without a name, and a seek to an
older checkpoint stops at the gap again.

## Found while designing

- A fresh timestamp is not enough for the end of the gap. A coordinator can hold a lock that only the lost replicas
  had, and commit later. The stores must be down for longer than the decisions' 10 s.
- A restart resets a replica's resolved timestamp to zero. The start of the gap is therefore at least the region's
  newest commit below its locks. For an idle region on a restarted store that is early, but never wrong.
- A removed store learns of its removal only after it has started. Two of them could be a majority meanwhile, so
  after a recovery the placement service ignores removed stores.

## Not built

Recreating a region without a survivor, recovering a survivor that is in a merge or has missed a split, and
recovering the placement service. Each needs a restore.
