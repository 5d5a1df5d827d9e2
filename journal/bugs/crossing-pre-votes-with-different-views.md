# Crossing pre-votes split the vote when the views differ

**Found by** seed 42, in which the retry took 1.1 s. Later commits shifted that seed before the fix, so the script
`crossing_pre_votes_split_no_vote_although_the_views_differ` reproduces it instead.

**Cause.** Of two pre-candidates, the one that was later by fitness and store ID yielded. Each used its own view, so both could rank themselves first.

**Fix.** Only the store ID decides. The less fit candidate can then win, as it does whenever its request is a round trip earlier.

**Not built.** The higher ID always yields, and the lower one too if it is less fit: both can then yield, which costs a turn.
