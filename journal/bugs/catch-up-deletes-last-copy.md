# A store that caught up deleted its old rows first

Fixed in four steps.

**Found by** a model's independent test of the disaster recovery, on real processes in 3 of 3 runs, and in 3 of 5 random rounds with two lost stores.

**Symptom.** A store is down while its region splits. It returns, and pulls the child's snapshot. The two other stores lose their disks meanwhile.
`recover --lost` then reports that the child needs a restore, although all three stores had most of its rows. Had the store stayed down, only a gap would
have been lost. In the random rounds that affected up to 22 of 25 regions.

**Cause.** A snapshot created a replica only [in an empty range](../range-ownership.md), so `release_offered_keys` gave up the retained copy when the offer
arrived. A replica that had missed a merge dropped its data in the same way.

## First fix: pull the later versions

If retained copies hold all offered keys, the pull asks only for the versions after their lowest `complete_ts`. The copies keep their hold until the new
replica is durable, so a recovery finds them at every moment. A replica that has missed a merge now becomes such a copy too. No encoding changes, and a
source of 0.3.0 serves the pull like that of any follower.

| Rule | Why |
| --- | --- |
| The pull checks for a collected deletion at its start and at each chunk, as a follower's does | The old version would return |
| It starts only after the sync of the record in which the last replica left the keys | Another worker's record can overtake that one, and a restart would then lack the rows |
| A copy is released for a new replica only after that replica's sync | A crash would leave neither |
| The copy has as many disaster recoveries in its epoch as the offer | It can hold commits that a recovery has dropped |
| A new copy with the same region and start key narrows the old one | Replacing it would release the keys of the children |
| A recovery from a copy drops the log-only replica beside it, and its record follows that log | The handoff would otherwise take that replica for the recovered one |

The first version decided whether a copy is usable only after the eviction of its replica was synced. By reading, that delayed a rebuild by two rounds. The
request to release a range now carries what the offer needs of a copy, so an unusable one is released in the same step as before. That delay was wrongly
blamed for a failure of `child_that_needs_a_returning_voter_does_not_wait_for_its_checkpoint`. A deletion that was added before the split had made the idle
parent wait for the flush of 5 s too, which is a [known gap](snapshot-waits-for-late-worker.md).

**Cost.** The pull writes chunks through the log, and ingests no table. It transfers only what was missed, and waits for no checkpoint. Neither effect was
measured. Five scripts reached a deleted range through a missed split or merge alone, and now miss a collected deletion too.

A model's independent test of that fix found no regression in 62 directed runs, four runs against a model, and one recorded run. Four directed runs went unchecked
through an error of its own. It showed the third case below in 3 of 5 runs. One more run with a missed merge, two splits and a second failure lost two regions,
and was not reproduced.

## Second fix: replace the rows one by one

The rows were still deleted first wherever no single lower bound described them:

| Case | Why |
| --- | --- |
| The store has missed a deletion that is collected | The source cannot name the deleted keys |
| The keys have been through a disaster recovery since | The rows may have diverged |
| After a missed merge, one half has been idle since before a collected deletion in the other | Its `complete_ts` is below the merged region's newest deletion |
| A part of the offered range has no copy | A pull has one lower bound |
| A log-only replica has missed a merge | An older offer could then be blocked by the copy |

One rule now covers them: **only a full disk gives up a copy before its replacement is durable.** Every discarded replica becomes a retained copy. If the first
fix does not apply, the store pulls all versions, as for an empty range. They arrive by key and then newest first, so each chunk also shows which versions the
source lacks since the previous one, and [those are removed](../../crates/torpor-engine/src/replacement.rs). Nothing is assumed about the local rows. No encoding
changes, and a source of 0.3.0 serves it like any creation.

| Rule | Why |
| --- | --- |
| The pull starts after a checkpoint, and after the tasks that began before it | A removal has no log item, so a restart would replay the removed put. A former replica's read may still run |
| A removal is durable before its chunk is written, and both need the pull's permit | A recovery can continue the copy at any moment, and its successors must get the rows that a restart finds |
| The removal precedes the write | The collection of a dropped deletion would take the chunk's older put with it |
| A version that a received one hides at the GC safe point is left to the collector | An overwritten key would otherwise be absent between the two steps |
| Retry records are compared too, where the copy precedes a recovery or is missing | A resend would learn of a dropped commit |
| The last chunk advances the seals, as a deletion does | An older copy of the engine has the removed rows |
| A prepared merge does not count as another holder of its source's copy | The target leaves no copy of those keys, so they were deleted 3 s after the source's removal |
| The copy of a discarded replica has the previous epoch | Only a later epoch takes over a copy |

