# Requests without puts filled a full disk, and stopped every store

**Found by** a model's independent test of the limits.

**Symptom.** About 160 failed conditional deletes took the last 197 MiB, and all three stores exited, also after a
restart. Deletions of long absent keys, and a separately mounted `engine/`, stopped a store too.

**Cause.** The guard refused only puts. A failed condition stores its value, up to 1 MiB, and a deletion stores its key.
Only the data directory's file system was measured.

**Fix.** Everything that stores a row or a record passes one check of the voters' disks. A *full* disk refuses puts, and
records with a value above 4 KiB. An *exhausted* one, with only the next checkpoint's space and a reserve left, refuses
all. The file systems of the directory, the log and the engine are measured. Storing a reference to the value instead
was rejected: the history can be collected before the retry record is.

**Cost.** On an exhausted disk, deletes fail until space returns. On a full one, a condition that fails on a large value
gives `disk_full`. Another program that takes the rest of the space still stopped the store, until
[writes waited for space](deletes-on-full-disk-stop-stores.md).

**Why both stay.** A failed condition must return the value, a resend must get the same answer for 10 minutes, and deletes must continue. The value's version
may be deleted and collected within that time, since a short retention is how a full disk is freed. So each such answer needs its own copy, any number of them can arrive, and the
reserve is finite: one of the three has to give way. A budget would only move the refusal, and a store cannot enforce one for the regions that it follows. Likewise a deletion takes space
until its retention has passed, so a finite reserve admits only a finite number within that time. Both refusals write nothing, and end when space returns.

**Tests.** `failed_condition_stores_no_large_value_on_a_full_disk`, and `tests/processes/limits/full_disk_deletions.py`.
