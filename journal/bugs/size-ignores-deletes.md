# A region kept its size after its large rows were deleted

A model's independent test of the operator's tools deleted 1,200 rows of 100 kB, and the store still reported 120 MB.

A deletion counted as 16 KiB toward the next measurement, which needs a quarter of the region's size. Rows above 64 KiB never reached that.

| Option | Verdict |
| --- | --- |
| Assume the largest row | Five deletions would scan a region of 20 MB |
| Keep the row size in the region's state | Changes the stored format, and fails for mixed sizes |
| Read the old value when the entry is applied | Applying must not read the engine |
| A leader that goes idle looks up what its deletions removed | Chosen. It costs one read for each deleted key, in a task, and a log entry only for rows above 16 KiB |

The size now falls to 0. It stays an estimate: an overwritten value counts until the next measurement, and a deletion whose leader
is replaced before the region goes idle counts as 16 KiB. A lookup for every put would double the reads of sparse blind writes.

The tests are `large_deleted_rows_are_subtracted_or_else_the_region_is_scanned` and `operations/size_ignores_deletes.py`.

The exception for a replaced leader later failed that test in CI: see [size-after-leader-change.md](size-after-leader-change.md).
