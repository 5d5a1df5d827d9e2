# A new feed took up to 6 s to its first resolved timestamp

**Found by** a model's independent audit, as `feed_start_lag` on busy cores. A trace of the span that held the minimum back showed the other causes.

**The wrong guess** was that new feeds waited for an unreachable store, since the violations were reported under such faults. The histories showed 201 pages instead.

| Cause | Evidence | Fix | Test |
| --- | --- | --- | --- |
| An initial scan read one range for each page | 201 prefixes took 1 to 4.7 s, also without a fault | A page covers many ranges, and reads them in parallel like a scan's regions | `initial_scan_reads_small_ranges_in_parallel_and_resumes_between_them` |
| Every loaded route restarted the wait for a missing one, so the stores were not asked for it | During a drain, one range had no route for the 1.6 s until the call ended. The restart is inferred from the code | The wait belongs to the range | `missing_route_becomes_overdue_although_another_keeps_changing` |
| A region that already lagged by 1 s waited 900 ms for an election before its other replicas were asked | Two stalls of 2.6 and 2.8 s were subscribed at one replica until 2 s | It waits 325 ms | `stalled_region_waits_for_an_election_only_if_it_does_not_lag_yet` |
| A new feed waited 500 ms for a store that its router already suspected | By reading | Its regions are hedged at once | `new_feed_does_not_wait_for_a_store_that_its_router_suspects` |
| Per-region delivery reported the end of a stall only at its next interval | A stall of 2.8 s showed as 3.3 s | One early report | `regions_are_reported_as_soon_as_a_stall_ends` |

**Cost.** After many small ranges, a page can read up to 64 large ones and discard most of them, as a scan does after empty regions.