The first version let an offer of the same epoch take over the copy. By reading, a store that then returned to 0.3.0 would have blocked that offer for ever.

| Option | Why not |
| --- | --- |
| Pull into a table file, and release the copy just before the ingestion | A crash between the deletion and the ingestion still leaves nothing, and a table can fail for lack of memory |
| Keep the whole snapshot in log pages, and import it after the deletion | It writes everything three times, needs a new log item, and a rollback must find and drop it |
| Hide each stale row with an invented deletion at the next timestamp | It needs no engine operation, but the same checkpoint, cannot undo a dropped commit, and the invented version would reach other replicas |
| `delete_range` for each run of stale keys | One range tombstone and one pass over the indexes for each run, and it takes the key's valid versions too |

**Cost.** Such a pull goes through the log and the write buffer, not a table file, and needs space for both copies until a compaction. It reads each local key once,
and flushes RocksDB's memtables for each chunk that removes something. It no longer waits for a deletion and its flush. None of this was measured. A worker that abandons
a pull during a removal waits for that flush.

A crash between the removal of a dropped commit and the write of its chunk can leave the copy without the version that this commit had overwritten, if that was collected
locally. The next pull brings it. Only a second recovery from that copy would lack it, and would otherwise have had the dropped commit.

## Third fix: bound the space and the memory

A model's independent test of the second fix found no wrong data in 80 random rounds with 513 replacing pulls. Catching up about 1,000 small regions took 12 and 27 s,
against 4 and 5 s before that fix, on a loaded machine. It found two regressions:

| Case | Cause | Before | After |
| --- | --- | --- | --- |
| 668 MB on a disk of 1,000 MB, and one missed deletion in each region | All 24 pulls rewrote every row, and the full disk then gave up all copies | 1,097 MB, `disk_full` for 2 to 4 s, 24 copies released | 684 MB, no refusal, none released (one run) |
| A missed deletion of 1,000,000 rows, with `--memory 256MB` | The source's only chunk covered the whole region, so one step loaded every key | 391 and 425 MB | 135 and 148 MB. It caught up in 51 and 20 s, against 15 s, at uneven loads |

**A pull skips a put that is the newest local version of its key, with the same value and expiry.** The fence has made it durable. The transfer check counts it,
and reads back its sample as before. Three kinds of version are still written, each for a reason found by reading:

| Version | Why |
| --- | --- |
| A deletion | The replay of a chunk needs it to hide the older versions |
| One above the GC safe point | A crash can have left it without its change. A store that has missed a collected deletion has few of these |
| One in a range from before a recovery, or without a copy | A compaction that began before the removal of a dropped commit can still drop what that commit hid |

**Stale versions are removed in batches** of whole rows, with 1 MiB of keys. Each takes the permit and one flush. An abandoned pull can now stop between a removal and
its chunk, with the same result as the crash above.

**A full disk gave up its copies in batches,** until the fourth fix: one region for each worker, and twice as many every 3 s while it
stays full. A voter that its majority needs does not wait. By that rule, a disk that needs the space of 1,000 copies for each worker stays full for about 30 s longer.
One copy at a time would take a checkpoint for each. Admitting pulls by their size was not tried, since the size says little about what a pull now writes.

Three random runs of the tester's script then had 112 replacing pulls and no violation. A fourth lost a paused store to a SIGHUP, probably from its shell's end.
That script showed `disk_full` for 90 s in two runs. Its power loss had brought back the file with which it fills a disk, whose deletion it had not synced.

A model's independent test measured that gradual release with 1,500 regions: puts failed for 24, 34 and 48 s, against under 2 s before, and with 20,000 regions for 35 and 70 s, against 9 s.
The first batches could take regions whose rows were live, whose pulls filled the disk again, and one interval without a refusal reset the batch size.

## Fourth fix: prune the copy on a full disk

A full disk still deleted the old rows first, since [no deletion would reach rows that it kept](full-store-keeps-rows-of-missed-split.md). Now **no offer releases a copy.**
A full store that does not create a voter runs a [*pruning pull*](../../crates/torpor-store/src/lifecycle/snapshot/pruning.rs) instead, which adds no row and creates no replica. No encoding changes.

