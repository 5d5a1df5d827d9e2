# A placement failover delayed many feeds between distant zones

**Found by.** A model's independent test of the placement service.

**How it showed.** With 128 unnamed feeds and a round trip of 100 ms, a paused placement leader gave 3.8 to 8.1 s of lag.

**Cause.** The feeds' history checks shared a queue of four requests.

**Fix.** They have a wide window of their own.

The script still gave 2.7, 3.2 and 5.3 s, which was its own fault. Its proxy was one thread in the interpreter that also reads the 128 feeds.
A probe through that proxy measured the round trip in the 8 s after the pause:

| Proxy | Median, ms | Maximum, ms | Lag, s |
| --- | --- | --- | --- |
| One thread | 105 | 458 | 2.3 |
| One process for each port | 102 | 104 | 1.3 |

The supported round trip is 200 ms. The script now has the processes, and ten runs, two at a time, gave 1.3 to 2.0 s.

With that proxy, release 0.3.0 passes the script in 5 of 6 runs, although it has the bug. So the script checks the bound, and is no regression test.

**Test.** `history_checks_of_1024_feeds_take_one_round_trip_after_a_failover`, on the placement crate's simulated cluster. With the checks back in the shared
queue, it fails because they expire. `tests/processes/stress/placement_failover_delays_many_feeds.py` runs the trigger on processes.
