# The known gaps of version 0.2.0

The recorded lags of this version, and the rules by which it detected old disks.

## Known gaps

These were the gaps of 0.2.0. Many have been closed, and the [known issues](../docs/known-issues.md) list the others.

**Resolved timestamp freshness and silence do not yet hold under every combination of faults.** With up to five overlapping
faults and regions that split, merge and move, 11 of 29,000 seeds of the simulator failed in the latest long run. A stall delays the feed, and loses or
reorders nothing. [The journal](bugs/failing-seeds.md) lists the seeds and their causes.

With round trips near 200 ms between zones, the loss of a zone under cross-region transactions
[can exceed the bound](bugs/zone-loss-with-zone-delay.md). In the simulator, a consumer that keeps running in that zone usually does, with up to 3.6 s.
The loss of one store has reached [3.03 s](bugs/snapshot-loses-write-that-was-read.md) there.

A store that was cut off with an uncommitted change of a region, and then missed its split, [gives the child no vote](bugs/parent-with-uncommitted-change-blocks-child.md)
until it reaches one of the parent's present voters.

While a placement member is down, timestamps [need several stores](../docs/guarantees.md#old-disks) in each of two large zones. If fewer are left, a region stalls although it has a majority.

Under [overload](performance-of-0.2.0.md#overload), a feed whose poll times out subscribes again, and limits no writes until it has caught up.

A consumer that hangs, replays history or pauses for 400 ms [limits no writes](internals/flow-control.md#congestion). While a feed thread
is busy, it takes up to 1 s longer to tell such a consumer from a prompt one, and a congested store cannot tell. Its reads still take
CPU time: a slow consumer of old values cost saturated stores of one core 20 to 35% of their writes.

On [300 stores](large-clusters.md#300-stores), only version 0.1.0 has been measured. The loss of a zone stalled its feed for 45 s.

A replica that is receiving a snapshot [counts toward the majority](internals/store.md#log-only-replicas). A region that needs it
still stalls for its own transfer, which precedes all others, if the third voter failed within the few round trips in which a split, a merge or a move was committing.
Its writes and its resolved timestamp also [stall until its transfer ends](bugs/log-only-limit-stalls-majority.md) once such replicas of one worker hold 64 MiB of new writes.

On saturated cores, the failure of a second store just after the first one's return has cost 2 to 15 s with 20,000 regions. [Other
runs on real processes](recorded-lags.md) have reached 3.3 to 4.6 s, under transactions of 8 MB, dropped large packets and overlapping faults.

A failover takes longer with more replicas per store. With 2,000,000, it [exceeds 3 s](performance-of-0.2.0.md#failover) if the failed store
also served all of them to the consumer.

## Old disks

A node's *witnesses* remember how far its log had come: a store's neighbors and the placement members, and for
a member the other members and the stores. A node that starts behind what a witness remembers does not serve.

- **A region acknowledges or shows a write only once every voter has it, or two placement members have logged the positions of its
  stores** and a neighbor has seen the leader's. Stores also report their positions periodically. A copy from after the last
  report can go undetected, and lack a vote, or a write that no reply, read or feed has shown. If that vote has elected a
  leader and its term gets a second one, the replicas [keep their entries apart](bugs/forgotten-vote.md).
  It is a [known issue](../docs/known-issues.md) that this fails after a late commit notice of the first leader, and for the successor of a member in the joint configuration.
- A starting store waits for two members, or else for every store, and for 750 ms for each neighbor. A store that has
  restarted since their last contact does not count there (a [known issue](../docs/known-issues.md)). Other nodes relay what a
  link does not carry. A new member inherits the positions, and counts once its predecessor has left.
- **That detection window is the last 10 ms before a crash.** That is the time between two reports under load; above 50
  nodes it is 0.2 ms for each. It matters only if the neighbor that has those writes fails at the same time. It grows by
  50 ms if the members crash too, and by 100 ms for each three relays that a store must try after its links to them fail.
- **The placement service answers, and issues timestamps below a new bound, only once every member has that entry, or another member and
  stores of two zones have logged the positions of those that have.** Any two members should serve: it is a [known issue](../docs/known-issues.md) that they need those stores, also for a start.
- A member starts on the answers of both other members, or of the stores of two zones. One in eight of each may be silent, and at most four. So
  in a zone of six or more, two to five stores must log a position. Drained stores count until their removal. A node whose log files are copies, as after
  `cp` or `tar`, counts for these answers only once it serves, except among the members. Such a member also needs a store that serves.
- **A block-level snapshot of a whole zone looks like a restart** while the only other zone that saw its writes is down. It
  then serves with the third zone, without those writes. That breaks the promise, and is a [known issue](../docs/known-issues.md). Do not restore snapshots into a cluster that lacks a zone.
- An old disk that has served stops at the first objection. Each peer that saw what it forgot stops too, before it handles
  a message of a node that has continued with that disk. All keep their data, and `status` shows [`diverged`](../docs/runbook.md#diverged).
- Witnesses see only the log. A [seal](../crates/torpor-server/src/storage_generation.rs) in the log and in the engine shows whether
  the two belong together.
- If all nodes are restored from copies of one moment, no witness is left to object. The cluster serves the copy, and
  [refuses the checkpoints and backups](../docs/disaster-recovery.md#rolling-back-every-node) of the abandoned history.
