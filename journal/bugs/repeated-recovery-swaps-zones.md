# A repeated placement recovery swapped the zones of two lost stores

**Found by** a model's independent test of the operator's tools, on real processes in 4 of 4 runs with a suitable pair of stores.

**Symptom.** All members and a store in each of two zones were lost, and `recover --placement --lost` was interrupted and repeated. Both commands succeeded,
but 7 of 16 regions then had two voters in one zone. In clusters of six stores, regions stayed at two copies instead.

**Cause.** The first run gives the stores a topology without the lost ones, so the second knows those only from the regions. It inferred each zone from
the first region that named the store. If that region named both, the choice was arbitrary, although other regions decided it.

**Fix.** `zone_inference.rs` collects the constraints of every region, and decides the store with the fewest possible zones first. It guesses only if no
region tells two stores apart, and every region then gets a voter in each zone either way.

Keeping removed stores in the topology would be exact, but changes what the stores take it to mean, and needs a new cluster version.

**What remains.** The scheduler does not report or repair a region that such a recovery by release 0.3.0 has left with two voters in one zone.

**Test.** `later_region_decides_between_two_stores_of_the_first`. The finder's script needs store IDs that a random cluster gives only sometimes, so it is no test.
