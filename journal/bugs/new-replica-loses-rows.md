# A new replica lacked rows when history expired during its pull

**Found by** a model's independent test of the storage layer, by reading `select_table` and then forcing the schedule.

**Symptom.** After a drain, the new store had 0 of 1,000 rows and served them as absent, while `status` was `healthy`. Two more
drains removed 400 rows from all three replicas. It needed no fault and no setting.

**Cause.** Each chunk of a pull chose between the table file and the write buffer by the region's estimated size. That size includes
history until the GC safe point passes it. When it fell below 1 MiB during a pull, the last chunk went to the write buffer, and the
table with the retry records and the lowest keys was dropped without an ingestion.

**Fix.** The first chunk decides.

## The check of every transfer

| Option | Verdict |
| --- | --- |
| The source sends a checksum of the whole transfer | It keeps nothing between chunks, can change during a pull, and a source of release 0.3.0 would send none |
| Export the range again at the receiver, and compare a digest | Reads each region twice. An incremental pull's range holds versions that were not sent, and collection removes others, so no digest is equal |
| Keep a hash of every item | 16 bytes for each retry record, whose number nothing bounds |
| Count what arrives and what the engine takes, and read a sample back | Chosen |

The counts are exact, and show any chunk that does not reach the engine. A table reports its counts only when it is ingested. The sample is
one version and one retry record per chunk, read after the last one, so it also shows a chunk that was lost inside the engine. Collection
explains an absent sample, except the newest put of a key in a new replica, so the sample prefers those. **The check does not see the loss of a
single unsampled version inside the engine.** It costs two lookups per chunk. A mismatch abandons the pull, and the next offer repeats it.

## The simulator

It had drawn `min_table_bytes` as 0 or 1 MiB, with regions of a few kB, so 88,000 ingestions never changed their method. A third of the
seeds now draw every size and delay from the range of the data. A repeated transfer is a violation of its own, since it hides the loss
from the other checkers.

| Draws | Seeds that found the bug without its fix |
| --- | --- |
| Thresholds in proportion to the split size, and transfer rates of at least 2 MB/s | 0 of 400 |
| `min_table_bytes` of 16 to 512 bytes, retentions of 1 to 4 s, and moves at 4 to 32 kB/s | 3 of 400 (233, 313 and 391) |
| The same draws in a third of the seeds, in a whole run of `make mutation-test` at e27b7cec | 0 of 2,000 |
| The profile `transfers`: dense moves, 12 or 24 keys in a region, values of 100 bytes, and `min_table_bytes` of 500 to 4,000 | 7 of its first 62 (13, 77, 125, 221, 349, 749 and 813) |

The first guess missed because the median simulated region has 15 live bytes, and a pull at full speed ends long before the next step of the
GC safe point. The low rates needed a change of the product: a request reserved 256 KiB of the rate, whatever the configured chunk size.
With the fix, 400 seeds that all had these draws gave no safety violation. One failed the silence check with late replies to a crashed store's reads.

A rate of 3 in 400 was too low to survive the next changes of the protocol, each of which redraws every schedule. The profile makes the three
conditions common together: a pull of several chunks, a move, and history of about the threshold's size. With the fix, its first 250 seeds passed.

Three timeouts and the rate of leader returns keep their defaults, because the lag checker's bound is stated for them.

## Damaged clusters

A cluster of 10 regions was damaged with the binary of 0.3.0: one drain left 7 replicas short, and a second drain copied 6 of them from short
leaders. In those 6 regions `torpor verify` named **the complete store** as the one that differs, and the documented repair would have
destroyed the last copy. A finding now counts the rows that each store lacks, and the procedure first makes a store with none the leader.
With it, all 1,000 rows returned to all replicas. A second cluster, with 10 short replicas and 7 copies, was upgraded node by node first, with the same result.

A repair that commits the missing rows again would need no spare store. It was rejected because it changes their timestamps, and
repeats them in every feed. `verify` compares neither retry records nor history, so a replica that lost only those is not found. Both expire.

**Tests.** `hazards/transfers.rs`, the unit tests of `transfer_check.rs`, and
`two_replicas_without_rows_are_rebuilt_from_the_third_although_one_of_them_leads`.
