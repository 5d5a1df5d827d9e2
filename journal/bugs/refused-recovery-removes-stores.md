# A refused `recover --lost --yes` removed the stores seconds later

**Found by** a model's independent test of [the previous fix](refused-finalization-takes-effect.md), in 3 of 3 runs. It was no regression.

**Symptom.** The command is refused, since a zone has no store that can take the lost replicas, and the operator starts one. A placement follower that was paused during the command resumes
within the command's timeout. Both lost stores become `removed`, so one that returns with an intact disk exits, and its region stays without a majority.

**Cause.** The leader identified a refused request by its goal, and the steps of a recovery have none. The goal also depends on the directory: a split changes that of a move or a leader transfer,
and a move to an unknown store has none. The refusal of a superseded request was not recorded either, although a split ends its reason.

**Fix.** The leader records the refusal of every request that has a timestamp, by that timestamp and a hash of its encoding. A recovery that waits gets `Unavailable`, which is no refusal, and each step
of the command has its own timestamp.

Adding `Recover` to the list of kinds was rejected, since it leaves the other cases. Storing the requests was too, since one step can have megabytes.

**Cost.** The leader encodes each such request once more. A gRPC caller needs a new `request_ts` to try a refused recovery again, as for other changes.

**Tests.** `copy_of_a_refused_recovery_removes_no_store` and `copy_of_a_refused_transfer_stays_refused_after_a_split`.
