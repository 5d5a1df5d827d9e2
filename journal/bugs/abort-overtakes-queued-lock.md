# An abort overtook its request for a lock

**Found by** the simulator's seeds 96000579 and 96002468 at 70d16637, and then by 99001756 and 127000346 at 74f187dc.

**How it showed.** More than 3 s after an overload of wide transactions, a small one across regions still took 320 to 510 ms. The queues of the contended
keys drained with pauses of 170 to 480 ms. Failures of this check were about a fifth of all failing seeds.

**Cause.** An attempt that is refused in one region releases its locks in the others. That release never waits, so it passed the request for the lock.
The lock was then appended, and held its keys until its leader's first query, 150 to 250 ms later. Its own transaction's next attempt waited behind it.

**The first fix** marked the requests that waited for admission. It missed the other waits: for a leader, for the driver's queue of large requests, and above all
for a prefetch. The holder of a reservation prefetches its retry record whenever that is not cached, so contended transactions met this most often.
Our first guess for 99001756 was wrong: that the queues of two regions together outlast the checker's 3 s by design.

**Fix.** A worker [remembers](../../crates/torpor-store/src/txn/aborted_attempts.rs) the last 7,500 attempts that were aborted, and refuses their locks wherever those have waited.
Only the coordinator sends an abort, as the last step of its attempt, so no such lock can commit. A forgotten attempt costs only the old delay.

| Seeds 130000000 to 130001999 with `--seconds 1`, patched so that each long overload includes wide puts | Failed |
| --- | --- |
| Without either fix | 5 |
| With this one | 0 |

About 15% of those seeds have an overload. The first fix alone was not run on them.

**Cost.** Up to 0.5 MB for each worker, and one lookup for each request for a lock.

**Tests.** `lock_whose_abort_overtakes_it_during_its_prefetch_is_not_appended` and `lock_whose_abort_overtakes_it_in_the_admission_queue_is_not_appended`.
`lock_that_arrives_after_its_timeout_and_its_release_delays_no_expiry` had required that its late lock is appended. It now requires the opposite, and a second script
holds the release, so that the lock is appended and only the coordinator's abort decision removes it in time. That script fails without the decision.
