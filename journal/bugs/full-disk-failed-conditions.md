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

**Tests.** `failed_condition_stores_no_large_value_on_a_full_disk`, and `tests/processes/limits/full_disk_deletions.py`.
