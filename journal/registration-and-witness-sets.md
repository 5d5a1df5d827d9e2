# Registration in the placement log, and witness sets

## Problem

The [witnesses](old-disk-detection.md) had been patched case by case, and three causes remained.

1. **Nothing ordered a start and a certification.** A member confirmed a follower's old disk, and then certified the lost stamp
   from a delayed request. That lost an acknowledged write in 16 of 16 simulator seeds, and in 6 of 9 runs of the binary.
2. **A zone confirmed itself.** Its restored stores vouched for its restored member.
3. **Quorums counted every store of the topology.** Among 300 stores, five dead ones and a lost zone kept a restarted member down.
   A topology cannot show the removal of its highest ID, so removed stores did that too.

Certification was also spaced by 0.2 ms for each peer, which is 60 ms among 300 stores.

## Stores

**One command certifies and registers.** The first design had two. But a leader can hold the stamp of an incarnation that the
other stores started, and that died before it reached the log. Its certifications would then fail for ever. With the lineage in
the request, certifying a new incarnation is its registration. The state keeps every end: with only the last 16, a store that
restarted in a loop and then died would block each neighbor that had missed the loop.

**A start probes first, and registers last.** Registering at once would let a start from the wrong disk exclude the right one.
The same split at a witness avoids a fence from a mere probe, with which a copy of a running store could silence the original.

**Without a placement majority, every store registers a start.** So each certified stamp must be on a store outside its zone. The
leader syncs its followers' stamps, and a store of another zone syncs those of the leader's zone, both while the log commits.
Before, no store synced them, and a restarted store could not vouch. Two stores that restart together now serve.

**Where the request travels.**

| Option | Result |
| --- | --- |
| A field of the decision batch | Built first. A batch is answered whole, so queries waited for the stamps' commit. Scripts that hold decisions also stopped every degraded write |
| A message of its own in the same client, which leaves with the next timestamp or decision batch, or after 2 ms | Chosen. It shares the frame and the failover between members |
| At most two in flight, then one every 10 ms | Replaced by 5 ms for each unanswered request, so that a late service gets fewer |

A leader without timestamps still needs certifications during a move, so it sends them through its neighbors.

**Deleted:** position reports to three members after each sync, their relay search, the inheritance of stamps between members, the
queries for lineages, the 3 s start grant, the recognition of copied files, and the delay of joins.

## Members

| Option | Result |
| --- | --- |
| Each member keeps its own set, in its own log | Needs no epochs, since an old disk lacks the change's own stamp. Rejected: nobody can change the set of a member that is down, so it would wait for stores that were removed meanwhile |
| A few witnesses in each zone | Rejected: a zone and five particular stores failing together would stop the service, although every region has a majority |
| Shared sets, and a start satisfies every epoch since its disk's | Has the first option's fault |
| Shared sets, and a start satisfies only the newest epoch that it hears of | Chosen. A stamp that only a retired set has covers entries that both other members have, or that a later stamp covers |
| Dropping a zone without running stores from the set | Would end the wait after a later power loss. Rejected: a partition that moves to another zone would stop the service |

Only safe sets are published. A set that was merely committed could be lost, and two sets would then share an epoch.

If the operator removes unreachable witnesses of two zones, the old set can never learn of its replacement, and the leader replaces it
in one step. The model loses an entry if those removed stores resume, which is the assumption about nodes that were declared lost.

**A refused zone blocked the other two.** After a restored zone had been detected, it left the peer network, and the two restarted
zones waited for it. A simulator script found that. Evidence that a witness passes on would need an expiry, and keeping refused nodes
on the network could displace their running originals. So a waiting member asks the nodes' client addresses, and counts a node of another
zone that reports a refused disk: only one zone has old disks, so its own is current.

### A running store that is no witness

In five of 15,000 seeds, timestamps stopped although two members and stores of two zones ran. We had blamed the relays. Printing the sets showed that
each time the store that ran, or the only one within reach, had left the set for a fault or a drain that had ended.

| Option | Result |
| --- | --- |
| Stores outside the set relay requests | Chosen |
| A witness leaves 1 s after another store of its zone is seen to run | Chosen. A returning zone had shrunk to its first store. A dead store blocks a member's start for 1 s longer |
| A zone keeps its last two witnesses for 10 s | Rejected, by argument: it would hide the other seeds, but a dead store would block a member's start for as long |
| A store outside the set certifies | Unsound: a start does not ask it |

So a store that returns just before its zone's other witnesses and another zone fail cannot stand in for them.

### Roles

A store took each node that its topology did not list as a member for a store. So a removed member's old disk superseded it. Worse, a restored store
registered a member of its own zone that had joined after the copy, so the zone confirmed itself. No seed showed that: we found it by reading every use
of the role, and a scenario confirmed it. Each message now names the role of its origin.

## A peer that saw a lost stamp

It may have committed an empty entry, or hold entries of a term that gets a second leader, so it stops. It is now rebuilt without an
operator, and the registered node keeps serving. Holding empty entries too would add a placement commit to every failover.

To keep the alarm for real loss, a rebuild needs to know that the fault model held. Carrying each node's certified position in every
frame, and certifying all peers once a second, were rejected for their traffic. A zone with old disks can only start by an attestation,
so after any attestation such nodes wait for an operator.

## Wrong guesses, found by the exhaustive models and by random restores

- A leader and a follower in one zone, during a move, could be restored together. No other store had the follower's stamp.
- A leader that joined after the copy was unknown to every store that the copy asks. A store now gets replicas only after a finished
  change of the sets has named it. A store that was removed after the copy must still answer.
