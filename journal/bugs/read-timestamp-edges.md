# Two reads mishandled extreme timestamps

**Found by.** A model's independent test of the documented limits.

**Symptom.** An empty scan or `MultiGet` accepted a future `at_ts`. After a restart, the largest `max_staleness_ms` gave
`too_old`.

**Cause.** Only replicas checked `at_ts`, and these reads reach none. A bound of zero accepted any resolved timestamp, also a
restarted replica's zero.

**Fix.** A read of no region compares `at_ts` with a fresh timestamp. A stale read uses the replica's resolved timestamp only
above the collection points, and is otherwise fresh.

**Test.** `read_of_no_region_refuses_a_future_timestamp`, and `tests/processes/limits/stale_read_after_restart.py`.
