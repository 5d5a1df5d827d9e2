# A running feed of busy regions crossed an outage at 27 times real time

## Found

By a model's independent test of the core. After the timestamps jumped by 600 s, as after an outage of the placement service, commits
succeeded, but a running feed delivered nothing for 22 s. A new feed from the same position worked at once. Release 0.3.0 has the bug too.

## Cause

A store limits a region's batch to the poll's ceiling if the region has a commit above it. The consumer learned the newest timestamp only from
batches and groups. If every region was limited, it saw no lag: the window stayed at 4 s, and each poll waited for a round. One idle region hides the bug,
since no ceiling limits its group. A consumer that had paused was affected in the same way.

## Fix

The frontier also takes `FeedFrame::newest_ts`, which stores already send, and which no ceiling limits. The window then doubles, and the polls are
immediate, as for a new feed that starts in the past. The timeline guard has admitted the frame before.

Moving the ceiling over the known outages was rejected without a trial: it would not help a consumer that has paused.

## Test

`running_feed_of_busy_regions_catches_up_on_ten_minutes_within_a_second` in `crates/torpor-routing/tests/routing/feed.rs`.
