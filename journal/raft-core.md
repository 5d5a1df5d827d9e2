# A Raft core of our own

## Problem

`raft-rs` owns its entries and messages. Each append was converted twice, and each entry was copied from the library's
unstable list into our tail. A group spanned about ten heap blocks, among them a hash map of progress and a buffer of
1 KiB for each follower. The library has no limit for the commit index, so the wrapper lowered it afterwards and edited the
queued messages, once for a split's confirmation and once for the hold. Torpor used none of its ticks, heartbeats,
ReadIndex, `Ready` or configuration entries.

## Options

| Option | Why not |
| --- | --- |
| Keep it | An entry cannot be encoded from the log, or decoded into it |
| A fast path beside it | Each region has two representations, and a dead follower moves all of its regions to the slow one. A trial gained 0.8 µs an operation, and failed a hazard test |
| **One core behind `RaftGroup`** | Chosen. Its risk is new election and joint-quorum code, which the placement service also runs |

## Design

- `Role` is an enum, and only a leader has progress. `Progress` has three states with named transitions.
- A queued append is a position and a count. It copies its entries only if the log discards them first.
- The commit index is computed once: the quorum's index, limited by the confirmation, and then by the hold.
- The log remembers where its last term starts, so the steady state reads no entry for its term.
- The members, two followers' progress and two messages are inline. Only the entries are on the heap.

## Proof by equivalence

Every intended difference was first made in the wrapper around `raft-rs`, in a commit of its own:

- Messages leave in the order of their recipients, not in that of a hash map.
- An append carries the commit index as of its departure, not as of its creation.
- One rule limits an append's size. The library had a second one, by the size of the protobuf encoding.
- A change of the hold takes effect at once, not at the next message.
- A former leader reports no progress and no majority, and a new one has no probes of an earlier term.

Two accidents of the library were kept, since the failover's timing may rest on them: a new leader broadcasts the commit of
its inherited entries, and the first probe of a new learner starts one entry before the end of the log.

The core then reproduced that commit's simulator digests.

That wrapper remains as the reference in `crates/torpor-raft/tests/lockstep`. The test gives each input to both, and compares
every output and getter. Its schedules have five replicas, lost, repeated and reordered messages, crashes, snapshots, stored
entries, hibernation, confirmations and joint configurations. It also checks one leader per term and one entry per index.

## What failed

The lockstep test's first long run found two replicas with different entries, in both implementations, in about one of 12,000
schedules. Its host had passed uncommitted changes of the voters to `extend_log`. An append tells the commit of one change together
with the next, and that call does not, so a replica that was several changes behind was elected by former voters. The store never
does this: a log-only replica refuses such entries, and any other suffix is committed. The requirement was not written down,
and now is.
