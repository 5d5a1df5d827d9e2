# Open: saturated stores depose each other, and the lag exceeds 3 s

**Found by.** A model's independent stress test, on nine cores.

**How it showed.** Overload alone gave up to 11.5 s of lag, a zone's failure 8.6 s, its return 9.8 s, and transactions of 8 MB on disks
of 125 MB/s 9.4 s. Without a zone, a hot region's survivors fell to 40% of their rate.

**Cause.** Partly inferred. Repeated read confirmations and clients' retries bypass admission. Returned stores without the log count as
a faster majority. The budget of campaigns shrinks while they are slow. Log syncs wait behind flushes and compactions.

**Fix.** None yet, and none has been built.

**Test.** The five scripts in `tests/processes/stress` that `open_bugs.toml` lists. `make stress-test` runs them.
