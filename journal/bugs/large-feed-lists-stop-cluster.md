# The stores' polls of a large list of feeds saturate the members' links

**Open.** Found by a model's independent test of [the fix for lists of feeds](polls-of-feeds-stop-expiry.md). Release 0.3.0 has it too.

**How it showed.** An idle cluster had feeds of 256 shards, and no consumers. Each sample was a `put` and a `feed list` with a timeout of 3 s, and the lag.
These are the failed samples from 5 s after a pause of the members for 6 s, before and after that fix:

| Stores | Feeds | Round trip | A member's link | Before | After | After, with one shard each |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 64 | 60 ms | Not limited | 7 of 7 (0.3.0: 8 of 8) | 14 of 14 | 0 of 10 |
| 12 | 16 | 190 ms | 100 Mbit/s | 7 of 7 | 8 of 8 | 0 of 10 |
| 30 | 8 | 100 ms | 200 Mbit/s | 7 of 7 | 4 of 8, with a lag of up to 18.6 s | |
| 12 | 32 | 100 ms | Not limited | 7 of 7 | 1 of 10 | |
| 12 | 16 | 100 ms | Not limited, or 200 Mbit/s | 18 of 18 | 0 of 20 | |

The first two rows also failed before the pause, and every `put` failed. With 64 feeds the members sent 35 to 70 MB/s, against 5 MB/s on plain loopback.

The machine was saturated, and the process that delayed the packets probably limited all zones together to about 60 MB/s. On plain loopback, 64 feeds recovered
within about 5 s of the pause, after a burst of 266 MB/s.

## Cause

This is from reading, except for the size and the lane between members.

- `FeedRequest::List` returns the state of every shard: 641 KB for 64 feeds of 256 shards. Every store polls it every few seconds, only to learn of restores and change logs.
- The result takes the interactive lane, with timestamps and votes, between members and from a member to a store.
- A member sends a batch again after 250 ms, and the leader answers each copy in full. The store also hedges through the other members and up to 12 stores.
  The queue bounds the bytes of requests, but not of results. So one late list causes many more.

## Options

None was tried, since it was found too late for an independent test of a fix.

| Option | Objection |
| --- | --- |
| A new request for the stores' poll, which returns only the feeds of backups and restores | It removes the cause, and is the best option. It is a new encoding, so the old poll must stay until `upgrade finalize` |
| Omit the shards from `List` | Its other callers use the same response, as do nodes of 0.3.0 |
| Send the result in the bulk lane | Timestamps would pass it, but the link stays saturated. A poll that is late [pauses expiry](late-poll-expires-restored-keys.md) |
| Repeat and hedge a list later, or bound the bytes of results in flight | It ends the amplification, but also delays a poll after a lost message or a failed member |

**Expected failure.** `list_of_large_feeds_stays_out_of_the_interactive_lane`, in `torpor-placement`, shows the size and the lane. That harness has no bandwidth, so it does not show the outage.
