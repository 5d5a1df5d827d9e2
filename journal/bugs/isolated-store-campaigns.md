# An isolated store campaigned on checks that were still in flight

**Found by** the simulator's seed 619231. **Fixed.**

**How it showed.** One voter was cut from the leader, and its checks to the other took 450 ms. That other store was then cut off, and campaigned.

**Cause.** It still heard a voter that called the leader down, and took the arrival of a message for proof of its own connection.

**Fix.** The proof is now an answer, from any node, to a message that the store sent at least 150 ms after the leader's last check had arrived.

**Cost.** In a failover, the other voter's statement normally carries that answer. In 150 losses of a zone at round trips of 196 ms, the mean of the largest
lag was 3,049 ms with the rule and 3,047 ms without.

**Test.** `isolated_store_does_not_campaign_after_a_delayed_check`, which was an expected failure.
