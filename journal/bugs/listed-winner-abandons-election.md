# The winner of a listed election abandons it

**Found by** seed 9727477, in which a consumer lagged by over 3 s.

**Cause.** One voter's refusal made the candidate's timer due. If the other's vote arrived in the same batch, the winner took that timer for
the timeout of its append, and abstained like a stalled leader.

**Fix.** A win restarts the timer. The script `listed_winner_keeps_an_election_whose_first_answer_was_a_refusal` fails without that.
