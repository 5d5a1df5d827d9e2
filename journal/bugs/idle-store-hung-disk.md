# Leadership returned to an idle store whose disk hung

**Found by** the simulator's seeds 621586, 623425, 2002665, 3004034 and 4003604. **Fixed** for a disk that hangs, or takes over 90 ms.

**How it showed.** An idle region was handed to its preferred store, which raised its term and could not sync its vote. The region had no leader
until another election.

**Cause.** A store judges its disk by the syncs of its regions, and an idle store has none.

**Fix.** A check says whether its sender has idle leaderships to return. Both stores then sync an empty record every 200 ms. A hung probe makes the
store `disk_stalled`, like any sync. One that takes 90 ms keeps a faster neighbor from returning leaderships for 1.5 s.

**Options.** Probing always would add syncs to every idle store, and one slow sync would elect all its regions. A sync by the receiver before its
campaign would still cost the handover's message.

At first a slow disk delayed every return by 5 s at most, so that its store could still be made a leader. That limit now applies only to awake regions, and each poll of a
requested transfer wakes its region.

**Cost.** Five syncs a second on both stores for as long as a return is pending. The silence checker counts a disk as
failed from 50 ms on, and for any duration, so it can still report a return to a disk that no probe has found slow.

**Tests.** `leadership_is_not_handed_to_an_idle_store_whose_disk_hangs`, `idle_region_stays_silent_while_its_preferred_store_has_a_slow_disk` and
`slow_disk_delays_a_requested_transfer_by_5_s_at_most`.
