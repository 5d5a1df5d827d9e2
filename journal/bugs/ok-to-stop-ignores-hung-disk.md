# `ok-to-stop` counted a node whose disk hung

**Found by** a model's independent test of the latest fixes. Four seconds after a member's log disk hung, the command approved the stop
of another member, and writes then failed. It refused at 15 s, and `node list` said `up` throughout.

**Cause.** Heartbeats, checks and resolved timestamps need no disk. A member counted while it was within 64 entries of the commit index,
which is several seconds in an idle cluster, and the leader always counted itself.

The simulator showed the same kind of mistake in five more places.

| Counted without evidence | Evidence now, from after the request |
| --- | --- |
| A member whose log hangs, the leader too | It has synced a new entry. The timestamp bound is renewed several times a second, so this needs no probe |
| An idle store whose log hangs, without any time limit, and for drains and removals too | An audit writes the disk probe's empty record, and the next one reports its sync |
| The same with `engine/` on a volume of its own (shown on processes) | The watchdog's probe file has been synced |
| A store that has just received SIGTERM, for up to 1 s | The audit holds the present health |
| The voters that stay in a move to the stopped store | They are audited too |
| Stores that reach only the stopped member | One remaining voter of each region has reported to a remaining member |

A member's old disk is likewise given up only while the other two sync their logs. `node list` has `disk_stalled`.

**Full disks.** A store above `disk_full_percent` still writes its log, and its regions refuse new data with or without the stop, so it counts.
One that has no space for deletes either does not count for `ok-to-stop`: its probe can succeed in the prewritten part of the log, and the
next write block. For a drain or a removal it counts while its probe succeeds. Otherwise two such stores could not be replaced by larger ones.

| Option | Why not |
| --- | --- |
| Use `is_log_stalled`, as `status` does | It leaves the first 2.5 s, and an idle store has no sync that could be late |
| Hold the audit back until the sync | The refusal could not name the disk |

**Cost.** A store's approval needs a second audit. A member's waits for the stores' next report, which takes up to 1 s. A node whose syncs take
about 1 s or more no longer counts. An audited store syncs its log a few times a second, so a hung disk is now noticed, and loses its leaderships.

**Tests.** `hazards/stop_evidence.rs` in the simulator, and `limits/ok_to_stop_ignores_hung_disk.py`.
