# The steps of a disaster recovery

## How regions are recovered

The [router](../../crates/torpor-routing/src/router/disaster/mod.rs) drives the
[placement service's steps](../../crates/torpor-placement/src/scheduler/disaster.rs).

| Step | Why |
| --- | --- |
| The stores have been silent for 15 s | An attempt can commit only within 10 s, so none whose lock was lost commits after the gap. The recovery waits for an older one that has a [lease](store.md#transactions) |
| After 10 s without a timestamp, a store confirms a get only [with every voter](../../crates/torpor-store/src/read/recovery_guard.rs) | Two stores that were only paused answer no fresh read as the old majority. This needs `CLOCK_BOOTTIME` to count the pause. It counts a suspend, but a hypervisor can hide a pause from it |
| A member answers no store for 1 s after a pause of 10 s | Stores that resume together with replaced members first learn of their removal, from any neighbor that they reach |
| A recovered replica ignores the replicas that it has replaced | They would otherwise learn its term, and elect a leader above it |
| They are removed, and get no timestamp from then on | Two of them that return cannot commit anything as the old majority |
| The gap is recorded, up to a fresh timestamp | It is above everything that the lost replicas served, and precedes every new route |
| A store that has missed a change [retains the rows](../../crates/torpor-store/src/ownership/retained_copies.rs) that it loses, until it has evidence of another copy | They may be the last one |
| The directory gives the ranges, and the [most recent replica](../../crates/torpor-routing/src/router/disaster/survivors.rs) with those keys gives the data | Every descriptor in the directory is committed, and the most recent log has every committed entry of the others |
| The [survivor](../../crates/torpor-store/src/lifecycle/disaster.rs) applies the writes in its log, and drops any split, merge or move | It and one lost replica may have acknowledged any write. The plan rests on its applied descriptor |
| One that has missed a split first creates the children, and shrinks when they are durable | Shrinking releases their keys |
| It reports and offers a new descriptor only after its sync | A crash would otherwise leave a region that looks recovered |
| A log-only survivor drops its log instead, and its gap starts where its data ends | It lacks the writes that precede those entries |
| It takes two new voters, and raises its epoch by 2^24 and its term by 2^32 | That supersedes whatever only the lost replicas knew. An ordinary election and snapshots do the rest |
| A feed [asks for the gaps](../../crates/torpor-routing/src/feed/gap_filter.rs) before it uses a route with such an epoch | It cannot reach `to_ts` without that route. A cluster that was never recovered sends no such request |

One gap holds 1 MiB of span boundaries, so a larger recovery records several, as can one that is repeated.
`--accept-gap` can be repeated too. A list of gaps above 4 MiB [widens](../bugs/large-recovery-aborts.md) each of them to one span.

## How the placement service is recovered

The [driver](../../crates/torpor-server/src/bootstrap/disaster/driver.rs) founds a new group from a
[rebuilt state](../../crates/torpor-placement/src/rebuild/mod.rs). A survivor can be arbitrarily stale, so its state is
only a lower bound, and the stores supply the rest. The command holds every replica's descriptor in memory.

| Step | Why |
| --- | --- |
| The new members' IDs continue at the next multiple of 1,000,000, which starts a *generation*. Region IDs skip 2^32 | No ID that only the lost members knew is used again |
| Each store durably adopts the new topology, restarts, and waits for a new member | No request to the old group is in flight, and the replicas stay as they are read |
| A node drops the frames of a removed node of an earlier generation, and tells it to exit | Old members that return cannot serve the stores, and a lost store cannot commit what was rolled back |
| A node keeps dialing the peers that it has lost. One that is told to exit first tells every node that it knows | One link to a survivor then stops all replaced nodes that are connected to each other |
| The directory takes the highest epoch for each key from the replicas | Every applied descriptor is committed |
| Timestamps continue 2 s above the survivor's bound, every store's newest timestamp, and the median clock | Stores take a timestamp every 100 ms, and [sync it](../../crates/torpor-server/src/bootstrap/disaster/timestamp_file.rs) once a second, so a clock that steps back does no harm. The bound leads the clock by 250 ms |
| Only the survivor's applied entries count | A later leader may have replaced the others, and aborted their attempts |
| A lock is completed if any store's log resolves its attempt, or any engine has a version of its transaction. Every other attempt expires | No region can then disagree with one that has committed |
| The collection point is the highest of the stores', and a feed holds it there | A lost feed or a lost retention setting may need that history |
| A store marks its feed frames with the generation, and a feed asks for the gaps before it uses a new one | The locks hold the feed back until then. A cluster that was never recovered sends no such request |
| Every store writes the gaps to its file `losses` before the new members start, and a later store downloads them | They outlast the next loss of all members, and a read set that overlaps one conflicts |
| The new members start with empty witness records | Their IDs are new. Each store tells them its own position and those of its silent neighbors |

## How a restored cluster is recovered

The same driver adds these steps, before it builds the members' state.

| Step | Why |
| --- | --- |
| Every store restarts without peer connections | It would otherwise find the stores that are already rolled back stale |
| Each key keeps the replicas with the [highest epoch and the most recent log](../../crates/torpor-placement/src/rebuild/rollback.rs). Other replicas are dropped | Two older replicas could elect a leader that lacks what the third has applied |
| A replica with [part of a snapshot](../../crates/torpor-store/src/lifecycle/snapshot/import_bounds.rs) is kept only as the single one | It holds versions that the replicas with the same log lack |
| A kept replica [applies its log](../../crates/torpor-store/src/recovery/rollback.rs) up to the end of its epoch, and abandons any merge or move | Any entry may have been acknowledged, and the other side of a merge or move may be of another age |
| A replica that has missed a split continues the keys that no newer copy has, as new regions | The child can be in no copy |
| Every store records from which timestamp on commits may be lost, before any store rolls back | A repeated run must report the same loss, and rolled-back replicas no longer show it |
| All regions take one epoch, 2^24 above every epoch of the stores and the members, with new replica IDs. Terms rise by 2^32 | A newer directory would otherwise prove the kept replicas removed |
| The same log write makes the store's witness forget its peers | Their positions belong to the abandoned history |
