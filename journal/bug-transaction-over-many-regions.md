# A transaction over 10,000 regions livelocked

**Found by** a model's independent test of the environment.

**Symptom.** On three busy cores, 6 of 12 such commits ended in `outcome_unknown` after 30 s.

**Cause.** Each lock older than a round cost a query and a log entry in every round, so a slow attempt got slower until
it was aborted after 2 s.

**Fix.** Beyond 1,000 parts, each adds 2 ms to the attempt's timeouts, and its locks are queried less often, down to
once a second. Three commits then took 0.9 to 1.1 s. The fixed 2 s and the limit of 20,000 regions could not both hold
on a slow machine.

**Cost.** Such a transaction delays the resolved timestamp by up to 1 s more (1.1 s of lag was measured). If its
coordinator dies, its keys stay locked for up to 40 s.

**Still open.** The first version added 1 ms. With 60 ms between zones it committed in 10.8 s, where the old code failed after 81 s. But
with about 0.6 cores for all six nodes, it took only 700 locks a second, and every attempt timed out. 2 ms covers the longest
supported round trip, but any fixed time fails on a cluster that is slow enough. A lease that the coordinator renews at the
timestamp service would remove both that limit and the cost above. It is untried.

**Test.** `attempt_in_thousands_of_regions_gets_time_in_proportion`.
