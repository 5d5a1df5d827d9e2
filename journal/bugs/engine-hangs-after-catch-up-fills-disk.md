# The engine hung after a catch-up had filled its disk

**Found by** a model's independent test of the core.

**Symptom.** A store with a disk of 130 MB returned after the others had taken 150 MB. In about one trial in four, a flush got
ENOSPC and never ended, also after the disk had grown. Puts and deletes got `disk_full` in all regions of that store.

**Causes.**

1. *A deadlock in RocksDB 11.8.* An import lets the write buffer grow to several memtables, so its flush meets a write stall. The stalled
   write waits in `DelayWrite` as the head of the write queue, and goes on waiting while an error recovery is in progress. After
   ENOSPC, the recovery must pass that queue (`AtomicFlushMemTables`) to start the flush that would end the stall.
2. *An update that waits inside RocksDB returned no error,* so the store never reached `OutOfSpace`, the only state that deletes pass.
   That held without the deadlock too: with 19 files in level 0, a flush waits for a compaction that fails every second.
3. *Imports counted space that no flush could get.* A store withholds its reserve for the first 3 s of a full disk, but imports counted it at
   once. They also ignored the chunk's own size, its copy in the log, and parallel chunks.

**Fix.**

1. Every write sets `no_slowdown`, and is repeated outside RocksDB during a stall.
2. An update counts as waiting for space once a background job has failed since its start.
3. `ImportBudget` reserves two copies of each chunk, and gets the reserve only once the store would release it. After a refusal,
   a pull returns to its smallest chunks, since it would otherwise repeat one of 4 MiB that never fits.

The same review found that ENOSPC in the MANIFEST stopped the process while the collector removed expired files. That call is
now repeated too (`removal_of_files_is_repeated_after_enospc_in_the_manifest`).

With the tester's sequence, RocksDB got ENOSPC in 5 of 8 trials before, and in none of 10 afterwards.

**Cost.** Where RocksDB would slow writes down (20 files in level 0, or 64 GB of pending compactions), a flush now waits until that
has ended. With 19 files in level 0, its last step already did.

**Wrong guesses.** The logs showed a failed compaction beside each failed flush, and the stripped stacks suggested a wait in `Flush`. Neither is
needed: the test hangs without a compaction. RocksDB's pull requests 11872 and 15132 describe other hangs of the same recovery.

**A suspicion that a test did not confirm.** By a reading of RocksDB's source, ENOSPC from the sync of the *directory* would block the recovery until a
restart. `limits/engine_directory_sync_without_space.py` injects that error into a flush for 6 s. The store resumes by itself, and passes `verify` after a kill.

**Tests.** `torpor-rocksdb/tests/full_disk.rs` empties RocksDB's thread pools until the stall exists, links the next table files to
`/dev/full`, and then lets the jobs run. Without the fix, one flush hangs, and the other is never reported as waiting. The
admission has a test there and one in `import_budget.rs`. The old code admitted eight chunks of 1 MiB into 6.25 MiB.
