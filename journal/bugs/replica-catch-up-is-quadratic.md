# A replica's catch-up took the square of its missed versions

**Found by** a model's independent test of the connectors.

**How it showed.** A replica that had missed 0.5, 2 and 4 million versions of 20 keys cost its source 1, 10 and 33 CPU seconds. Distinct keys cost about as much.

**Cause.** An incremental export selects 4,096 keys in each pass over the change index, and each pass visits every group. The groups grow with the missed writes too.
A key's versions are sorted newest first and the groups oldest first, so each group also replaced all 4,096 keys.

**Fix.** A scan of the versions precedes each pass, until it has skipped as many bytes as the pass will read. Dense changes are then only scanned, and sparse ones cost at most
twice the passes. A pass merges the groups pack by pack, so it reads one pack of each, and those that hold its keys.

| Table blocks visited for 16,000 and 64,000 versions beside 100,000 rows | Before | After |
| --- | --- | --- |
| 20 keys | 8,781 and 38,801 | 6,396 and 9,504 |
| Appended keys | 4,354 and 11,980 | 998 and 1,776 |
| Descending keys | 7,332 and 37,835 | 3,438 and 2,866 |
| Scattered keys | 10,520 and 41,694 | 9,522 and 2,663 |

The first two cases of the find now cost 0.5 and 1.8 CPU seconds, in one run each. The third was not repeated.

**Options.** Visiting the newest group first only moves the worst case to appended keys. A merge alone still seeks in every group for each chunk, since a chunk's position
is all that an export keeps.

**Test.** `export_reads_in_proportion_to_the_missed_versions`. Its first version counted the iterators' bytes, in which a scan hardly shows.
