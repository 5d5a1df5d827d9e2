# A refused `upgrade finalize` took effect seconds later

**Found by** a model's independent test of [the previous fix](finalize-ignores-stopped-node.md), in 4 of 4 runs.

**Symptom.** A placement follower is paused just before the command, which is then refused because that node is down. The member resumes, and the upgrade is finalized without a further command.

**Cause.** The command had also sent its request to the paused member. A refusal left no record, so that copy stayed valid until the command's timeout. Every change of the cluster had this flaw.

**Fix.** The leader remembers the last 4,096 changes that it has refused, by their timestamp and goal, and gives a copy the same refusal. A new leader already expires the requests
from before its term, unless an earlier one had accepted and recorded them.

Answering with `Expired` was rejected: a caller whose reply was lost would not learn the reason.

**Cost.** A gRPC caller needs a new `request_ts` to try a refused change again.

**Tests.** `copy_of_a_refused_finalization_has_no_effect` and `copy_of_a_refused_request_stays_refused`.

That first fix [missed `recover`](refused-recovery-removes-stores.md), and a hash of the request has since replaced the goal.
