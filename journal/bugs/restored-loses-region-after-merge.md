# `recover --restored` lost a region after a merge

## Found

By a model's independent test of the operator's tools. Two regions merged between the copies of the stores and of the members, and one of
them had been recovered earlier. The command succeeded, the left region never served, and a restart deleted its three replicas.

## Cause

Each store added 2^24 to its own epoch. The member's directory had the keys at 2^24 + 10, above the rolled-back 2^24 + 1, and so
proved those replicas removed.

## Fix

The plan chooses one epoch for all regions, 2^24 above every epoch in the stores' and the members' copies, and above every
tombstone's replica ID. It sends each store the complete new descriptors, so a store computes nothing.

That also ended a refusal: if a region had split between the copies and no copy had the child, the command stopped. The older
parent now supplies those keys, as a new region. A learner with the most recent log is no longer dropped either.

A topology shows a removal only as an ID that is missing below the highest one. So the command demanded a removed store with the
highest ID in `--lost`, and would have kept replicas on it if it ran. It now takes the removed stores from the member's state.

## Rejected by reasoning

- Discarding the member's directory: it loses the boundaries that may merge, and stores' tombstones still exclude low replica IDs.
- An epoch for each key range: it saves epochs, but 255 recoveries are enough.

## Cost

The members' images are read up to three times more. A restore uses up one of the 255 recoveries of every region.

## Tests

`rollback_supersedes_a_newer_directory_that_has_been_through_a_recovery` and the tests in `rebuild/rollback.rs`;
`tests/processes/operations/restored_after_region_changes.py`.
