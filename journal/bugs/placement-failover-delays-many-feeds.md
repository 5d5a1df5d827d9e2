# Open: a placement failover delays many feeds between distant zones

**Found by.** A model's independent test of the placement service.

**How it showed.** With 128 unnamed feeds and a round trip of 100 ms, a paused placement leader gave 3.8 to 8.1 s of lag.

**Cause.** The feeds' history checks shared a queue of four requests. What remains is not known.

**Fix.** They have a wide window of their own. The script still gave 2.7, 3.2 and 5.3 s on a quiet machine. Its one proxy thread is
saturated, and with one proxy process for each port a run gave 1.6 s. So the rest may be the script's, but that has been measured only
once.

**Test.** `many_consumers.rs` in the placement crate, and the expected failure
`tests/processes/stress/placement_failover_delays_many_feeds.py`.
