# A recent copy of a disk lost an acknowledged write

**Found by** a model's independent test of the operator's tools. The docs had named it as a limit.

**Symptom.** Store C is down. A's disk is copied, A and B acknowledge a write, and both crash. A starts from the copy and elects a
leader with C. The key has its old value, `status` is `healthy`, and `verify` passes.

**Cause.** A told the placement members its log position once a second, and they logged it within another second.

**Fix.**

- A store reports each sync to the members before it acknowledges anything in it, and they log the report at once. A member reports
  to eight stores. Both are rate-limited on the leading edge, so the first write after a quiet interval is never delayed: one report
  in 10 ms (0.2 ms per node above 50 nodes), and one additional sync of a member in 50 ms. A truncated last segment is the same case.
- A member whose `log` directory has a new creation time is a copy. It waits for all other members, and confirms no store until
  then. That stops a whole zone that was restored from copied files.

## What cannot be detected

Zone c is down from time 0. In run 1, zones a and b acknowledge a write after time 1. Zone b then fails, zone a returns to its
block-level snapshot of time 1, and a and c start. In run 2, nobody writes: a and b lose power at time 1, and a and c start at the
same moment as in run 1.

Every disk, clock and message of a and c is equal in both runs, so any protocol acts alike. In run 2 a majority with intact disks
runs, and must serve. So it serves in run 1, without the write. To avoid that, the write would have to wait for zone c, and no write
would survive the loss of a zone. What is left is to [make it visible](silent-divergence.md).

A second reading looked for evidence outside that argument. The boot ID and the clocks change alike in both runs. A volume's serial
number changes with some restores, but not with a rollback in place, and also when a current disk is moved. A client could present
its last commit timestamp, but none need run at the start. So the proof stands for a restore that keeps every block.

For one store alone the window was not necessary, and is [closed](snapshot-of-last-write.md).

## Options

| Option | Result |
| --- | --- |
| Wait for two members before each acknowledgement | Built later, for replies only. For every sync, it closes the single store's window, and adds a round trip between zones and a member's sync to every commit. Doing so only with two live voters misses a third that is slow or has just failed. Votes would need the members, so regions could elect nobody during their outage |
| A copied store waits for every neighbor | Not built. Among 300 stores one is usually down, so no directory could be moved. The rule for members needs only two answers |
| Inode numbers or change times as the mark of a copy | Not used. Inode numbers are reused after a deletion, and a recursive `chown` changes the times |
| One rate limit for all reports | Failed a test: the report of the periodic record delayed that of a write just after it |

**Cost.** An idle store exchanges two more frames a second with each member, and a busy one up to 200. A member that was moved by
copying its files does not start while another member is down. Snapshots of all nodes that are a fraction of a second apart need
`recover --restored` more often than before.

**Tests.** `copy_that_lacks_only_the_last_write_is_detected`, `report_of_a_store_outlasts_a_power_loss_of_the_members`,
`zone_that_was_restored_from_copied_files_waits_for_every_member`, and the process tests `recent_disk_copy` and `zone_copy_waits`.
`zone_snapshot_loses_write` was run 1, and an expected failure. The [witness sets](../registration-and-witness-sets.md) later replaced the rule for copies and its tests. Such a zone now waits (`zone_snapshot_waits`).

The new messages changed the simulator's random draws, and three scripts failed that had passed by their phase. Two were faults of the
tests. The third was a read that asked a new leader one round late.
