# The scrub missed a damaged filter

**Found by** a model's test of damaged files. No wrong answer has resulted.

**Cause.** The scrub scans, which reads neither a table's filter nor its properties. A get treats a filter partition with a wrong checksum as a match, and reports nothing.
Opening the table fails, so all replicas of an idle region could have decayed until their next start.

**Fix.** The scrub opens each table as it reaches that table's first key, through an ingestion that an empty database refuses. That reads and verifies the filter's
partitions, the index and the properties.

| Option | Why not |
| --- | --- |
| `VerifyChecksum` | The Rust binding lacks it, and it reads the whole database in one call, without a pace or a position |
| A checksum of each whole file | Existing files have none |
| Gets with RocksDB's counter of checksum mismatches | Statistics cost every request |

**Open.** RocksDB ignores damage to a filter's top-level index, about 40 bytes in a small table, and opens that table without a filter. That slows its gets until the next
compaction. The empty database lies in the system's temporary directory. If that is not writable, the scrub only scans.

**Tests.** `verification_finds_a_flipped_bit_in_a_filter_or_the_properties`, and `pass_accepts_an_ingested_table`. The first once tolerated any one miss. It now
finds the top-level index through the metaindex and exempts only that block, for which `verification_finds_a_flipped_bit_in_the_top_level_index_of_a_filter` is expected to fail.
