# A blocked snapshot waits for a late worker (open)

The simulator's seed 23 showed a snapshot that waited 5 s: its range became vacant only after a checkpoint, for which another worker was
late. The simulator then ended every worker's delay as soon as a snapshot was blocked. A model's independent review objected that this
hides a stall that may be real, because a healthy worker can be 3 s late.

Scripted delays now run to their end; random ones still end early. `blocked_snapshot_does_not_wait_for_a_late_worker` delays a worker by
10 s, and is expected to fail: the replica is not created within 3 s, and its leader exceeds the silence budget.

It has not been shown on processes, and no fix has been tried.
