# A follower's read waited a round after an election

**Found by** the simulator: `requests_complete_soon_after_the_election_that_follows_a_freeze` passed at seed 0, and took 121 to
127 ms at other seeds, against its limit of 120 ms. Any change of the product could make seed 0 fail too, and the relays between
placement members did (124.5 ms).

**Cause.** A read had sent its request for a read index to the frozen leader. The follower repeated it only in a retry round, one
in 100 ms, although the extra rounds after the election had already shown it the new leader. The router's pings and polls were the first suspects, and had no part in it.

**Fix.** Every round sends such a read to a new leader. A leader's repeated requests for terms keep their interval. The limit of the
test is unchanged.

**Cost.** None: the same message leaves earlier.

**Test.** That script, which now passes at the seeds 0 to 9.
