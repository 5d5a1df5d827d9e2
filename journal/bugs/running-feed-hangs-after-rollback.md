# A running feed hung after a rollback of every node

## Found

By a model's independent test of disaster recovery. If the feed's regions had split, merged or moved since the copy, the feed
printed nothing more instead of ending with `invalid_argument`.

## Cause

Only a frame started the check of the history. The feed rejected the routes of the rolled-back cluster for their lower epochs, so it
never got one.

## Fix

A feed without any subscription also checks its position, every 200 ms and with one request at a time. A success does not replace the
check at the next frame, since the rollback can follow it. The cost is those requests during an outage of all of the feed's stores.

## Test

`running_feed_hangs_after_rollback.py`.
