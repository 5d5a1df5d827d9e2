# A store's cut from the members exceeds the lag bound between distant zones

**Open.** One fix was tried and rejected.

**Found by** a model's independent test of the resolved lag. It is no regression: release 0.3.0 reached 3.15 s in one of three cuts.

**How it showed.** With 200 ms between zones, one of three stores was cut from all members, and kept its other links. On processes, with 300 regions
and a light load across regions, 11 of 18 cuts exceeded 3 s, with at most 3.84 s. The simulator, with six regions, gives these lags:

| Round trip | Load | Seeds above 3 s | Median | Largest |
| --- | --- | --- | --- | --- |
| 200 ms | None | 7 of 24 | 2.84 s | 3.09 s |
| 200 ms | 12 writers across regions | 100 of 100 | 3.67 s | 4.22 s |
| 190 ms | The same | 8 of 60 | 2.40 s | 3.53 s |
| 186 ms | The same | 0 of 60 | 2.37 s | 2.82 s |
| 180 ms | The same | 1 of 60 | 2.30 s | 3.12 s |
| 180 ms | Also syncs of up to 30 ms | 17 of 60 | 2.62 s | 3.80 s |
| 150 ms | The same | 0 of 60 | 2.13 s | 2.74 s |

**Cause.** A follower replaces a leader without timestamps at once only if it `is_stable`: its own placement wait has been at most 375 ms throughout the last 750 ms.
That wait counts from the request of the latest timestamp, so it rises to two round trips before the next one arrives. A trace of `start_round` at 200 ms shows 412 ms about
five times a second on every store, also in the placement leader's zone, and decisions that wait for up to 430 ms. No store is ever stable, so the followers wait until the
leader `is_starved`. That adds 1.2 s: a build that leaves the placement wait out of `is_stable` lowers the idle median from 2.84 s to 1.66 s.

## The attempt

The limit of 375 ms grew by the part of the shortest neighbor's round trip above 100 ms, by at most 150 ms. That leaves short round trips alone. All rows are at 200 ms.

| Fault | Load | Measure | Before | With the attempt |
| --- | --- | --- | --- | --- |
| The cut | None | Seeds above 3 s | 7 of 24 | 0 of 24, at most 1.91 s |
| The cut | 12 writers | Seeds above 3 s | 100 of 100 | 1 of 100, at most 3.02 s |
| The cut | Also syncs of up to 30 ms | Seeds above 3 s | 24 of 24 | 6 of 100, at most 3.57 s |
| The placement leader pauses | None | Seeds in which a region's leader changes | 0 of 60 | **60 of 60** |
| The same | 12 writers | The same | 3 of 60 | **34 of 60** |
| The same | Also syncs of up to 30 ms | The same | 1 of 60 | **41 of 60** |
| The same | The same | Seeds above 3 s | 1 of 60 | 3 of 60 |
| All members pause for 0.1 to 1.6 s | Each of the three | Seeds in which a region's leader changes | 0 of 180 | 0 of 180 |

**Why it was rejected.** After a placement failover, the store in the failed member's zone needs 404 ms for each timestamp. Its wait rises to 814 ms, so it reports
`NoTimestamps` briefly every 0.4 s, although it keeps getting timestamps. Stable followers then depose it, and the idle median lag of that failover rises from 1.02 s to 1.39 s.
Today the same limit that delays the needed elections prevents these. The attempt thus adds elections to a more common fault, and still misses the bound.

Fixed limits of 420 and 435 ms also changed leaders in 60 of 60 idle failovers. They left 5 and 1 of 60 loaded cuts above 3 s.
With no limit at all, 1 of 100 still exceeded 3 s, so a change of this limit alone cannot close the gap.

**Not tried.** A store could request its rounds' timestamps without waiting for the previous answer, so that their age stays near one round trip and a round. That should remove
both the instability and the false `NoTimestamps`. Decisions would still wait for over 375 ms, so their limit would have to change too.

**Tests.** `feed_stays_fresh_if_a_store_is_cut_from_the_members_at_a_round_trip_of_200_ms` is expected to fail.
`placement_failover_between_distant_zones_deposes_no_leader` passes, and fails with the attempt.