| Rule | Why |
| --- | --- |
| It removes only versions at or below the GC safe point, of keys that the source lacks at that point | That is what the source's collector has removed. It uncovers no older version, also in a copy from before a recovery |
| It writes a key's newest version only if that deletes or shrinks the local value | An uncollected deletion or an overwrite frees space too. Removing the old value alone would leave a state that the key never had |
| The copy keeps its `complete_ts` | Each key has its old state or a later one, as after an interrupted pull, so the gap of a recovery is true |
| The store answers `CreationDeferred` only to an offer that it has pruned for, and the leader offers again after each new entry | Later deletes must reach the copy, and an idle region must stay silent |
| A pull that has missed no collected deletion gets only the later versions | Steady deletes would otherwise transfer whole regions without end |
| A refused write is skipped, and the pull is repeated after 10 s | A later chunk can free space by a removal alone, and so can this one once its deletion is collected |
| A voter that its majority needs replaces its rows as on any other disk. If a chunk is refused for 10 s, it prunes its range and starts again | The deleted rows beyond its cursor can hold the space |
| The removals share the next flush. A fence includes that, and a recovery from a copy waits for it | The survivor's restart would bring back rows that its new replicas lack |

| Returning store | Gradual release | One flush for each removal | Shared flush |
| --- | --- | --- | --- |
| 1,500 regions, 300 MB for a capacity of 250 MB, 30% deleted | 34 and 48 s | 5 s | |
| 20,000 regions, 150 MB for 100 MB, all deleted | 35 and 70 s | 107 s | 9 s |

Those are the times until the last `disk_full`, from one run each on a loaded machine. The first column is the tester's.

| Option | Why not |
| --- | --- |
| Replace the rows on a full disk too, and release a copy only if a chunk is refused | It loses the copy exactly where the disk is fullest, and fills the rest with the missed rows |
| Only remove | A deletion frees nothing until it is collected, so the leader would have to offer again as the GC safe point rises. A value that has shrunk would never be freed |
| Keep the batch size of the release for a minute | Nothing is released now |

**Cost.** A full store reads all rows of each region that has missed a collected deletion, and again once it has space. So does the first delete in a region that has been idle for longer
than the retention. While a region takes steady deletes, its leader counts the missing voter as lagging, which postpones a split or a move. A voter that its majority needs no longer gets
the space of other regions' live rows, so it can stay log-only until the disk has space. A recovery's worker can wait for one flush.

**A leader of 0.3.0 gets no deferral,** since it would never offer again. On processes, the first version then kept 15 MB of deleted rows and refused puts, until the full store restarted.
The handshake tells a store its peer's version. Such a region stays awake until its leader is upgraded or the disk has space. Waiting for `upgrade finalize` instead would keep it awake for longer.

**A catch-up after a recovery skips equal rows too.** The third fix wrote them all, because a compaction can drop a version that a removed commit hid. That was put down to a compaction that is already
running, but any later one without the tombstone does the same. The removal now writes the put that it uncovers again, with the next flush number, which no removed version hides.
The local retry records are compared with the source's page by page, since both exports have the same order. If a source used another order, a valid record would be removed before it arrives, but not lost.

## What remains

A replacement takes one flush for each region with a stale row, so 20,000 such regions were created at about 150 a second. One row's stale versions form one batch, however many they are.
A store without the space for a compaction [never frees its shrunken rows](full-store-never-frees-shrunken-rows.md).
By reading, a commit that a recovery has dropped stays on a full disk if it was above the GC safe point at the first pruning pull. Later ones get only the later versions, until the store restarts or has space.

## Tests

| Test | Without the fix |
| --- | --- |
| `operations/catch_up_deletes_last_copy` and `retained_copies.rs`, for the first fix | The region needs a restore |
| `operations/catch_up_after_collected_deletion` | The same |
| `replaced_copies.rs`: the loss of two stores after each chunk, a crash after each step, a dropped commit | The same. Without the removal or the checkpoint, a deleted key returns |
| `replaced_range_matches_its_source_and_keeps_the_unchanged_rows_meanwhile`, on RocksDB | |
| The two tests in `replacement.rs`, for the third fix | No version is skipped, and the removal is not split |
| `operations/full_store_keeps_last_copy` and `pruned_copies.rs`, for the fourth fix | The region needs a restore |
| `only_an_equal_put_at_the_point_is_skipped`, `stale_retry_records_are_removed_in_bounded_batches_as_the_chunks_pass_them` and `uncovered_put_counts_as_flushed_after_the_removed_version` | A diverged row is written again, and all records are removed at once |

