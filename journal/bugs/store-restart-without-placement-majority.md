# A store's restart during a placement outage stopped its regions' gets

**Found by** a model's independent test of restarts. 26897c9 behaves the same.

**Symptom.** Two members are down, and a store restarts with its current disk. It stays unready. After 10 s without timestamps a get needs
all three replicas, so every get fails.

**Cause.** Only two members could confirm a store.

**Fix.** The answers of all stores confirm it too, since each of its acknowledgements went to one of them. That needs four conditions:

- The neighbors are not enough. An old disk lacks a later neighbor, which may be the only one that saw a write. So each answer lists the
  stores that its sender knows, and all of them must answer.
- Stores that all start on old disks would confirm each other while the members are slow. So a member or a serving store must answer.
- A recovery of the placement service reads the stores while they wait for the new members. So the store's log must have the stamp of a
  current member.
- The first version failed `later_store_stops_rolled_back_cluster`: stores that had never heard of a store confirmed it. So one of the
  lists must name it.

**What remains.** With a further store down, the restarted one [waits](../registration-and-witness-sets.md#waits-that-safety-needs). That store and the two members may be all who saw its last write.

**Cost.** An answer to a store grows by up to 3 bytes for each store.

**Tests.** `all_stores_confirm_a_store_without_a_placement_majority` and the three tests after it, and the process test
`store_restart_without_placement_majority`.
`store_starts_without_placement_while_another_store_is_down` is expected to fail.
