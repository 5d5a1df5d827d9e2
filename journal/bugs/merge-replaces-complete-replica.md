# An automatic merge replaced the complete replicas during a repair

**Found by** a model's independent test of the upgrade steps.

**Symptom.** Release 0.3.0 has left [one short replica](new-replica-loses-rows.md), and the operator turns balancing off, as the steps say. The left neighbor's rows are then deleted. Five minutes later, the merge moves
the region to that neighbor's stores. The short replica leads, so no complete one remains.

**Cause.** The steps were incomplete. A merge orders moves of its own, which `--balancing` does not control.

**Fix.** The steps for the upgrade and for the repair also turn merging off. By reading, the rebuild of a store that is down can replace a complete replica in the same way, so they raise `--store-down-timeout` too. The product is unchanged.

**Rejected.** A merge could order no move while balancing is off. The first steps run under a leader of 0.3.0, which would still move, so they would need `--merging off` anyway. Most empty regions would also
stay unmerged in a cluster that runs without balancing.

**Test.** The tester's script needs a binary of 0.3.0 and 8 minutes, and is not among the project's tests. Its control follows the new steps, and kept both complete replicas. `emptied_regions_merge_up_to_the_fixed_boundaries_also_after_a_failover` checks
that no merge runs while merging is off.
