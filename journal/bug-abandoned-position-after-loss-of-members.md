# An abandoned position was accepted once all members were lost

## Found

By the model that built the timelines, by argument, and reproduced on processes: roll every node back, lose the three members, and run
`recover --placement`. A checkpoint of the abandoned history then resumed.

## Cause

Only the members knew the timelines. A rebuilt service had to accept every unknown one, or it would refuse all valid checkpoints.

## Fix

Each store saves the list at its start, when its timestamps jump, and once a minute. The recovery continues the most recent list.

If the members are lost before they serve from the copy, no list knows of the rollback. But no commit or resolved timestamp is above the
stores' saved timestamps, so the time from there to the recovery is recorded as an outage. That is skipped if a region names a lost
store, which can have served later, and for `--restored`, whose gap covers every key and can be accepted.

## Cost and limits

One request and one small file for each store and minute. Without a list from after the rollback, positions from the first 3 s after the
copy pass, and all do if stores are lost too, or if the members served for less than the 100 ms until a store saves the list.
`recover --restored` covers those cases with its gap.

## Tests

`operations/abandoned_position_after_loss_of_members`, and `abandoned_position_is_refused_after_a_recovery_without_a_survivor`.
