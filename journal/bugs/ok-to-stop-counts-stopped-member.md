# `ok-to-stop` counted a member that had exited

A model's independent test of the operator's tools found it. For 2.5 s after one member's exit, the command approved the stop of a second one, which halts all commits.

A member counted until its timeout. Noticing the refused connection would have covered an exit, but no pause and no broken link. Now the remaining members
must have nearly all of the log, and complete a round trip with each other after the request's timestamp. For the link between two followers the leader
has only their report of a round trip in the last 0.5 s, so approving the leader's own stop takes that long.

Test: `member_may_stop_only_if_the_other_two_answer_each_other_after_the_request`.
