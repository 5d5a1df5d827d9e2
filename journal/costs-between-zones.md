# Costs between zones: history frames, drains and watches

Figures are from single runs on a shared, busy machine.

## A feed's history took one small frame in each round trip

A subscription has one poll at a time, and a frame of history had at most 512 KiB. A consumer at a round trip of 100 ms
therefore read about 5 MB/s from a store, whatever the link, and could not catch up with faster writers.

| Option | Verdict |
| --- | --- |
| Several polls in flight | Each poll acknowledges the previous frame, so this changes the protocol and every rule about lost frames |
| A larger constant | On a slow link or disk, such a frame takes longer than the 300 ms after which a consumer asks another replica |
| A size that follows the round trip | Chosen. Only the store changes, so older consumers gain too |

[`HistoryWindow`](../crates/torpor-store/src/feed/history_window.rs) doubles the size while reading and sending a frame takes
under half of the round trip, and halves it above the round trip or 100 ms. A distant consumer of a backlog read
4.9 MB/s before and 21.1 MB/s after, where it had caught up within 3 s.

Scans, initial scans and the streams between stores still move one chunk in each round trip.

## A drain copied from the leaders

A learner took its chunks from the region's leader, which is in another zone in two of three moves. The replica that it
replaces is always in its own zone, and every replica that has applied the offered state exports the same versions. In a drain,
69% of the bytes crossed zones before, and 7% after.

The first version did this for every move. That broke the repair in [verify](../docs/verify.md#rebuilding-a-wrong-replica): an
operator moves a replica because its rows are wrong, and the new replica then copied those rows. The scheduler therefore
announces its own moves to the destination (`RegionAction::AnnounceMove`), and only if the source is healthy and not slow. A
lost announcement, a refusal or a second pull falls back to the leader.

A scheduled move no longer repairs a wrong follower by chance. It also no longer spreads the rows of a wrong leader to a second replica.

## A watch stayed in another zone

After its zone's stores had failed, a watch kept its call to another zone until that call failed. It now pings a store of
its own zone after about 10 s, and moves there. The move costs a new snapshot, so the delay is random and doubles with each return.

## Not changed: each shard repeats the initial scan

Every shard of a feed reads all rows and drops those of the other shards, so N shards read the data N times.

| Option | Verdict |
| --- | --- |
| Apply the shard's filter before a value is copied | A constant factor, estimated at 5. The cost still grows with N |
| Iterate over keys only | Keys and values share their blocks, so every block is still read |
| One pass that all shards share | The only one that removes the factor N. Shards start at different times, so it must keep rows for the slowest, within a memory budget |
