# Stale blocks in a torn write look like corruption (open)

The log's own documentation noted that ext4 with `data=writeback` can show a new block's former content after a power loss. The node
then refuses to start. It loses nothing and serves nothing wrong, but must be replaced.

An experiment appended 64 KiB to a file on a loop device filled with a pattern, and shut the file system down after a journal commit:

| Mount options | Stale bytes | With `fallocate` first |
| --- | --- | --- |
| `data=writeback` | 0 | 0 |
| `data=writeback,nodelalloc,dioread_lock` | 65,536 | 65,536 |

So it took two further options here, and `fallocate`, the expected fix, does not help. Syncing zeros before each batch would double the
log's writes on every file system. Taking any invalid last batch for a torn one would drop a synced batch with a flipped bit, whenever a
power loss has discarded its marker. `torn_batch_with_stale_blocks_is_cut_off` expects its failure.
