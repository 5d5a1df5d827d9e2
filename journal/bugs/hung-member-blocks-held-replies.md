# A member with a hung disk kept a leader from acknowledging

**Found by** a model's independent test of failures. It was a regression of the [held replies](snapshot-of-last-write.md).

**Symptom.** The link between zones a and c is cut, and the disk of zone a's member hangs. Zone a's leaders commit and have
timestamps, but every put ends with `outcome_unknown`.

**Cause.** A reply needs two members to log the stores' positions. A store looks for a relay only if fewer than two members
confirm its reports, and a confirmation needs no sync. So the hung member counted, and nobody relayed to zone c.

**Fix.** A member confirms no report while such an answer has waited 200 ms for its log.

**Test.** `leader_acknowledges_while_one_of_its_two_reachable_members_has_a_hung_disk`.
