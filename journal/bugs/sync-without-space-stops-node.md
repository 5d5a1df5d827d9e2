# A sync without space stopped the node

**Found by** a model from reading, when writes without space were made to wait. It was reproduced with `log/` on ext4 on a loop device whose
sparse file lay on a full tmpfs, as on a thin-provisioned volume. The store exited with `No space left on device`.

**Cause.** Every failed sync of the log was fatal, because repeating it is unsafe. On that volume, 30 MB were written, their sync failed,
and space was freed. A copy of the device was then read, as after a power loss:

| Next step | Result |
| --- | --- |
| Sync again | It succeeds, and the 30 MB read as zeros |
| Write them again in place, and sync | Intact |
| The same after a truncation, or after dropping the cached pages | Intact |

**Fix.** The log keeps a batch in memory until its sync. After ENOSPC or EDQUOT it writes the batch and its prewritten zeros again, until a sync
succeeds. That is what a restart did, except that it read the bytes back from the cache. The manifest and a start's tail are repeated
likewise. So are a new segment's creation and the directory's sync at a start, which a model's independent test of this fix found missing.
The latter is only repeated, as a restart would repeat it. Any other error is still fatal. Truncating first was not chosen: the start would
then remove an acknowledged batch for a moment.

The store now stays up as `disk stalled`, resumes, and passes `verify` from a copy of its device. With `engine/` on that volume it waited already:
RocksDB writes a new file after such an error. The fix copies nothing, since the batch's buffer is only cleared later.

**Test.** `two_syncs_without_space_at_any_step_lose_no_record`.

## A quota that `engine/` exceeds

RocksDB 11.8 treats only ENOSPC as a lack of space (`IOError` in `env/io_posix.cc`). EDQUOT in a flush or a compaction is a fatal background
error, after which that instance takes no write. The store exited, and lost nothing, since its log holds every unflushed write.

| Option | Why not |
| --- | --- |
| Resume, or clear the error in an event listener | The Rust binding has no listener, and the C interface no `Resume` |
| `paranoid_checks=false` | It ignores corruption too |
| Reopen the database | Every worker and every read borrows it, so that is a restart |
| Stay up without flushes | The store would never resume, while a supervisor restarts one that exits |
| Patch RocksDB | Each build would need that source |

**Fix.** The program defines `open`, `write`, `sync_file_range`, `fdatasync`, `close` and `rename`, as it already defined `fsync`. Each calls the C library's, and
turns EDQUOT into ENOSPC once the process has opened an engine. So the store's messages name a lack of space for a quota too, and each of those calls costs one more
indirect call. The tests inject the error; none has used a file system's own quota.

**Tests.** `engine_survives_an_exceeded_quota_at_each_call_of_a_flush`, and `limits/engine_quota_stops_store.py`.
