# `recover --restored` lost writes below its gap

## Found

By a model's independent test of the operator's tools. The stores' copies were 30 s older than the members', with a retention of 10 s. The gap
began 20 s after a lost commit.

## Cause

The gap began at the highest collection point of any copy, which says nothing about the kept replicas.

## Fix

Each replica reports the timestamp up to which it is complete. The gap starts at the lowest one of the kept replicas, or at the
collection point if that is lower. The stores [record it](restored-reports-no-gap.md) before the rollback raises those timestamps.

## Rejected by reasoning

- One span for each region: two million spans do not fit in a gap.
- The collection point of the kept replica's store: a replica can lag behind it.

## Cost

One idle region makes the gap start early, and an empty one at timestamp 0. A feed rescans the same keys either way.

## Tests

`tests/processes/operations/restored_gap_starts_too_late.py`; `replica_that_missed_splits_supplies_the_keys_without_a_child`.
