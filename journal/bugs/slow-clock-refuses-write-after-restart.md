# A restarted store with a slow clock refused its first writes

**Found by** a model's independent test of recorded histories.

**Symptom.** In 7 of 16 restarts, the first put without an identity got `outcome_unknown`.

**Cause.** Until its second timestamp, a store dated transactions and staleness bounds by its wall clock.

**Fix.** Without an observation of the cluster's time, a commit first fetches a timestamp, and a read with
`max_staleness_ms` is fresh.

**Tests.** `tests/processes/timing/slow_clock_refuses_write_after_restart.py`.
