# Leadership returned to an idle store whose disk hung

**Found by** the simulator's seeds 621586, 623425, 2002665, 3004034 and 4003604. **Fixed** for a disk that hangs. For one that takes over 90 ms, the return is only delayed by 5 s.

**How it showed.** An idle region was handed to its preferred store, which raised its term and could not sync its vote. The region had no leader
until another election.

**Cause.** A store judges its disk by the syncs of its regions, and an idle store has none.

**Fix.** A check says whether its sender has idle leaderships to return. Both stores then sync an empty record every 200 ms. A hung probe makes the
store `disk_stalled`, like any sync. One that takes 90 ms keeps a faster neighbor from returning leaderships for 1.5 s.

**Options.** Probing always would add syncs to every idle store, and one slow sync would elect all its regions. A sync by the receiver before its
campaign would still cost the handover's message. Without the limit of 5 s in a row, a store whose disk is always slow could never be made a leader.

**Cost.** Five syncs a second on both stores while a return is pending, and up to 5 s more for that return. The silence checker counts a disk as
failed from 50 ms on, and for any duration, so it can still report a return to a slow disk.

**Tests.** `leadership_is_not_handed_to_an_idle_store_whose_disk_hangs` and `slow_disk_of_an_idle_store_delays_the_return_of_its_leadership_by_5_s_at_most`.
`idle_region_stays_silent_while_its_preferred_store_has_a_slow_disk` is expected to fail.
