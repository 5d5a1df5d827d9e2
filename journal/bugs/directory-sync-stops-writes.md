# One ENOSPC from a sync of the directory stopped a store's writes

**Found by** a model's independent test of the storage layer. [An earlier entry](engine-hangs-after-catch-up-fills-disk.md) had suspected it.
Its test failed every sync, and so never reached the second one of a flush.

**Symptom.** The store's regions refused writes with `disk_full` until its restart, although the disk had space.

**Cause.** `AtomicFlushMemTablesToOutputFiles` of RocksDB 11.8 rolls its memtables back after every error except that one. They stay
marked as being flushed, and the recovery waits for them for ever.

| Option | Verdict |
| --- | --- |
| Stop the process | A node without space must wait for it, and a local cluster has no supervisor |
| Reopen RocksDB, or execute the binary again | The blocked flush prevents the close. The deadlock also looks like a disk that is still full |
| Flush without `atomic_flush` | Recovery relies on it |
| A C++ `FileSystemWrapper` | The C interface cannot take one, so it would rely on the layout of a private struct |
| Define `fsync` in the binary | Chosen |

**Fix.** `directory_sync.rs` calls the C library's `fsync`. It repeats the call only after ENOSPC, for a directory, on RocksDB's flush threads.
The engine counts as waiting for space meanwhile, so the store releases its reserve. Remove the module once RocksDB rolls back after that error.

**Test.** `engine_survives_an_error_at_each_call_of_a_flush`. The error was injected, and never seen on a real file system.
