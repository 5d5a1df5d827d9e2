# The fence of a prefix restore ended ordinary restores

**Found by** a model's independent test of [that fence](suspended-restore-writes-into-another.md), before any release had it.

**Symptom.** A restore into an empty prefix of over 20,000 regions always failed with `too_large`. A restore also ended, and could not resume, if an application
had updated or deleted each row that it had written so far.

**Cause.** The first transaction read the whole prefix. After a failed condition, the run required some row with its original version, and took the lack of one
for an operator's deletion.

**Fix.** A run that knows no row reads the history of the prefix, and fails only if another restore has written there. It then commits one transaction without a
condition, and checks the history up to that commit too. The other transactions require the new row. The runs of one restore share four bytes of their transaction IDs,
so the late batches of an interrupted run do not end its successor. The first transaction still reads the prefix, but only within its own region.

The first version of this fix checked the history only from the end of the verification on. A further independent test ran another restore during the verification, and the
first one then added its first window of 336 rows. So a run that has found the prefix empty checks that again after the verification.

**Options.**

- A reserved key that each restore writes would be outside a certificate's prefixes, would appear in feeds, and would make every transaction cross regions.
- A hold is no version that a transaction can require, and needs the `admin` role.
- Any remaining row would do after an update, but none remains after a consumer of a queue.
- Waiting for the second check before the other transactions start would let a consumer delete the new row first, each time.

**What remained.** A transaction without a condition could be delayed between the first check and its commit. [A deadline](delayed-prefix-restore-writes-into-another.md)
has replaced the two checks. As in 0.3.0, emptying the prefix does not by itself end a run.

**Tests.** `bulk/prefix_restore_fails_in_wide_prefix`, `bulk/prefix_restore_ends_when_rows_are_changed` and `bulk/prefix_restore_misses_restore_during_verification`.
