# A lossy neighbor caused over 40 rounds a second

**Found by** the simulator's seed 9308515. The script was written from its recorded description.

**How it showed.** One store lost 20% of its messages. A healthy one sent another over 160 checks in 4 s.

**Cause.** Each lost check resets a session, whose claims are then sent again. Every round with unsent claims asks all neighbors for an extra round. Only a store that
saw a loss itself slowed down, and the requests of its neighbors add up.

**Fix.** A token bucket allows three rounds for each round interval, and a burst of 30 more. It does not delay a round that the store itself has found urgent by the end of the previous one.

**What failed.** Without that exception, a start with a tiny claim limit exceeded the lag bound.

**Test.** `lossy_neighbor_causes_a_bounded_rate_of_extra_rounds`.
