# A prefix restore omitted rows after its prefix had been emptied

**Found by** a model's second test of the restore fixes. It was a regression of [that fix](prefix-restore-repeats-deleted-row.md).

**Symptom.** The operator killed a prefix restore, deleted the prefix, restored an urgent part of it, and ran the first command again. That
succeeded and printed 60,000 rows, but the prefix lacked all that the killed run had written.

**Cause.** A run started again only if the prefix was empty at that moment. Otherwise it resumed, took the operator's deletions for the
application's, and counted the rows that it left out as restored.

**Fix.** A resumed run reads the feed of its prefix, and is refused if the prefix has lost its last row at any time. It follows one existing key, and
scans only when that is deleted, so its memory is constant. Rows that it leaves out after a partial deletion are in `deleted_rows` and in a warning, and
not in `rows`.

A further test ran the same restore and emptied the prefix while a first run was still verifying. That run dated the empty prefix before its verification, and
so left out all 100 rows. It now takes the timestamp of its second check (`bulk/prefix_restore_omits_rows_after_verification`).

**Options.** Starting again at the last empty moment would complete the operator's restore. But an application that consumes the rows as fast as they
arrive leaves the same history, and would get its rows twice. Refusing at any deleted row would leave that application no way to complete a restore.
Counting the rows from old values would read every deleted value.

**Cost.** A resumed run reads the prefix's changes twice. It is also refused if an application had consumed every row at some moment of the first run.

**Test.** `prefix_restore_does_not_resume_once_its_prefix_has_been_emptied`, and the counts in
`resumed_prefix_restore_repeats_no_deleted_row_unless_the_prefix_is_empty`.
