# The format of backups

This is format version 2. Torpor also restores and extends version 1, and refuses any other. Numbers are little-endian.

| File | Contents |
| --- | --- |
| `manifest.json` | `format_version`, the cluster ID, its own SHA-256, and the *layers*: one snapshot, then each increment or log. A layer lists its timestamp, whether it is complete, the feeds and settings, and the size and SHA-256 of each chunk |
| `chunk-….zst` | Zstd frames of rows in key order, each within the limits of a [table](../tables-in-the-log.md), or one frame of transactions in commit order |
| `log-START/SHARD/FROM` | The SHA-256 of the rest, one line of JSON with the segment's end and its number in the shard, and one frame of the transactions above FROM. A log has one shard for every eight stores |
| `log-START/SHARD/head` | An empty segment that marks the shard's end and counts its segments |

A row has the key's and the value's length (32 bits; `0xffffffff` for a delete), a 64-bit deadline if the highest bit of
the key's length is set, the key and the value. A transaction has its commit
timestamp (64 bits), its partition hash, its origin's length and its row count (32 bits), its origin and its rows. Only the manifest
and the heads ever change, so `rsync` copies little else than the new files.
