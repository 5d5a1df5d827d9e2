# Exceptions that fixes added to the manual

**Found by** a model's review, which compared the manual with that of 26897c9. Many fixes had recorded their cost there as if it were the design.
Each sentence was judged against the words of the earlier promise. The endings of `Feed` calls, lock and reservation lifetimes, suspended imports,
`--max-hold` and timelines have their own entries.

## Fixed

A [joined CSV header](bugs/import-second-header-shifts-columns.md) that omits or renames ignored columns is refused.
[Strict CSV](strict-csv.md) later removed the exceptions for headers and surplus fields, and [shared holds](bugs/copied-backup-drops-hold.md) that for copies of a backup.

## Open, and now marked as known issues

This is the list of that time, and [another entry](expected-failures.md) has today's. A test with (x) was expected to fail. The others assert the deviation itself, because the fix of a worse bug needs it.

| Promise | Deviation | Why it stays | Test |
| --- | --- | --- | --- |
| An interrupted backup holds for an hour | A full one holds for `--keep-history`, as in 26897c9 | [A nightly job could not resume it](bugs/failed-full-backup-holds-one-hour.md) | `interrupted_full_backup_holds_its_snapshot_for_keep_history` |
| `--timeout` limits each request | In a bulk command it starts again while data moves | [They failed at every run on a slow link](bugs/bulk-commands-on-slow-client-link.md) | `bulk_calls_outlast_their_timeout_while_they_transfer` |
| A move is canceled after 10 minutes | Not while its store receives data | [It started over](bugs/slow-move-restarts.md) | `move_that_receives_data_outlasts_the_move_timeout` |
| Operator requests are idempotent | A merge is forgotten after 1,024 others | [Its record](bugs/repeated-merge-removes-another-boundary.md) is replicated state, which needs a bound | `merge_is_recognized_after_any_number_of_later_ones` (x) |
| Deletes continue on a full disk | Not once they have taken their space | [They stopped every store](bugs/full-disk-failed-conditions.md) | `limits/full_disk_deletions.py` |
| A failed condition returns the value | Above 4 KiB, a full disk gives `disk_full` | The same. An answer without its record would let a resend commit | `failed_condition_returns_a_large_value_on_a_full_disk` (x) |
| A commit after its retry window executes nothing | After a clock step or a stop of every node it can execute, once | The records' collection point is the only limit, and [following the step refuses correct writes](bugs/corrected-clock-step-refuses-writes.md) | `retry_window_ends_on_time_after_a_clock_step` (x) |
| Leaderships return after 5 s of health | After repeated stalls, up to 320 s | [Each return stalled the regions again](bugs/slow-nic-lag.md) | `leadership_returns_soon_after_the_repair_of_repeated_stalls` (x) |
| A stalled leader steps down after 1,150 ms | Under congestion, 4.6 s | [Its campaigns never won](bugs/campaign-storm.md) | None measures that time |
| Requests and responses share an eighth of `--memory` | Streams have further budgets | [A feed blocked its own acknowledgement](bugs/old-value-feed-blocks-its-acknowledgement.md) | `limits/largest_calls_of_every_kind.py` (x) |

The README already listed these, with their tests: two members that need stores of two zones, restarted stores and moved members that wait, the
snapshot of a whole zone, the added store beside a full one, and the quota.

## No breach

| Sentence | Reason |
| --- | --- |
| A prefix deletion can fail with `conflict` | Completeness is promised for one that is run until it succeeds |
| A store serves 1,024 feeds | 26897c9 had that limit, and hung. An overloaded store is promised to refuse |
| A named feed refuses a per-region checkpoint from a stall | It never had that delivery. The checkpoint resumes its own kind of feed exactly |
| `resolved` lines can stop in a stall | The line every second is promised for each region, and those continue |
| A superseded operator request fails | It can be repeated after that error |
| Holds are neither late nor failed feeds | They have no consumer, and expiry is their promised end. Counting them was [a bug](bugs/keep-history-degrades-health.md). One that holds a full disk counts |
| `leaderless` takes 2 to 3 s | No time was promised for that count |
| Log lines other than the audit's are dropped | Only while nothing reads standard error. [Waiting stopped the cluster](bugs/blocked-log-pipe.md) |
| A node exits if most endpoints are foreign | The rule is that of 26897c9, whose changelog said that a foreign endpoint is skipped |
| A store that joined after the copy must be emptied | The promise assumes that every node is rolled back |
| An old read of an absent key conflicts | The promise lists when a commit must fail, not the only reasons |

Four sentences settle a contradiction within the earlier documents, in favor of what the code did: a full store restores a missing voter, a hold needs the
`admin` role, a gRPC client's own clock can be too old, and a new protocol stops every node.
