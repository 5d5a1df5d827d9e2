# A former leader with very slow links won again

**Found by** the simulator's seed 9101060 at 743192d, with 4.8 s of lag. **Both causes are fixed.**

**How it showed.** A leader's links added up to 512 ms each way, and kept timing out. The two other voters elected nobody for 2 s, until it won with its longer log.

**Causes.**

- One voter had raised its term in a refused listed election. The other had the longer log, but its pre-vote was refused for its term, and it waited for a new turn.
- Each return of a link restarted the 2 s after which it counts as slow. So the leader was trusted between its timeouts.

**Fixes.** A voter without a claim takes on the term of a candidate whose log it refuses. A link is slow at its second return without a fast round trip.

A temporary script delayed one store's links by up to 300 to 700 ms, in 7,500 runs with nine regions:

| Version | Runs above 1.5 s | Above 2 s | Largest lag |
| --- | --- | --- | --- |
| Before | 105 | 39 | 2.97 s |
| The term | 54 | 12 | 3.08 s |
| Both | 21 | 3 | 2.37 s |

**Tests.** `voter_that_refuses_a_shorter_log_campaigns_above_the_term_of_that_candidate` and `leader_whose_slow_links_keep_timing_out_is_replaced`. Both fail without the fixes.
