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

The core then reproduced that commit's simulator digests for all of the seeds 0 to 1,999. In both, seed 1814 exceeds the lag bound by
0.15 s after a power loss of every node.

That wrapper remains as the reference in `crates/torpor-raft/tests/lockstep`. The test gives each input to both, and compares
every output and getter. Its schedules have five replicas, lost, repeated and reordered messages, crashes, snapshots, stored
entries, hibernation, confirmations and joint configurations. It also checks one leader per term and one entry per index.
A million schedules of 2,000 steps, with 40 million commits and 3 million elections, showed no difference.

## What failed

The lockstep test's first long run found two replicas with different entries, in both implementations, in about one of 12,000
schedules. Its host had passed uncommitted changes of the voters to `extend_log`. An append tells the commit of one change together
with the next, and that call does not, so a replica that was several changes behind was elected by former voters. The store never
does this: a log-only replica refuses such entries, and any other suffix is committed. The requirement was not written down,
and now is.

Those differences changed the schedule of `feed_stays_fresh_if_the_nodes_of_its_own_distant_zone_fail`, and one of its 32 seeds then
reached 3.08 s. Over 200 seeds the median was 2.62 s and one exceeded the bound, which is the [known distribution](bugs/zone-loss-with-zone-delay.md#open).
The trace of that seed showed a new leader that asked about its inherited locks only after its first entry had committed, one round trip
after its election. Between distant zones it now also asks at the election. That seed fell to 2.65 s, and none of the 200 exceeds the bound
(at most 2.97 s). The median is unchanged, so this removes one cause of the tail and leaves little margin. In the same trace the store lost
another 150 ms, by sending the queries first to the member that had failed 1.1 s before.
