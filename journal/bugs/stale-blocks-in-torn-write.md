# Stale blocks in a torn write looked like corruption

The log's own documentation noted that ext4 with `data=writeback` can show a new block's former content after a power loss. The node
then refused to start. It lost nothing and served nothing wrong, but had to be replaced.

An experiment appended 64 KiB to a file on a loop device filled with a pattern, and shut the file system down after a journal commit:

| Mount options | Stale bytes | With `fallocate` first |
| --- | --- | --- |
| `data=writeback` | 0 | 0 |
| `data=writeback,nodelalloc,dioread_lock` | 65,536 | 65,536 |

No reader can fix this: a valid header before stale sectors is, byte for byte, a synced batch with damaged sectors whose marker was lost.
So the writer must never leave that state.

| Option | Verdict |
| --- | --- |
| `fallocate` | It does not help, as above |
| Take an invalid last batch, or one with whole foreign sectors, for torn | It drops synced records in silence |
| Sync zeros ahead of each batch | It doubles the log's writes |
| Write the header of a batch that extends the file only after its body is synced | Chosen, on such a mount only |

A torn batch then has no valid header, which recovery already cuts off. The format and the reader are unchanged. On such a mount, every batch above
32 KiB and about one in 64 smaller ones costs a second sync. The mount is recognized at the start, from `/proc/fs/ext4`.

RocksDB appends to its MANIFEST too, and its writer cannot be changed. On such a mount, the engine cuts off an invalid record that no valid one
follows. That is safe there, because the marker's flush number exposes a lost flush: `stale_tail_is_cut_off_and_a_damaged_flush_is_refused`.

The log's tests are `crashes_that_expose_stale_blocks_keep_all_synced_records`, `torn_batch_with_stale_blocks_is_cut_off` and
`foreign_sector_in_a_synced_batch_without_its_marker_is_reported`.
