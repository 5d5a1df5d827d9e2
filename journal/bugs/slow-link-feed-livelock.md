# A consumer on a slow link never passed a large transaction

**Found by.** A model's independent test of the documented limits.

**Symptom.** At 2 MB/s, the store closed the connection about 22 s after each start, and no change arrived in 110 s.

**Cause.** Only the release of a whole charge counted as progress, and a response of 63 MiB was one charge.

**Fix.** Every transferred piece counts as progress, in both directions, and the response no longer takes that memory. The 70
changes arrive in 38 s. See [paused-clients.md](../paused-clients.md).

**Test.** `tests/processes/limits/slow_link_feed_livelock.py`.
