# `transfer-leader` succeeded while the old leader led

A model's independent test of the operator's tools found it. With a broken link between the leader and the target, the command exited with 0 at once.

It was complete once the directory had the *preferred* leader, and the directory does not know who leads. The router now also asks the voters, until the
target and one other name the target. Otherwise the command fails at its timeout with the reason. It now takes as long as the transfer, which is
5 s for a store that has just returned. Asking for the present leader, or the present store, now also keeps balancing away from the region.

Test: `leadership_transfer_is_complete_only_when_the_target_leads`.
