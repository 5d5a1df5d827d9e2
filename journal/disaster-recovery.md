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

## A pull that outlasts the retention

The gap starts at the survivor's complete timestamp, which a snapshot takes from its offer. Meanwhile the source can collect a
version that the offer covers, because a later one replaced it. The log normally brings the later one. After a recovery it never
comes, and three scripts read a value that had been overwritten before the gap.

| The later version | Change |
| --- | --- |
| A put below a span point | The export reaches up to the span points, as it did to the collection point |
| A deletion after the offer | The source refuses an incremental pull. The next offer shows the deletion, and the replica is rebuilt |
| The deletion of one of the offer's locks | The receiver counts it as a missed deletion. This script passed at first, since the decision's record stays until its page is full |

A creation needs neither of the last two: it has no older version, so it shows the deletion, which is within the gap.

Rejected: starting the gap at zero whenever the survivor is below the collection point. That holds for every idle region of a
restarted store. The cost of the chosen rule is a full pull in place of an incremental one, during which a recovery refuses the region.

## The placement service

Two lost placement disks meant restoring the whole cluster, although the stores held all the data. Again the options
were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Force the survivor into a group of one, as etcd's `--force-new-cluster` does | It trusts a state that can be hours old: timestamps and IDs would repeat. The case without a survivor needs a second mechanism |
| A new cluster ID, to fence the old members | Every feed checkpoint and incremental backup would be refused |
| **One rebuild from the stores, on top of the survivor's state or an empty one, under new node IDs** | One path for both cases. A repeated run is just another recovery, so no step needs a rollback |

**Reading the stores.** A running store's locks and logs keep changing, and a restarted one does not serve without a
member. The command therefore restarts each store with a topology whose members do not exist yet. The store replays its log
and then waits for its witnesses, as it always did, and is read in that state. That needed no new phase and no step that
releases it. Only the plan reads running workers.

**Lost decisions.**

| Option | Verdict |
| --- | --- |
| Abort every lock | Deterministic, but leaves half of each transaction that was being resolved |
| Commit if every part is locked | A lock does not list the other parts, and the decision may have been an abort |
| Apply the survivor's whole log, as for a region | A deposed leader's last entries can hold a commit that its successor aborted: a partial transaction, unreported |
| **Commit if any region has, by its log or its change index; otherwise expire** | Atomic. It loses a transaction that was acknowledged but resolved nowhere, and reports it |

In the first run of the short `disasters` scenario, with 32 writers, two recoveries found 48 transactions in doubt. They
completed 5, each of which the first option would have torn, and rolled back 43. Of 7,356 acknowledged transactions, 6 writes were
lost, all in the gaps.

**How a feed learns of this gap.** No epoch changes, so the rule above does not apply. Raising the epochs of the
regions with locks needs a new log entry, and asking after every lost subscription makes each failover depend on the
placement leader. Stores mark their frames with the generation instead, which any topology shows.

**Found on the way.**

- The default retention of one hour would have collected, within 3 s, the history of every lost feed. A named feed
  now holds it.
- `feed create --if-not-exists` would have recreated a lost feed at the present, and skipped its changes silently.
- A stale survivor can name a consumer that was fenced since, so all consumers are fenced.
- The test that resumes two paused old members timed out in one of its first two runs. The likely cause, from
  reading the code: a member sends heartbeats only to stores that it has heard recently, so no store told it of its
  removal. A member that hears no store now greets a few.
- The scheduler kept its view of the stores in a vector indexed by node ID. The short tests passed with a million
  entries. After the long scenario's repeated recoveries it had 11 million, and the service lost each leader about 350 ms after
  its election. The view is now a map.
- A wrong guess: a get needs no timestamp, so a test expected it to work during the outage. It does only if the
  survivor has the route.

## Not built

Recreating a region without a survivor, which needs a restore. A survivor that is in a merge or has missed a split was
refused too, [until later](bugs/recover-refuses-region-after-acting.md). The placement service's recovery was run with at most 16 regions.