- A registration overwrote the last serving stamp, and a serving copy could override a failed registration. A leader could then count a
  lost acknowledgement. The two stamps are now kept apart, and nothing overrides a registration.
- A store asked for its registration, stopped at an objection, and was registered afterwards. That superseded its peer, and 5 of 100
  seeds ended without a majority. Only a lineage that has served supersedes now. Otherwise the peer restarts, which drops its
  acknowledgements. Ignoring objections after the request was rejected, since it can stop two current stores instead of one old one.

## Cost

A degraded write waits for a placement commit: two round trips between zones from a follower's zone, instead of one. A start takes one
more round trip and a sync, and a store waits for the placement leader.

With round trips of 196 ms, a zone's loss under transactions across regions exceeded 3 s in one of 200 seeds. Queries for decisions
shared batches with other stores' commits. With batches of their own, the median lag stayed at 2.54 s, the 90th percentile fell from
2.75 to 2.70 s, and the maximum from 3.06 to 2.86 s. Throughput and latency on real processes were not measured.

## What remains

A superseded store stops in all its regions, and loses nothing. If both other replicas of a region saw the lost stamp, or one did and the third is a refused old disk,
the region needs an operator. [A repair](bugs/superseded-store-leaves-region-to-operator.md) was built and withdrawn. A member starts only on the answer of
another one that has not seen its lost stamp, so it supersedes at most the third, which is then replaced.

## Waits that safety needs

Each argument compares two runs in which the running nodes see the same. They must wait in one, so they wait in both. L, F and T are the members.

**A member restarts beside a failed zone and a failed store.** The zone of T and store x of another zone fail, and L restarts at once. In the
other run, those nodes and L were only cut off from the rest. They are a majority of the members, and x is the second replica of some region, so they
must commit. They then fail, and L returns to a disk from the moment of the cut. `member_waits_for_an_attestation_if_the_silent_nodes_can_have_certified_it`
plays both runs. Only a weaker promise of freshness would allow the start.

**A store returns, and the only witness of its zone fails with another zone before it has joined the set.** The stores are w in the zone of L, x and y in that
of F, and t in that of T. The store y has been down, so x is its zone's only witness.

1. y returns, and x, T and t fail. L, F, w and y are a majority of the members and of some region. Suppose that they commit.
2. As in run 1, but x, T and t were only cut off. After that commit F, w and y fail, the cut ends, and L starts from a disk from before the return of y.
3. y never returns. L, F and w are cut off for as long, and then F and w fail. L restarts with its own disk.

L, T, x and t see the same in runs 2 and 3. If they continue, run 2 loses the commit. If they wait, a running majority waits in run 3, for a store that may have
been dead for weeks. So a majority waits in run 1 or in run 3. We chose run 1, whose window is the first report of y and one change of the sets.
`member_restarts_beside_a_dead_store_while_another_member_and_its_own_stores_fail` plays run 3, and
`feed_stays_fresh_if_a_zone_and_the_only_witness_of_another_fail_as_a_store_returns` is the expected failure of run 1.

**A write is pending without a placement majority, while the third replica is down.** A get that showed the write could lose it: once the members return, the log registers the
follower's old disk, which continues with the third replica if the leader has failed. A get that omitted it would precede a write with an earlier timestamp, and canceling the
write needs an entry that is just as easy to lose. With only a link down, the leader [hands over](bugs/gaps-of-the-commit-hold.md) instead.

**A store starts without a placement majority, while a store of one of its regions is down.** In the other run, the starting store, the failed one and the two members
were cut off from the rest. They are a majority of the members and of that region, so they must commit. They then fail, and the store returns to a disk from the moment of
the cut. With the third replica it would answer a get without that write.

## Waits that remain without such an argument

Both concern only gets, since nothing commits without a placement majority.

**The store that is down shares no region with the starting one.** The old disk can lack a region that both have joined since, and the store would later be offered
that region by its third replica. It could serve the regions on its disk, whose other voters have all answered, if it accepted no other region until the log has registered it. That needs a
provisional state for stores, whose stamps must supersede nobody while its replicas vote. It was not built: after one repair that lost data, gets in a double
outage did not justify a second kind of registration. The expected failure is `store_starts_without_placement_while_another_store_is_down`.

**A leader fails without a placement majority.** Its successor cannot know whether the failed leader has an uncommitted write. If the voter then returns to a disk without
the new term, the old leader wins again and [commits that write below the get](uncertified-terms.md#a-terms-first-entry). It must commit it, because its own log looks the same after an
acknowledged write. Only the placement log could tell the two apart, if each winner asked it which of its entries were ever certified. That would add a placement call to every
election. The gain would last for 10 s, after which a get needs every voter anyway. The expected failure is `get_succeeds_without_placement_after_its_leader_has_failed`.

**What each fix needs first.** No present model can check either. `store_starts` has no regions, so it cannot express a store that serves only some of them. `uncertified_stamps` has no reads,
so it does not cover [the rule](uncertified-terms.md#a-terms-first-entry) that the second fix would replace.

| Wait | Model | Product |
| --- | --- | --- |
| The start | Regions with changing voters in `store_starts`, and the property that a provisional store completes no majority that lacks a certified write | The provisional state, its refusal of snapshots for other regions, and a way to leave it by a registration |
| The get | Fresh reads in `uncertified_stamps`, and the property that no entry commits below one | A request from each winner for its certified entries, in a new cluster version, and the truncation of the others |
