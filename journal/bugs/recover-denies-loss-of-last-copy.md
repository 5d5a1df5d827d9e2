# `recover --lost` said that nothing was lost with the only copy

**Found by** a model's independent test of the operator's tools, in 2 of 2 runs.

**Symptom.** The survivor of a recovery is lost before a successor has its data. `recover --lost` of that store prints "nothing is lost", and exits with 0.

**Cause.** The two successors counted as a majority, although neither had a replica.

**Fix.** In a recovered region with a lost peer, the other peers count as removed if none of their stores has a replica of its first key. The region is then refused,
or continues from a retained copy. Asking only for the region's ID would have taken the child of an unapplied split for lost.

**Test.** `region_is_refused_if_its_survivor_is_lost_before_a_successor_has_its_data`.
