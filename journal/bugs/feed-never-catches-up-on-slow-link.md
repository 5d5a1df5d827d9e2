# A feed never caught up after a burst, on a link with 40% spare capacity

**Found by** a model's independent test of the feeds' transport. Release 0.3.0 has it too.

**How it showed.** `torpor feed` on 8 Mbit/s followed writes that needed 60% of the link. After one burst of 4 MB, its lag grew to 30 s within a minute.

**Cause.** A span without a complete frame for 325 ms counted as stalled, although its frame was arriving. The other two replicas then sent the same changes over the same link,
which delayed the next frame and sustained the hedges. A frame that had taken over 1.75 s also counted as the lag of its replica, so it cancelled no hedge.

**Fix.** A feed takes its own link for the slow one, for a minute, once it has slow transfers from every zone that it polls, and from at least two. So the first hedge
starts as before, and a store or a zone whose own link is slow is still left, [except in that minute](#open-a-feed-stays-at-a-slow-store). During it:

- A frame that is arriving gets the limits of a store with a backlog: 1.5 s for a span within 3 s of the clock, and otherwise 5 s.
- The duration of its transfer does not count as the replica's lag.

That only chooses replicas, and no message changes. A dead store sends no bytes, so its frame stops counting after 300 ms.

| Load | Before, in the test that found it | After |
| --- | --- | --- |
| That burst, on 8 Mbit/s | 30 s behind, and growing | Caught up within 8 to 19 s, in four runs |
| Ten times the sizes and the link | 6 to 7 s behind | At most 0.4 s, in samples every 5 s |
| 10 feeds of one client on 100 Mbit/s | About 30 s behind | Caught up within 6 s |
| 40 such feeds | About 30 s behind | 28 s behind. One run of an earlier version caught up |

When the preferred store was paused or killed just after the feed had caught up, the lag reached 0.60 s and 0.31 s. Without the fix and the burst, it reached 0.60 s and 0.37 s.

**Cost.** A client knows only that bytes move from a store, not whose they are. So if a store hangs in one poll while it sends other replies over the saturated link, the feed
leaves it after those limits, instead of 325 ms. That is also why the wait has limits at all.

**Tests.** In `torpor-routing`, `feed_catches_up_on_its_slow_link_and_still_leaves_a_frozen_store` has a lag of 34 s without the fix.
`feed_leaves_stores_whose_own_links_are_slow` guards the earlier behavior.

## Open

A feed's first slow frame is still hedged, and so is one that needs over 5 s. A full frame of 2 MiB does below 3.4 Mbit/s for each feed. So 20 short replays of one client on
30 Mbit/s get 2.2 to 2.8 copies of each change, in the expected failure `tests/processes/limits/replays_on_slow_link_get_copies.py`. An unlimited wait needs a signal that this
poll's own reply is queued or arriving, which the protocol lacks.

The same test reported a third more bytes for 100 such replays since [large writes are shared](large-frames-exceed-small-store.md). A store refuses a queued frame once its
connection holds as much as the budget has free, and a refused frame is often a hedge's copy. Shared writes hardly fill the budget, so one connection can now queue almost
the whole limit instead of half. The attempt restored the half, with `max(total_bytes, connection_bytes)` in `check_growth`.

| Store, with the client before this fix | Copies of each change, in single runs | Mean |
| --- | --- | --- |
| Before the sharing | 1.63, 1.80, 2.04, 2.06, 2.13, 2.53 | 2.0 |
| The same, with `--memory 2GB` instead of 256 MB | 2.09, 2.22, 2.25, 2.64 | 2.3 |
| With the sharing | 2.21, 2.22, 2.25, 2.43, 2.58, 2.62 | 2.4 |
| With the attempt | 1.70, 2.04, 2.06, 2.21, 2.24, 2.84 | 2.2 |

The means fit that explanation, but the ranges overlap. With twelve such clusters on four cores, the four means were 2.5, 2.6, 2.6 and 2.8. The attempt was not kept: it refuses
more frames, for a gain within the noise.

## Open: a feed stays at a slow store

**Found by** a model's independent test of this fix, of which it is a regression.

**Symptom.** `torpor feed` took a burst of 1.5 MB on 8 Mbit/s, and caught up. Its link then became unlimited, and only the preferred store's link fell to 2.8 Mbit/s, under writes of 3.2 Mbit/s.
The lag grew to 8.6 s in 40 s, in both runs. In a longer run it reached 10.1 s, and fell to 0.1 s when the minute ended. Without the fix, or without the burst, it stayed below 0.9 s.
With 1 to 2.4 Mbit/s at the store it peaked at 2.3 to 3.0 s, and the feed then left the store.

**Cause.** For a minute after the detection, `detect_slow_frames` takes any single store's slow frame for the consumer's link. The transfer does not count as lag, and a span that is 3 s behind waits 5 s.
Nothing is hedged, so the feed cannot learn that the other stores are fast.

**Why the fix stays.** This needs two faults within a minute, and ends by itself. The fixed bug needed one burst, and did not end.

**Not tried.** Hedge one frame whenever the lag passes about 2 s and is growing, and clear `slow_link_deadline` when another zone's frame arrives fast.

**Tests.** `feed_leaves_a_slow_store_soon_after_its_own_link_was_slow` is expected to fail, with a lag of 2.7 s. Its control, `feed_leaves_a_slow_store_over_a_minute_after_its_own_link_was_slow`, has 0.45 s.
Their limit is the 2 s of `feed_leaves_stores_whose_own_links_are_slow`. The mock does not show the growth beyond 3 s: with writes of about 100 to 120% of the link, its lag peaked at 2.7 to 3.0 s.
