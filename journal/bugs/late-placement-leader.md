# Members followed a leader whose messages were a second old

**Found by** the simulator's seed 9203181, with 3.15 s of lag. **Fixed.**

**How it showed.** The placement leader's messages took up to 1 s. It resigned after 0.8 s, but its followers kept receiving old heartbeats for another second.
A script for the fix showed a second stall, of 3.1 s: the stores reached only a member whose own link from the leader was that late.

**Cause.** A follower judged its leader by the arrival of messages, and used the relay only for a link without answers.

**Fix.** A leader is late if its round trip exceeds 500 ms while that to the other follower is under 100 ms. Its heartbeats then postpone no election and block no
pre-vote, and batches also go through the other follower. One late link deposes nobody, and a leader with two resigns anyway.

**Cost.** A member with one late link sends futile pre-votes, as with a cut one.

**Tests.** `members_replace_a_late_leader_before_its_resignation_arrives` and `member_with_a_late_link_to_its_leader_serves_through_the_other_follower`. Both fail without the fix.
