# A hung engine volume blocked writes, while the store was healthy

A model's independent test of the storage layer froze one store's `engine/` volume. For 40 s, 0 of 11 puts to its region succeeded, and
0 of 11 large puts to a region without a replica there.

Only log syncs and rounds counted toward health. With a full write buffer the store refused writes, so no worker ever blocked, and its
congestion closed bulk writes at its neighbors.

| Option | Verdict |
| --- | --- |
| A time limit on a flush, or on a full buffer | Under a bulk load all three stores would count as stalled together |
| Sync a probe file, with the log's timeout | Chosen if `engine/` has its own file system. It needs no write to find the stall |
| A flush that holds up writes changes no file and applies no batch for 5 s | Chosen always. It also finds a stall of some files only |

With those alone the store lost its leaderships, and still 0 of 18 puts succeeded. The former leader queued each write behind its closed
admission, so the router never learned of the new one. A closed store now answers at once for a region that it does not lead. Then 37 of 37 succeeded.

The cost is four small syncs a second on a separate volume. The tests are `storage/hung_engine_disk_blocks_writes.py` and
`recovery/hung_table_sync_blocks_writes.py`.
