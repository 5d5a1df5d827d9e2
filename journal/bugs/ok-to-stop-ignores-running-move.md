# `ok-to-stop` approved the target of a running move

Found by a model's independent test of the operator's tools. One voter's store was down, and a move was in its learning phase.
`ok-to-stop` approved the move's target. The move ended, the target was stopped 4 s after the approval, and the region had no majority.

The check counted a move's new voters only from the joint phase on. It now also refuses the target of any move in progress, if one of
the two voters that stay is stopped too or has a reported defect. Removals keep their rule, since they cancel such a move. A defect of
the target itself refuses nothing: a learner is promoted only once it has caught up.

A move that is ordered after the check can still make the answer outdated, as can any later failure.

Test: `stop_of_the_target_of_a_move_is_refused_while_another_voter_is_down`.
