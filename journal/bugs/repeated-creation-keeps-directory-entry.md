# A repeated creation of a log segment did not write its directory entry again

**Found by** a model's reading of the retries after ENOSPC. No loss was reproduced.

**Cause.** The kernel may drop the pages of a failed sync, so a retry must write again what it syncs. After a failed sync of `log/`, `FileDisk::create_file`
only truncated the existing file. The second sync could then succeed without the entry, and a power loss would leave the manifest with a missing segment.
The tests' `MemoryDisk` always creates a new entry, so they could not show it.

**Fix.** `create_file` removes the file first. It is called only for the manifest's temporary file, and for a segment that no manifest lists yet.

**Test.** `repeated_creation_of_a_real_file_writes_a_new_directory_entry`. It checks the new entry, and cuts no power.
