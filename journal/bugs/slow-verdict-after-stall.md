# A store was rated slow after its stall, and got leaderships while rated slow

**Found by** the simulator's seeds 94002198, 94012757, 94103526 and 94004658. By their descriptions, 8800014 and 53000558 resemble the last.

**How it showed.** After one disk stall of 1.3 s, leaderships returned up to 6.6 s later instead of 1 s. Or they returned early, and left again 2 s later.

**Cause.** The verdict compares a percentile of the last 1.5 s, so it began 0.5 s after the stall had ended, and then lasted 4 s more than that percentile.
And a slow store counts as unfit only while the other voters reach each other. With their link cut it was handed leaderships, and lost them at the repair.

**Fix.** A verdict begins or is extended only while the latest measured delay is slow too. No leadership returns to a store that has a verdict.

**Tests.** `store_is_not_rated_slow_after_its_stall_has_ended` and `leadership_does_not_return_to_a_slow_store_while_its_neighbors_are_cut_from_each_other`.

## One stall counted as a relapse

**Found by** the simulator's seed 129004052, with the code of cbc6c861. After one disk hang of 10 s, leaderships returned 8 s after the repair instead of 4 s.

**Cause.** A verdict compares with the neighbors' syncs, and idle neighbors have none. So it expired during the hang, and its renewal at the next writes doubled its duration.

**Fix.** A relapse needs a round since the previous verdict in which the latest delay was not slow. The seed passes with the fix.

**Cost.** A store that is slow without interruption keeps verdicts of 4 s.

**Test.** `one_hang_of_a_disk_across_an_idle_phase_is_no_relapse`.
