# The engine never opened again after a failed sync in an ingestion

**Found by** a model's independent test of the storage layer, which injected errors with `LD_PRELOAD`.

**Symptom.** After one EIO from the MANIFEST's sync, the store stopped, and every start failed with `Corruption: ... .sst: No such file`.
ENOSPC did the same if the store was killed before RocksDB had resumed.

**Cause.** After a failed ingestion RocksDB 11.8 deletes the table, although the MANIFEST's record may be on the disk.

| Option | Verdict |
| --- | --- |
| Cut the record off at the next start | It needs a parser of the records, and a durable note that the ingestion was never confirmed. Otherwise a lost file would lose rows in silence |
| Restore the file that the start's error names | Wrong guess: a start opens only 16 tables, so with more it succeeds, and a later read stops the process |
| Keep a second link, and look for a missing table in a read-only open | Chosen |

**Fix.** The link exists only during an ingestion. After ENOSPC the call keeps it, and returns only when RocksDB has resumed with a new MANIFEST.
Returning earlier would let the pull continue, and a crash could then bring the refused table back over later data. A start that finds
the link renames it to the missing table, which gives the state of a crash just after the ingestion.

The same change fixes three wrong assumptions from a model's review of the libraries:

- Without hard links, RocksDB does not fall back to a copy, and each ingestion stopped the store. The table is now copied.
- Unfinished tables were removed after the open, which can wait for their space. They are now removed before it.
- The search for a damaged table copied each intact ingested one to the temporary directory. It is now refused before the copy. This has no test.

**Cost.** One `link` for each ingestion.

**Tests.** `torpor-rocksdb/tests/io_errors` fails each call that changes the directory in an ingestion, a flush and a compaction: with ENOSPC
and EIO, once and until a kill. That is 64 calls and 256 runs, and 88 more with 64 tables or without links.
