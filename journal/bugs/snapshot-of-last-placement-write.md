# A member's snapshot from just before its last write lost that write

**Found by** the model that [closed this window for stores](snapshot-of-last-write.md). The simulator reproduces it.

**Symptom.** Member T is down. L and F acknowledge an entry, or issue timestamps below a new bound. F fails, and L starts from a snapshot
without that entry. It serves with T.

**Cause.** A member reported its position to the stores at intervals, and nothing waited for them. Its start needed only one store in each of two zones.

**Fix.** An entry is *safe* once every voter has it, or once the positions of a majority that has it are *certified*: synced by another
member, and by one store in each of two zones. The leader holds its answers, the scheduler's commands and each timestamp bound until then.
A member starts on the answers of all other members, or of every store outside one zone. Either set includes a node that certified it.

- Each member sends its own position, and the witnesses answer the leader too. A request by the leader after the commit, as in a
  region, would add a round trip between zones to the first timestamp of a term and to each decision.
- Nothing is sent while the third member answers within 5 ms of the commit, or before the stores.
- Nothing is held until the regions exist, since no store runs before that.
- `node list`, the checks of `ok-to-stop` and of an old disk, and a key's location are not held.
- At first a new member's join was not held either, since the missing member must be replaceable with one zone of stores. Seed 41001227 lost
  such a join: the leader answered within 9 ms, returned to an earlier snapshot, and formed a majority with the predecessor. The successor ran
  with an ID that the service could issue again. The join now follows the rule of the replacement's later phases: it waits until it is safe, or
  for 3 s if the predecessor stays down, which declares that member lost. Letting the successor repeat its join would not protect its ID.
- The first version blocked `recover --placement`, which waited for a restarted survivor, which waited for the lost stores. Three process
  tests showed that. A member that has waited for 5 s now counts as a survivor that does not run. A model's independent test had found the
  same wait after the loss of two zones, before this change: `operations/recover_accepts_restarted_survivor`.
- Another independent test found that a start waited for a removed store, since a topology keeps the highest ID. A member now takes the removals
  from its own log: `operations/removed_store_blocks_member_start`. A drained store still counts until it is removed.
- The tests in `divergence.rs` had a fourth store down beside a zone, which now keeps a member from starting. They list only three stores
  since, and the test of a cluster without stores lists none.

## Why a start needs that many stores

Freshness holds if two members and any two stores of a region reach each other. So take stores x and y of one region, in different zones. In run 1,
only L, F, x and y are connected, and they must decide a transaction. F, x and y then fail, L returns to an earlier snapshot, and the
partition ends. In run 2, all four fail at the time of that snapshot, and L restarts at the same moment. The running nodes have equal disks and
messages in both runs. L must not serve in run 1, so it waits in run 2. Only a weaker promise of freshness allows a smaller set.

Among 300 stores one is usually down, so the loss of a zone and a member's restart would stop the cluster. Large zones therefore use other
intersecting sets: a start tolerates one silent store in eight, up to four in each zone, and a certification needs one more. It counts the zone
as two stores larger, in case the topologies differ. With a member down, the service of such a cluster needs up to five stores in each of two
zones, and not one.

## Why two members need stores in two zones

Suppose that L and F answer while only the stores of F's zone run. That zone then fails, L returns to an earlier snapshot, and T and the other stores start.
No running node has seen the entry, so L cannot tell this from a plain restart during the loss of one zone, in which it must serve.
`two_members_issue_no_timestamp_above_a_bound_that_no_two_zones_have_witnessed` shows the wait.

## Cost

- While a member is down, another does not start if stores of two zones are down too, as with a failed zone and one failed store
  elsewhere, unless that store's zone has eight or more. Before, one running store in each of two zones was enough. That is a true conflict. Two members and two stores of a region
  must commit while the other nodes are cut off. If three of them then fail and the fourth, a member, is restored, the running nodes see exactly what they see
  after a plain restart of that member. `member_waits_for_an_attestation_if_the_silent_nodes_can_have_certified_it` runs both cases, and
  `operations/member_restart_beside_failed_zone_and_store` asserts the wait and its two ends.
- Two members issue no timestamp and change nothing while only one zone has running stores. No region has a majority then.
- With a member down, a decision also waits for a store's sync, and up to twelve stores, or 60 in a large cluster, sync for each renewal of the bound.
- The loss of a zone with round trips of 196 ms, in 400 seeds of the simulator: a median lag of 2.55 s with and without the rule. One
  seed of each reached 3.03 s.

## What remains

Followers serve routes, the topology and the collection point from applied entries that may not be safe. If such an entry is lost, stores
report their regions again, and a request for collected history fails at the store.

A starting member knows the stores from its disk, its endpoints and its witnesses' answers. It cannot wait for a store that all of those
lack. That takes a copy from before the store joined, and no answering node that has heard this member or learned of the store since.

**Tests.** The last three of the simulator's `old_disks.rs` failed before the fix. `member_that_lacks_the_second_of_two_close_writes_is_detected`
and the two after it test the witnesses alone.
