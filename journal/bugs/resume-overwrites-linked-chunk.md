# A backup overwrote a chunk of a hard-linked copy

**Found by** a model's independent test of the backup tools.

**Symptom.** A killed increment left an unlisted chunk, and the directory was copied with `cp -al`. After a successful backup into each, the copy was damaged.

**Cause.** Both runs reused that chunk's name, and truncated the shared inode. A leftover `manifest.json.tmp` was shared in the same way.

**Fix.** `write_synced` first removes the name.

**Cost.** One system call for each file.

**Test.** `hard_link_of_a_rewritten_file_keeps_its_contents`. The tester's script fails without the fix, and passes with it.
