# The placement service

Three members, one per zone, form one Raft group that issues timestamps, records commit decisions,
keeps the directory of stores and regions, and runs the [scheduler](scheduler.md). A member is a
[state machine](../../crates/torpor-placement/src/member/mod.rs) without I/O, driven through
[inputs and actions](../../crates/torpor-placement/src/io.rs). The founding members have the node IDs 1 to 3.
Stores and later members get IDs from 4.

## Requests

Any member accepts any request. It [answers](../../crates/torpor-placement/src/member/reads.rs) topology and route requests from its
own state if that is *current*: it has all that was committed 750 ms ago. Otherwise it asks a peer. Without a current peer it gives its
stale answer, but refuses a feed's route loads and a router's address refreshes. A status is always its own view.

It [batches](../../crates/torpor-placement/src/batcher.rs) the rest for the leader, through the third member if its own link is cut.
Timestamps, decisions, directory changes, region reports and named feeds have separate queues, each with at most 4 batches in flight.
A batch is sent at once if there is a free slot, and again after a timeout or a leader change. Timestamps and decisions wait 25 ms for a slot,
and then use up to 20. A repeated request is not queued again. Without a leader it is held for 1 s after its last arrival (3 s for a directory change). [Region reports](#region-reports) have further rules.

The leader answers a batch only when a majority was at its term or lower after the batch's requests
arrived. Every [message](../../crates/torpor-placement/src/message.rs) carries its sender's term.

| The batch comes from | The confirmation is |
| --- | --- |
| A follower | The batch's own message. A batch that has been sent takes no further request |
| The leader | The acknowledgement of a [heartbeat](../../crates/torpor-placement/src/leader/followers.rs) sent after it, matched by term and sequence |

Either way a timestamp costs one round trip between zones.

Answers, commands and timestamp bounds also [wait](../../crates/torpor-placement/src/leader/held_outputs.rs) until
[no old disk](../../docs/guarantees.md#old-disks) can lose their entries. While a member is down or late, that takes the syncs of two stores.

A store [uses](../../crates/torpor-store/src/control/placement_client.rs) the member of its zone. A batch goes to the next member
after 150 ms or a refused connection, and a batch of timestamps goes to all of them after 150 ms. After 2 s without a timestamp in under 90 ms, one batch a second goes to two members, and the
first to answer is kept. The same probe returns the store to its zone's member.

One cut link deposes no leader. A follower whose leader has not answered for 200 ms also sends its timestamps and decisions to
the other follower, which adds them to its own next batch.

## Timestamps

The leader [issues timestamps](../../crates/torpor-placement/src/leader/timestamps.rs) only up to a committed
bound, which it moves to 250 ms ahead of the clock about every 100 ms. A new leader starts above every bound in its log,
and commits its own with the first entry of its term. The allocator is dropped with the term.

Timestamps rise in real-time order. Suppose that request B starts after request A has been answered. B's
leader cannot be older than A's, because its confirmation would fail. If it is the same leader, its counter has
passed A. If it is newer, it starts above the bound that covered A.

The clock is the [median](../../crates/torpor-placement/src/clock.rs) of the members' wall clocks. Timestamps
are ahead of it only after a leader change within 250 ms, or after two clocks step back. If a renewal of
the bound is late, they fall behind the clock by up to 1 s, and then requests wait.

### Wrong clocks

No wall clock stops a write, or makes a retry execute twice. Stores, the Rust client and the Python client date a transaction by the
cluster's time, and a region compares that date only with its collection point. A gRPC client that sets `first_try_ms` itself gets the
same with `GetTimestamp`. A date from its own clock [can be too old](../../docs/limits.md#time).

| Wrong clocks | Effect |
| --- | --- |
| Clients, stores, or one member | None. A reader whose clock is ahead gets fresh reads for `max_staleness`. |
| Two members step back | Timestamps [continue](../../crates/torpor-placement/src/leader/physical_time.rs) at 90% of real time, until the clocks reach them. |
| Two members step ahead by up to a minute | Timestamps follow at once, and the step counts towards the retention and `--max-hold`: a [known issue](../../docs/known-issues.md). |
| Two members step ahead by over a minute | Timestamps follow if the step lasts for 2 minutes, or at the next leader change. Collection ignores the step for one retention period, so no recent history is lost. |
| That step is followed, and then corrected | As for a step back: a lead of 2 hours is gone after 20. Retry records are collected by the members' clock, up to a day late, so gRPC clients that use their own clock can still write. A step that outlasts the history retention is a [known issue](../../docs/known-issues.md). |

While timestamps are off, a date given to `--at` or `--from` means the cluster's time. TLS checks a certificate's
validity by the local clock.

## Timelines

A leader replicates a [timeline](../../crates/torpor-placement/src/timelines.rs) before its first timestamp, and again after
a stall of 1 s. Its ID is the timestamp above which it issues, with a random counter. More than 1 s between the previous
bound and that ID is an *outage*. The state keeps the last 4,096 timelines, and all of the retained history.

Checkpoints and backup layers hold a timeline ID beside their timestamp. After a
[rollback of every node](../../docs/disaster-recovery.md#rolling-back-every-node), the leader refuses them by three rules:

| Rule | Detects |
| --- | --- |
| The timeline is not in the list | A copy of stopped nodes, whatever the clocks did. After `recover --placement`, IDs from after the latest saved list are accepted |
| The timestamp is in an outage after the timeline | A copy of running nodes, from 250 ms after it on, and checkpoints without a timeline |
| An outage lies between the timeline and the timestamp | An original that still ran when its copy started. Outages that a version before placement format 4 recorded do not count, since its checkpoints kept the timeline of the feed's start |

Every store [saves the list](../../crates/torpor-server/src/bootstrap/disaster/timeline_file.rs) at its start, after an outage and once a
minute, so it outlasts the loss of all members.

A [running feed](../../crates/torpor-routing/src/feed/timeline.rs) repeats the check when it has lost all of its subscriptions, its
timestamps jump by 1 s, or its periodic request for a bound shows a restart. Its checkpoints hold the latest timeline that it has confirmed.

A position that passes these rules, but precedes a restart of every node, also needs a [proof](../checkpoint-proofs.md).

## Decisions

The leader [assigns commit timestamps and appends the decisions](../../crates/torpor-placement/src/leader/decisions.rs)
in one step, one entry per flush. An answer waits until every appended decision for its attempts is
applied, and is then read from the [table](../../crates/torpor-placement/src/decisions.rs), where the first decision
wins. A query gets its `as_of` in the step that looks for appended decisions, so any commit that it did not
see has a larger timestamp.

The collection point is replicated with the bound, and trails issued timestamps by 10 s, or stays at an attempt that has a
[lease](store.md#transactions). Below it no
decision is added, and aborts and finalized commits are dropped. A record takes 24 bytes. A commit whose
coordinator never finalizes it keeps its record indefinitely.

## Elections

| Event | [Reaction](../../crates/torpor-placement/src/election.rs) |
| --- | --- |
| The leader is silent for 300 ms (heartbeats: every 50 ms) | The next member by ID starts a pre-vote, and the other 100 ms later |
| The leader's address refuses a connection | The same, without the timeout |
| A pre-vote or vote request from a shorter log | The receiver campaigns at once |
| Two pre-votes cross, with equal logs | The member with the lower ID ignores the other's |
| A pre-vote while the leader was heard within 200 ms | Ignored |
| The round trip to the leader exceeds 500 ms, and that to the other follower is under 100 ms | The leader counts as silent, and batches also go through that follower |
| No follower answers for 500 ms, or none has acknowledged 8 of the last second's heartbeats within 200 ms while the followers' own round trip is under 100 ms | The leader [resigns](../../crates/torpor-placement/src/member/peers.rs) and leaves the election to the others |
| The leader's syncs take over 300 ms, and both followers' under a quarter of that | The leader resigns. A member with a slow disk campaigns late, and one with a hung disk never |
| For 2 s no round trip of the leader, or no sync, took under 90 ms, and the followers' own round trip is under 45 ms | The leader [transfers](../../crates/torpor-placement/src/member/transfer.rs) to a follower with a fast disk. One member's transfers are 1, 8 and then 64 s apart |
| The leader is told to stop | It asks a follower to campaign at once, and serves until that has won |
| The process is paused | At most 80 ms of the pause count toward a timeout |

## Directory

The [table](../../crates/torpor-placement/src/directory/table.rs) stores only start keys, in pages of up to 128
regions, so its routes are always sorted, disjoint and without gaps. It keeps totals for each copyset (the
three stores of a region), so a status costs O(stores + copysets).

| A region in | Costs | Because |
| --- | --- | --- |
| A page that has never changed | Its key and 4 bytes | Region `i` takes its stores from a replicated [cycle of copysets](../../crates/torpor-placement/src/directory/layout.rs) |
| A changed page | Its key, 60 bytes and an index entry | It has a [record](../../crates/torpor-placement/src/directory/record.rs). The pre-split keys are kept as well, for stores that start late |

Each region has one replica per zone. With equal zones of at least 7 stores, a store starts with 14
neighbors. A store in a smaller zone has more replicas and more neighbors.

The leader [validates](../../crates/torpor-placement/src/directory/request.rs) a change against its applied
state, and has one directory entry of about 256 KiB at most in flight. Every change is idempotent. A node
that has been silent for 2.5 s is down.

### Region reports

Every replica reports each descriptor that it applies. The leader [replicates](../../crates/torpor-placement/src/leader/reports.rs)
only what is new, in small rounds with one entry in flight, and answers once that is applied.

- For each key the [highest epoch wins](../../crates/torpor-placement/src/directory/update.rs), in any order of
  arrival. What a newer descriptor leaves of an older one is a *fragment*: a stale route that nothing is scheduled for.
- A replica is removed if the record at its start key has a higher epoch, and belongs to another region or lacks
  the replica. Every record, a fragment too, comes from a committed descriptor, so the answer is never wrong.
- Sizes are replicated, because an idle region does not report again. A split halves a size and a merge adds two.
- A leader reserves region IDs through the log, 1,024 at a time, and names each in one split command. IDs
  that are unused at the end of its term are never used.

After a bulk load, every region reports its size at once. So reports of only a size and a write rate travel apart
from those that clients and feeds wait for, and the leader alternates its rounds between the two kinds:

| | Descriptors and split requests | Statistics |
| --- | --- | --- |
| Lane from a store | Interactive | Bulk |
| In flight at a [store](../../crates/torpor-store/src/control/reporter.rs) | 512 reports in up to 4 batches | One batch of up to 512 |
| A store sends again after | 300 ms | 1 s, doubling up to 8 s |
| Batches in flight from a member to the leader | 4 | 1 |
| A member sends again after | 250 ms | 1 s |
| A member drops a batch when its queue has had no answer for | 1 s | 5 s |

A member ignores a copy of a batch that it holds, so a long backlog adds no work at the leader.

### Joins and removals

A store that joins with a new token removes the store that it names, or that had its zone and peer address.
It waits until that store's regions have a [live majority without it](../../crates/torpor-placement/src/scheduler/retirement.rs).
A removed store's token is refused for good. A store that an operator removes stays in the topology until no
region names it.

### Collection point

Every 3 s the leader [replicates](../../crates/torpor-placement/src/leader/collection.rs) the last issued timestamp minus
the history retention (1 hour), and minus the retry window (10 minutes). Members send it in answer to
store reports. It never moves back, so a longer retention takes effect gradually.

### Named feeds

The replicated state holds each [named feed](../../docs/change-feed.md#named-feeds). Applying a new collection point first fails the shards that
exceed their `max_hold`, and then lowers the point to what the others hold. Each key's *span point* is lowered only by the feeds
of that key. Applying a
[feed's update](../../crates/torpor-placement/src/feeds/mod.rs) validates it against both as of that entry, so updates
pipeline, in a queue of their own. Each request carries a timestamp that was issued for it alone. That is a consumer's fencing
token, and it makes a delayed copy of a create, seek or drop harmless. Consumers' progress reports stay in the leader's memory.

## Replacing a member

A blank process [joins](../../crates/torpor-placement/src/directory/join.rs) under a new node ID. It replaces the member
of its zone: one that it names, or one that had its peer address and has been silent for 2.5 s. The leader takes
the [membership](../../crates/torpor-placement/src/directory/membership.rs) through four entries:

| Entry | A majority is |
| --- | --- |
| Add the learner, and wait until it has caught up | Two of the old voters |
| Enter the joint configuration | Two of the old voters, and two of the new |
| Leave it; the old member is a learner | Two of the new voters |
| Remove the old member | Two of the new voters |

A batch is confirmed in the membership that is applied when it is answered. Where the leader and the
batch's sender are no majority, heartbeats confirm it. One replacement runs at a time, and a learner that has been
silent for 2.5 s gives way to the next process that joins. A replaced member that returns is told so. A replacement needs a
majority of the members. The loss of two disks needs a [disaster recovery](../../docs/disaster-recovery.md#recovering-the-placement-service).

A new leader sends the learner no entries until every voter has an entry of its term, or the stores have witnessed that a majority has.

Every message between members carries the sender's commit position, so they agree on the membership without a leader. A member
that has missed a replacement also reports its liveness to a successor that it does not know yet.

## Durability

Each [log record](../../crates/torpor-placement/src/log.rs) starts with a format version. A checkpoint and a
snapshot are the same [image](../../crates/torpor-placement/src/state.rs): it shares its pages with the live state,
and is [written](../../crates/torpor-placement/src/member/images.rs) one 256 KiB chunk per sync, between ordinary
appends. [Recovery](../../crates/torpor-placement/src/recovery.rs) takes the newest complete image and the appends
after it. A checkpoint starts when the log exceeds twice the previous checkpoint by 8 MiB.

## Tests and measurements

`cargo test --release -p torpor-placement` runs scripted scenarios and 100 seeds of
[random faults](../../crates/torpor-placement/tests/service/random_faults.rs). `TORPOR_PLACEMENT_SEEDS=3000` runs more.
These figures are in simulated time, with a 1 ms round trip and 1 ms syncs:

| | |
| --- | --- |
| Longest wait for a timestamp when the leader crashes, is paused or is isolated | 306 ms |
| The same if round trips have a p99 of 80 ms: median, longest of 200 | 400 ms, 538 ms |
| The same when the leader can send but not receive | 566 ms |
| Longest time to a new leader when its links lose 60%, or delay by up to 1.7 s | 1.3 s |
| Idle, all three members together | 132 messages/s, 737 log bytes/s |

`cargo run --release -p torpor-placement --example measure_scale` measures wall time without real I/O,
with 1,000 stores and 6 million 40-byte keys. These are from one run on an overloaded
32-core AMD EPYC virtual machine, so the longest steps include preemption.

| | Wall time | Longest step |
| --- | --- | --- |
| Stage the keys on two members | 1.7 s | 2 ms |
| Create the regions | 49 ms | 24 ms |
| A page of 8,192 routes | 1.3 ms | 2 ms |
| A page of 8,192 initial regions | 2.3 ms | 4 ms |
| A status | 0.09 ms | 0.3 ms |
| A snapshot of the directory | 0.7 s | 3 ms |
| 15 million commits and finalizations at 500,000/s, on three members | 27 s | 18 ms |
| Recovery after that | 4.2 s | |
