# Reads of a busy key timed out between distant zones

**Found by** a model's independent test of the core, on real processes. Release 0.3.0 has it too.

**Symptom.** One key got 20 puts a second, which all committed. With one zone down and a round trip of 195 ms, 6 to 10 of 20 gets and scans of its region
ended in `unavailable` after 9 s. At the leader's store, 150 ms sufficed without a fault.

**Cause.** A read waits for the timestamps, the replication and the certification of earlier writes. It had 400 ms for all of that at the leader, and 1 s at
a follower. Its retry then queued behind later writes, and never got closer.

**Fix.** Each step of a read has its own timeout. A leader's wait for its own writes has the longer one, since no other replica would answer sooner. Both
grow with the round trip to the nearest voter, up to three times.

| Round trip, ms | Longest get in the simulator, ms | With a zone down |
| --- | --- | --- |
| 40 | 197 | 284 |
| 98 | 490 | 686 |
| 150 | 1,137 | 1,435 |
| 196 | 1,414 | 1,824 |

Before, one took 9.07 s at 150 ms. A first version of the test allowed nine round trips, which was a guess, and too few at 150 ms. It now allows no refusal.

**Cost.** Between distant zones, a replica that is stuck refuses a read after up to 1.2 s instead of 0.4 s.

**Test.** `get_of_a_busy_key_is_not_refused_between_distant_zones`.
