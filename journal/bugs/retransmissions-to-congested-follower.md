# Retransmissions keep a congested follower's queue long

**Found by** the silence checker in `campaigns_that_saturate_the_workers_elect_every_region`: a follower answered 4.06 s after an election.

**Cause.** The first append waited 1.9 s in the follower's queue. Meanwhile the leader repeated it every 300 ms, and the
follower had to answer seven copies.

**Fix.** While a follower reports congestion, its leaders retransmit after nine rounds instead of three.
