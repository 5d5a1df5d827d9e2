# A long call to the placement service kept a failed store as its relay

**Found by** the model that changed the detection of old disks, when other random draws failed
`failed_leader_is_not_given_up_while_the_other_voters_are_partitioned`.

**Symptom.** A request to replace a failed store timed out, although the obstacle to it had long ended.

**Cause.** A router chose its relay once for each call, and here chose the failed store. Each pass then waited for that store's timeout. The
leader collects the evidence for a removal only while the request is repeated within seconds.

**Fix.** A call chooses its candidates again once its relay is suspected.

**Test.** That script. It failed with 3 of 10 other seeds before the fix, and with none after it.
