# `recover --lost` refused a region whose last copies had missed a whole merge

## Found

By a model's independent test of disaster recovery. Two neighbors move away from a stopped store, and merge. All three current replicas
are lost, and the store returns with both halves. The command said that no replica survives.

## Cause

The plan needed one replica with all keys of the region.

## Fix

Former replicas that together have every key each continue their own part, under the ID that they had. No live region has such an ID,
because a region keeps its start key for life. So each replica must start where its part does. The region is still refused if a key has
no copy, or if a further split has cut into the first replica's range.

## Test

`replicas_that_were_moved_away_before_a_merge_continue_their_own_keys`.
