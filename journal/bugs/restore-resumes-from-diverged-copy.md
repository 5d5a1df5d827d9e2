# A restore that resumed from another copy skipped rows

**Found by.** A model's independent test of the bulk commands.

**How it showed.** An interrupted backup was copied, and both directories were completed. A restore failed in the first and
resumed from the second. It exited with 0, and rows were missing.

**Cause.** The progress is a chunk count. Both copies have the same ID and timestamp, but their chunks follow the region
boundaries of different times.

**Fix.** The marker has a hash of all chunks' checksums. With another hash, the restore starts over, which is always safe.

**Cost.** A restore that an earlier release began has no hash, and starts over too.

**Test.** `tests/processes/bulk/restore_resumes_from_diverged_copy.py`.
