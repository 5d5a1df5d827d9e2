# A feed stayed at a replica that advanced far behind

**Found by** the simulator on an early build, as a replica with a slow disk.

**How it showed.** A slow disk and a delayed link no longer reproduced it: the consumer left those replicas after at most 1.2 s. A leader's link to one follower
with half the bandwidth that the writes need did, with 5.1 s of lag in a feed of one region.

**Cause.** An advance counted as progress if it was within 1 s of the newest timestamp in the feed. If every subscribed replica is behind, that timestamp is too.

**Fix.** It must also be within 1.75 s of the cluster's time, which every reply carries. That time only chooses replicas, so an error in it cannot affect safety.
The lag in the script is now 2.3 s while the replica's reaches 9.4 s.

**Cost.** While all regions of a feed are over 1.75 s behind, they are subscribed at all three replicas. That already held for regions that were 1 s behind any other.

**Test.** `consumer_leaves_a_replica_that_advances_far_behind`.
