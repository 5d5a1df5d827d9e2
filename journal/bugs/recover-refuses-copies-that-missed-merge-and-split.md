# A recovery refused copies that had missed a merge and a later split

## Found

By the model that let former replicas continue a merged region, from reading its own rule. Two regions move away from a store that is
down, merge, and split at another key. All three of their stores are lost. The returning store has every key, but `recover` refused the
right region.

## Cause

A part of a region could continue only under the ID of its copy, and a region keeps its start key for life. So each copy had to start
exactly where its part did.

## Fix

The plan walks through the region, and gives each key's most recent copy as many keys as it has. A part that does not replace its copy
is first recorded in the directory, with the region's ID if it has the region's start key, and otherwise with a new one. Only then is it
ordered. Ordering the first part at once would let a later part turn it into a fragment, which gets a second ID for the same keys.

## Tests

`replicas_that_were_moved_away_before_a_merge_continue_their_own_keys`, with a split before, at and after the old boundary, and
`store_that_missed_random_changes_continues_every_key`.