A run on processes against a model, with a retention of 2 s and outages of up to 16 s, had 91 replacements and no violation.
Five scripts expected the deletion. Two then filled the disk to reach it. Since the fourth fix, one reaches it by a move, and the others wait for the replacement.

## A lead that is no bug

RocksDB exports retry records before versions, so a recovered copy can have the record of a commit without its rows. By reading, that commit is above the copy's
`complete_ts`, and so within the reported gap, and a resend gets its true first outcome. The other order would let a resend apply a commit twice.

## The test of the bounds

A model's independent test ran 32 random rounds with 222 replacing pulls, and 14 kills at the engine's syncs during batched removals. It found no wrong data. By its reading, no test covered a put
that differs only in its expiry, or the majority's exemption from the gradual release, and the RocksDB model test did not assert that a put was skipped. The first and the last
now have their assertions, and the gradual release is gone.

## The review of the fourth fix

A model that had not written the fix read it for lost, resurrected and diverging rows, and found none. It had missed [a key that is overwritten at the cursor](pull-skips-key-overwritten-at-cursor.md),
which a tester saw. Some adapted scripts had become weaker:

| What was lost | Now |
| --- | --- |
| The refusal of a log-only survivor without data | `empty_voters.rs`, where a recovery adds a voter without rows |
| A child becomes log-only before its range is deleted, and survives a power loss then | The same file. That code was not dead: an interrupted pull of such a voter leaves rows to delete |
| `keys_change_their_holder_despite_a_crash_after_any_step` allowed 30 s for each step, instead of 3 s | 3 s, except for the directory's release (6 s) and the deletion (13 s) |
| Its import no longer waited for the deletion | It does, wherever the crash follows the deletion |
| Its only deleted key was pruned before the range was deleted | It deletes another key afterwards, and fails if the engine leaves the rows |

Each of those rules was removed to see its test fail. So were the rules of the fourth fix's three mutations, the check for a leader of 0.3.0, and the rewrite of an uncovered put. The two tests
of a catch-up after a recovery fail on the previous `replacement.rs`.

A second review found the scripts of `empty_voters.rs` and `outdated_holders.rs` still weaker than their predecessors:

| What was lost | Now |
| --- | --- |
| The checkers, and both followers in each role | They run. The script tells the checkers which stores its recovery has removed |
| The feed's lag during a flush of 3.1 s, also if the leader fails | A test of its own. Every script runs with a failed leader and with a failed follower |
| A leftover row after a power loss, which the tombstone in the new log would hide | One row's deletion is collected, and another row is overwritten |
| In `outdated_holders.rs`, a leftover row after a crash at or after the deletion, since the pull carried the tombstone | `keys_return_without_a_collected_row_despite_a_crash_after_any_step` collects that deletion first |
| There, a release and a deletion on a full disk | The same test keeps the disk full until one or the other |
| There, an import right after a crash at the retention or the release | The same test for the release, and `retained_keys_are_imported_at_once_after_a_crash` |
| The mutations that release a retained copy before its pull | `offer_releases_retained_copy` and `offer_releases_replaceable_copy` |

The script with a flush of 9 s and no restart skips the checker of silence, which fails 4.6 s into that flush, as in [the open bug](snapshot-waits-for-late-worker.md) of a replacement.

Random seeds reach a pruning pull 3 times in 500. So a temporary build also isolated or crashed one store after another for 2 to 16 s, and kept its disk full for 2 to 16 s longer.
Seeds 0 to 1799 then had 9,323 pruning pulls, and no violation of safety. Three failed for liveness, each with the same violation at the same microsecond on the store code from before the fix:

| Seeds | Cause, read from the trace |
| --- | --- |
| 53, 792 | A zone and a store of another zone were unreachable, and the two members issued no timestamps. The store that ran beside the latter was or had just been draining. We infer that it was [no witness](draining-store-is-no-witness.md) |
| 858 | A removed replica answered a read's query that its link had delayed by 2.2 s, after the read's budget |

The author's own such build had four liveness failures in 600 seeds. Its schedule was not kept, so those were not replayed.
