# Small rows on a small, full disk stop stores (open)

A model's independent test of the full-disk guard filled disks of 120 MB with small rows, set a retention of 2 s, and deleted the rows.
All three stores exited with ENOSPC in 3 of 3 runs, and again after a restart. At 500 and 1,000 MB, one store exited in 1 of 6 runs.
Once, puts alone stopped two stores. 0.1.0 fails too.

The cause, from reading and not confirmed: deletes may use half of the reserve, and no compaction checks the free space once a third of
the versions are garbage. An aborted compaction leaves its output, and a start writes `topology` before RocksDB can delete that.

No fix has been tried. It needs a space budget for compactions, which are also what frees the disk.

`limits/deletes_on_full_disk_stop_stores.py` is expected to fail. In its first run, a store exited before any delete had committed.
