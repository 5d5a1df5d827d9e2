# Damage to idle data was found only by a read

The docs stated this as a limit. With 95% of the regions idle for hours, all three replicas of one could decay before any store noticed.

Each store now reads its whole engine 10 minutes after its start, and a day after each pass, at up to 4 MiB/s and past the block cache.
RocksDB's periodic compaction would verify the files too, but rewrites them. `torpor verify` reads only the newest versions, and only when asked.
The test is `verification_finds_a_flipped_bit_in_rows_that_nothing_reads`.
