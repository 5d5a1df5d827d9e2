# A killed or suspended import overwrote later writes

**Found by.** A model's search for unconditional writes, after [the late deletion](late-delete-prefix.md).

**How it showed.** An import was stopped with SIGSTOP, the application wrote or deleted one of its keys, and the import
then continued and undid that. A batch that waited at a store did the same after its import had ended.

**Cause.** Batches had no condition. `--if-absent` tested only absence, which holds again after a delete.

**Fix.** Each batch has a read set at a timestamp that the running process has just fetched. A late batch therefore
conflicts, and only a live process repeats it: in halves, and a single key under a reservation. A process also notices
that it was suspended for 0.5 s. For 10 minutes it then fails with `conflict` at a key that got another value during the
pause, or has been deleted since.

**Other options.** One timestamp for the whole import is simpler. Skipping the newer keys would then report success for
rows that were never written, for example in `(torpor delete --prefix p --yes; cat rows) | torpor import -`. Failing at
them would make overlapping imports, and imports beside an application, fail without any fault.

**Cost.** One timestamp and one range validation for each batch. In three alternating runs on four shared cores, 600,000
rows of 253 bytes took 4.5 to 5.1 s instead of 4.5 to 4.9 s, and over existing rows 5.2 to 6.1 s instead of 5.0 to 5.8
s. With `--if-absent`, which now also [buffers its input](if-absent-keeps-first-value.md), they took 11.4 to 12.0 s
instead of 8.7 to 9.8 s.

**Not changed.** A single `Put`, `Delete` or `Commit` that ends with `outcome_unknown` can still take effect later. That
is the meaning of the error, and resending its identity settles it.

**Test.** `delayed_batch_overwrites_a_later_write_only_if_its_import_still_runs` and
`suspended_import_fails_only_at_a_key_that_changed_meanwhile`.

**The whole run.** The check ended 10 minutes after a pause, and a second write after the pause hid the first. Pauses are now kept, and a key
whose version follows a pause is also read at that pause's end.

Deleting the time limit alone would fail every import that runs for an hour after a pause of 0.5 s, since an absent key conflicts once the pause's
history is collected. Reading the pause's deletions from the feed needs memory that follows the cluster's write rate, and a subscription to every region.
So the import holds the history from its first pause, as an export does from its start. Without the `admin` role it cannot, and
[fails](import-suspended-beyond-retention.md) after the retention. Every batch after a pause reads its keys first: in three alternating runs on three
shared cores, 150,000 rows of 251 bytes took 2.6 to 3.3 s instead of 1.6 to 1.9 s.
The test is `suspended_import_holds_its_history_and_finds_an_overwritten_change`.
