# The independent check of 0.3.0

**No lost write and no wrong answer was found. Six of the ten audit scenarios failed the 3 s lag bound**, on a machine whose
load average was 50 to 98 on 32 cores.

## Problem

Only their authors had tested adds, expiry, watches, the Kafka sink, backups to a bucket and restores by tables. This check was
written from the manual and the `.proto` files, by someone who wrote none of those features.

## Method

- The [audit](../tests/audit) records what gRPC clients observe during real partitions, pauses, kills and old disks. Its new half,
  `run_features.py`, computes each sum and deadline from the recorded writes. It compares reads, feeds, watches, Kafka records and
  restores with that model, while it kills or pauses the sinks, the commands and MinIO, and pauses the brokers.
- [`restore.py`](../tests/power_loss) restores 120 MB amid power losses, splits, merges, moves and kills of the command.
- The checkers can fail: they reported each of 26 corruptions of a recorded history, and `restore.py --corrupt` reported its wrong row.

## Results of commit 55c66f8a

Each job ran once, with a new seed except in the fault suite. Four or five ran at a time on 16 cores, and CI ran beside them.

| Check | Result |
| --- | --- |
| Audit: `partitions`, `collection`, `degraded-nodes`, `silence` | Passed |
| Audit: `overlapping-faults`, `region-changes`, `many-regions` | **Failed**: lags of 10.8, 6.8 and 5.4 s |
| Audit: `random-cuts`, `old-disks`, `links-and-crashes` | **Failed**: lags of 4.4, 3.9 and 3.15 s |
| Every other checker of those ten runs, on 293,000 commits | No violation |
| Feature audit, five scenarios | Passed: 107,000 transactions, 37,600 expiries, 1,836 watch snapshots, 379,000 Kafka changes, 45 prefix restores and 10 of clusters |
| Power loss, seeds 11 and 12 | Passed, with recoveries in 4.9 and 4.4 s |
| Large restore from a directory, and from a bucket | Passed, in 391 and 62 s |
| The five scripts of 0.2.0's safety bugs, the racy one 20 times | Passed |
| The 15 scenarios of the long fault suite | Passed |
| Two audit runs in which a store starts from a snapshot of its last moments, while both peers are cut off | Passed |

The first snapshot run missed its target: the placement service refused the disk each time. The second cut the stores from the members
before the copy. Peers then [discarded their replicas](repairing-superseded-stores.md) six times, and the history stayed exact. That
fault is not in the repository.

**The lags are not traced.** Each run's six cores were 73 to 87% busy before its first fault. The two largest lags occurred in separate
clusters within the same 15 s, while the load average rose to 98. Four scenarios then ran once more as a control, with the same
seed, two at a time on eight cores each. The first results remain failures.

| Scenario | Largest lag | In the control |
| --- | --- | --- |
| `overlapping-faults` | 10.8 s | 2.0 s |
| `region-changes` | 6.8 s | 2.0 s |
| `links-and-crashes` | 3.15 s | 2.4 s |
| `old-disks` | 3.9 s | **3.4 s, failed again** |

So contention probably explains three. `old-disks` failed both times in `restore_old_store_disk`, the second time on cores that were 61% busy
before the faults, while the machine's load average rose from 14 to 44. Treat that as a fault of the product. `many-regions` and
`random-cuts` had no control. An earlier, less optimized build lagged by 16 s on five shared cores.

The slow restore needed 27 runs, each killed after 15 s on average, on four cores that it shared with another job. Earlier ones needed
2 to 9. We did not find out whether its background priority contributes.

## What earlier runs found

| Finding | Outcome |
| --- | --- |
| A watch at a frozen store showed old rows for 7 s without `stalled` | Fixed by a ping each second. If the store freezes while its feed is already late, the two timeouts add up: 4.5 s was seen once |
| After a change of leader, the keys from before it expired up to 8.4 s late | Seen in one run, and not since deletions have their own threads. The cause is inferred |
| `backup` succeeded for a change log that lacked a segment, and called an unreachable bucket damaged | Both changed by their author, and not tested again here |
| The Python client's tests of resends and reservations had no replacement. Four mutations passed the router's other 92 tests | Restored as `resends.rs`, which fails with them |
| A named feed accepts a checkpoint of a dropped feed of the same name and other prefixes, and then skips its initial scan | Open. The billing example no longer refuses that |

Our first explanation of the late expiry was wrong: that a change of epoch drops the deadlines of unapplied writes. No real or simulated
run reproduced it, because a leader appends nothing behind such a change. Listing every late key showed that the whole scan for deadlines
was late.

## Not checked

Apache Kafka, brokers that lose records, Amazon S3, steps of the clocks, TLS under faults, and rolling upgrades. Background priority ran
under faults only as that of backups, restores and exports.
