# A blocked snapshot waits for a late worker (open)

The simulator's seed 23 showed a snapshot that waited 5 s: its range became vacant only after a checkpoint, for which another worker was
late. The simulator then ended every worker's delay as soon as a snapshot was blocked. A model's independent review objected that this
hides a stall that may be real, because a healthy worker can be 3 s late.

Scripted delays now run to their end; random ones still end early. `blocked_snapshot_does_not_wait_for_a_late_worker` delays a worker by
10 s, and is expected to fail: the replica is not created within 3 s, and its leader exceeds the silence budget.

It has not been shown on processes. There, a worker gets checkpoints and rounds through one queue, so it can be late for a checkpoint alone only
during a large failover, for at most 3 s. A slow flush has the same effect, though. A majority that needs the replica does not wait, because that
becomes log-only first: `majority_that_needs_a_blocked_snapshot_does_not_wait_for_a_late_worker`, with a delay of 3 s. With 6 s or 10 s, its put
commits as early, but the region exceeds the silence budget too.

Three fixes were worked out on paper, and none was built:

| Option | Why not |
| --- | --- |
| Delete once the release is synced, and let recovery skip earlier writes to the range | Another worker can have given up its hold without having logged that, and its tasks can still read the range. So the deletion must hear from every worker anyway, and it needs a flush too |
| Import over the released rows | Nothing records how complete they are. A version whose deletion the source has collected, or one of a history that `recover` has abandoned, would return |
| End the wait for a failover | It delays elections, which a majority does need |

A later review found two more. Neither was built:

| Option | Why not |
| --- | --- |
| Send nothing while the offer is blocked | The pull itself then follows the end of the budget, so only a shorter wait passes the check |
| A child adopts its parent's retained copy, and pulls only the newer versions | It covers a missed split, but neither a merge nor a rebuild, and a wrong bound would bring deleted keys back |

The second [was built later](catch-up-deletes-last-copy.md), for merges too, so the scripts now need a collected deletion. After one, the pull now
replaces the rows without deleting the range, but it still waits for a checkpoint: a restart would otherwise replay the puts that it has removed. The scripts assert that
they reach that replacement, and run without a deletion too, where no worker is awaited.

| Option | Why not |
| --- | --- |
| Start the replacement at once | Tried. A restart brings deleted keys back, in `copy_is_replaced_despite_a_crash_after_any_step` |
| Log each removal, and start at once | An abandoned pull can have written a real deletion without logging it. Once that is collected, the next pull finds nothing to remove, and a restart replays the put |

ff7dd3ce had shortened the flush of an idle child from 5 s to 3.1 s. The case of 5 s is back, as the expected failure
`idle_child_stays_silent_while_its_range_waits_for_a_flush_of_5_seconds`.
