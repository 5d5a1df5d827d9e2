# Restores that ingest table files

**Problem.** A restore committed ordinary transactions, at 43 MB/s for three stores and 156 CPU-seconds per GB. The requirement is 100 MB/s for
each store. In a profile, compactions and memtable flushes took 40%, the workers 22%, the agents 12%, and measurements of regions 8%.
Each replica wrote 3.4 bytes for each restored byte.

## Where a table enters a replica

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Each store downloads a chunk and ingests it outside the log | The cheapest. But rows appear below published resolved timestamps, replicas differ until the last has ingested, and a failed attempt needs a deletion at live replicas |
| Freeze the region, ingest on every replica, then log the end | A dead command leaves the region unavailable, or needs that same deletion |
| Stage a file on each store, and log only its name | Needs rules for a replica without the file, for replay, for log-only replicas and for removing staged files |
| Keep the transactions, and only make the engine's path cheap | Every byte still crosses one worker and the log uncompressed, with about ten passes over each row at the leader |
| Log the compressed rows, and apply the entry in a task | A replica with committed but unapplied entries could campaign in an old configuration. Several rules assume that apply never waits |
| Log the compressed rows, apply at once, and let the engine hide the delay | Chosen |

A *table* is one zstd frame of a backup's chunk, of at most 24 MiB and 8 MiB compressed. Its entry means the same as consecutive transactions of up to
1,000 rows, each with its own timestamp. So replication, recovery, snapshots and feeds have no new rule, and a consumer sees no oversized transaction.
The price is that the log holds each frame once: 0.3 bytes for each restored byte.

- **The leader** validates the frame in a task. It does not know the keys, so the table excludes everything else: it needs a region without
  locks, nothing follows it until it is applied, and every read waits for it. A transaction without mutations supplies the read set and the retry record.
- **The engine** keeps the frame in its write buffer, and starts a flush. That builds one file for each table in parallel, with the code of
  a refill, and ingests them before it stores the region records. A read of a table's keys waits for the flush. If the flush waits for space, the
  reader unpacks the table, since otherwise no deletion could free any.
- **The restore** splits at both ends of a chunk, and sends its frames unchanged. It compresses again only for an older backup or at a region's end.
  Less than 1 MiB, or a range that an interrupted run has written, takes ordinary transactions. So do the changes after the snapshot, and a prefix.

A backup still exports by scans, because those handle locks, splits and failover. It shares the frame, not the snapshot's chunk, which also holds history.

## What else had to change

| Found | Change |
| --- | --- |
| The restore's feed for other writers would look up every restored row, and wait for each flush, which counts as congestion | The engine tests the writer once for each table, and once for each run of 32 index entries |
| The leader scanned each restored region to measure it: 16% of the CPU time | A table that fits into its region counts as measured. The first condition, no unmeasured byte, never held, because each region inherits a few bytes of the restore's marker |

## Beside other requests

Exports, imports and deletions of ranges run on threads of low priority, and a backup's scans are background requests that do not fill the block cache.
Deletions have their own threads, so that expiry does not wait behind a refill. A refill uses chunks of 256 KB while the store serves requests, and
slows to the rebalancing rate between 30% and 60% of utilization. It is not paced by latency.

## Measurements

One machine with 32 cores had a load average of 40 to 120 from other work. Stores had `--memory 256MB`, and rows 270 bytes. The disk writes about 900 MB/s.

| Restore | Cores | MB/s | CPU-seconds per GB | Bytes written per byte and replica |
| --- | --- | --- | --- | --- |
| Transactions, 0.6 GB, 3 stores | 4 | 13 | 160 | 3.45 |
| Tables, an early version, 0.6 GB, 3 stores | 4 | 84 to 94 | 36 to 40 | 0.86 |
| Tables, 2 GB, 3 stores | 16 | 250, 225 | 25, 26 | 0.80 |
| Tables, 2 GB, 9 stores | 16 | 324, 308 | 27, 26 | 0.81 |

On 16 cores, 0.1 to 1.4 were idle, and nine stores wrote 750 to 790 MB/s. So this machine cannot show 100 MB/s for each of nine stores, which would write 2.2 GB/s.
Three stores were not measured on idle cores. With compressible rows of 16 KB they restored 854 MB/s on four cores, so round trips are not the limit.

| Transaction p99 in ms | Alone | One store stopped | Backup | Refill |
| --- | --- | --- | --- | --- |
| 2 GB, 16 cores | 20, 24 | | 27 | 102, 38 |
| 2 GB, 4 cores | 24, 27, 26 | 44, 29, 45 | | 169, 43, 51 |
| 1 GB, 4 cores | 23 | | 27 | 130 |

Each refill begins 0.5 s after the emptied store has started. The cause of the values above 100 ms is unknown. The baseline is four times that of an idle
machine, and was 53 to 268 ms in three runs right after an import, so these ratios are weak evidence. On idle cores, and before any pacing, it was 5.5 ms alone, 25 with a backup
and 13 with a refill. An earlier build backed up 382 MB/s with three stores there, and 894 with nine.

| Data | 0.2 GB | 0.4 GB | 1 GB | 2 GB | 4 GB |
| --- | --- | --- | --- | --- | --- |
| Cold get, KB | 7.8 | 8.3 | 9.3 | 11.1 | 13.0 |
| Read by the other stores during a catch-up of 3 to 4 s, MB | 0.0 | 0.0 | 0.0 | 12.5 to 14.4 | 13.6 |

At 2 GB, those stores read 11.5 MB in 3 idle seconds too, which matches the scrubber. A cold get [is bounded](cold-reads.md#gets), but had not reached that bound at 2 GB.

## Checks

The engine's model test mixes tables with crashes, deletions and collection. Scripts in the simulator cut the power at each step. With single puts of
the random workload sent as tables, 200 seeds committed 13,013 tables. One missed the lag bound by 24 ms, while check sessions were being reset on a
link that reordered messages, and no table was in flight. That workload is not in the repository, since it would change every seed.
