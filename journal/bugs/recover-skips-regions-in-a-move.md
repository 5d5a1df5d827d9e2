# `recover --lost` skipped regions in a joint configuration

## Found

By a model's independent test of the operator's tools. The target of a drain was lost with a store of another zone. Of 1,000 regions, 11 to 73 stayed
without a leader, and the command exited with 0.

## Cause

It counted only the old voters. The new half of the joint configuration had no majority, so the move could neither end nor be canceled.

## Fix

`RegionDescriptor::has_majority` checks both halves, for `--lost` and for the report of `--placement`. Stores that an earlier command has
removed count as lost. Such a region can have two survivors, so every remaining peer must answer, and the most recent log continues.

## Rejected by reasoning

Canceling the move by force on both survivors would need no gap, but the lost half may already have committed the exit, and more.

## Cost

The second survivor pulls the region again. A learner on a store that does not answer stops the plan until that store runs or is named as lost.

## Tests

`region_is_recovered_at_each_moment_of_a_move`, for five pairs of lost stores.
