# An unavailable region or store delayed watches that were added later

**Found by** a model's independent test of the connectors, as three bugs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A new watch of a healthy prefix stayed `stalled` | It joined any group that had its prefix | It joins no stalled group. When a group stalls, the watches that joined after its last progress move to another. Two groups merge only once both feeds have passed all of their first snapshots |
| A healthy prefix waited 78 s for its snapshot, behind 64 of a region without a majority | A call read eight pages at a time, and each kept its slot for 10 s | A read gives up its slot after 1 s, and starts a probe: one get in its region. Further reads there wait for the probe without a slot, and share its error. A region that shares two stores with a probed one is probed before its first read, up to 1,024 at a time |
| A watch that started at a cut-off store stayed there | Only running feeds checked for isolation, and the client added the failed prefix to the same call | A stalled or failed read at an isolated store ends the call |

**Registration moved.** A watch used to join a feed before its snapshot. Each retry of an unavailable prefix therefore entered the newest group, and stalled every
watch of that half second. It now joins after its first page, at that page's timestamp: a running feed if that has delivered nothing above it, and otherwise a new one.
That also saves one timestamp request for each watch.

**Options.** Freeing the slot after 1 s is not enough: 800 prefixes would still take 100 s. Reading the newest prefix first fails because retries are new too.
The stalled read cannot be the probe itself, since a long prefix can stall in a later region, and would then fail the watches of its healthy first one.

**Tests.** `watches/unavailable_region_delays_no_later_watch`, `limits/watch_starts_at_isolated_store`, `watches_that_follow_the_last_progress_of_a_feed_get_another`
and `watch_joins_no_feed_that_has_passed_a_change_above_its_snapshot`.
