# Operating a changing cluster

## First figures

[The performance of 0.2.0](performance-of-0.2.0.md#changes-under-load) has the current ones.

Each is `torpor bench scenario ...` under the Remora mix at 5,500 operations/s, on one 32-core machine that other builds
and tests kept at a load average of 50 to 110. Transaction p99 was 15 to 400 ms before any change began, so latencies and
rates are pessimistic. No run had a violation. Each row is one run unless it says otherwise.

| Scenario | Goal | Measured |
| --- | --- | --- |
| `grow`, 5 GB, 6 stores | No failed request, lag at most 1.5 s | 0 errors, lag 946 ms. 41 MB/s, 223 regions, bytes and leaders within 7.6% |
| `remove`, hot rows only | Repaired within 20 s | 1,500 replicas in 3.6 s, 0 errors, lag 930 ms |
| `remove --preload 3GB`, and 1.5 GB | 200 MB/s with 10 GB | **120 and 113 MB/s.** 10 GB was not run, for lack of disk space |
| `expand --preload 500MB`, 3 runs | Within 10%, 1.2 times the minimum moved, p99 at most twice normal | Bytes within 5.4%, leaders 4%. 1.08 to 1.09 times. Transaction p99 0.6 to 1.2 times, read p99 1.5 to 1.8 times |
| `expand --preload 1GB`, load average 108 | The same | Bytes within 4.9%, 1.11 times. **Transaction p99 3.0 times, read p99 3.7 times** |
| `restart`, 3 stores, 10,000 regions | No failed request, lag at most 1 s | 0 errors, lag 473 ms. A store stops in 0.6 to 0.8 s, and serves after 0.2 to 0.4 s |
| `overwrite --duration 8m --retention 20s --memory 256MB` | Level off in 30 minutes | By quarter, stores: 398, 470, 469, 462 MB of memory, and 254, 174, 171, 174 MB of disk |

With 6 stores, a repair has a single destination. Its two workers each ran half of the time at 113 MB/s, so idle cores
might just reach 200 MB/s, but that was not measured.

The overwrite run was too short for the placement members. Their disks grew from 5 to 19 MB in total, below the 8 MiB each
at which they checkpoint, and their memory from 106 to 121 MB. One transaction ran out of time on conflicts, in a minute
during which a build ran beside it.

`grow` showed transaction p99 of 1 to 2.6 s for several seconds at a time. The first guess was the clients' backoff. Gaps
between commit timestamps in the feed showed otherwise: 304 ms without a commit, up to six times in a row, at leader
transfers. The successor gets the last commit index and `TimeoutNow` in one batch, has not applied that index yet, and drops
the request. Stepping it after the apply left no gap above 86 ms in two runs. The table was measured without that change.

## Repair rate

A repair of 3 GB ran at 115 MB/s. The profile of the destination showed three causes.

- Its two workers wrote the chunks to the engine, up to 16 MiB in one batch, and used 1.3 cores at 170 MB/s.
- The rate limit charged the decoded size of a chunk, 1.5 times the received bytes, so 256 MiB/s allowed 178 MB/s.
- The limit was refilled once a round, so the chunks came in bursts.

| Version | Busy machine, 3 GB | Quiet machine |
| --- | --- | --- |
| Before | 115 MB/s at load 40. Workers 0.7 to 1.3 cores | Not run |
| A task imports and encodes each chunk; encoded bytes are charged; 256 KiB chunks for learners; refill in every batch | 160 MB/s at load 105. Workers 0.2 cores | 211 MB/s with 4 GB. Transaction p99 487 ms |
| Also: imports leave the last fifth of the write buffer to the workers | 55 MB/s at load 120, where the flush thread starves | Not run by itself |
| Also: table files are written back, and log segments freed, gradually | Not run | 200.5 MB/s with 10 GB. Transaction p99 63 ms |

The changes within a row were not measured apart, and the last two rows differ from the second in other commits too.
Every figure includes about 2 s in which the failure is detected. The 10 GB run stayed below the limit of 268 MB/s. The
likely bottleneck is the flush, which fills a memtable and then writes it, one after the other, but that run was not
profiled. Writing table files directly would skip the memtable and the log. It was not built.

## Growing from 6 to 9 stores

The benchmark's own `before` was wrong: it included the first second, with a p99 of 100 ms for connecting, and so hid the
rise. Without it, the normal p99 on a quiet machine is 6.7 ms for transactions and 2.2 ms for reads. With 1 GB, the
typical second's p99 while data moved was:

| Rate into each new store | Transactions | Reads |
| --- | --- | --- |
| 256 MiB/s | 20 to 28 ms | 9 to 11 ms |
| 64 MiB/s | 11 to 14 ms | 4.6 to 6.4 ms |
| 24 MiB/s | 9 to 11 ms | 3.2 to 5.1 ms |

So rebalancing got its own rate, 48 MiB/s. The receiver tells a repair from rebalancing by whether the source suspects
a voter. The workers share the token bucket, or one large region would get an eighth of that rate.

The read p99 stayed at 4.5 ms long after the last move, even with no preload. Each client's first request to a moved region
met `StaleRoute`, and slept for a backoff before it reloaded the route. Without that first sleep, the p99 after the moves
is 2.5 ms.

What remains are a few slow seconds. On the busy machine, with 1.5 GB and real-time priority, the transaction p99 rose
from 7.1 to 9.2 ms on a tmpfs, and from 18 to 860 ms on the disk. The guess that large syncs of table files caused that was
wrong, or incomplete: with `bytes_per_sync` it was 807 ms. The stalls came in seconds with much discard traffic, which
ext4 issues for deleted files, though other processes caused some of it. A log segment of 256 MiB is now freed 1 MiB at a
time. That change was not measured by itself. With it, 3 GB on the quiet machine give 7.3 and 32.5 ms, so the goal of twice
the normal p99 is missed. RocksDB still deletes whole table files, since its Rust binding lacks the `SstFileManager`. A
machine with one disk per store was not measured.

A run of `grow` with the rebalancing rate, at a load average of 78, was interrupted after 240 s and gave no figures. The
inserts alone take at least 100 s. Whether the lower rate prolonged it is not known.

## Overwrites for 30 minutes

The first full run, with a retention of 20 s, was void: the whole machine stood still for about 100 s, the checker's feed
fell behind the retention, and the load generator later refused its own writes. Memory and disk had been level until then.
The second run used 2 minutes. In the first, each member's memory rose from 32 to 43 MB in 15 minutes and then stayed level. Their
disks follow the 8 MiB checkpoint cycle.

## Replacing members in the simulator

With a replacement in every run, 9 of 3,000 seeds failed P4, against about one in a thousand before.

- **A leader that was being replaced resigned forever.** It resigned once its successor had caught up and the others
  looked reachable. A new leader assumes that of a dead follower, so with one member down it won, resigned, and won again.
  It now resigns only to a majority that has caught up in its term. After that, 2 of 4,000 seeds failed P4, neither during a
  replacement.
- **A request kept its first list of members.** If all three had been replaced, the router learned their successors and
  never asked them.

Two older failures were examined too. A move whose snapshot outlasted the timeout was canceled and started again forever,
so the timeout now doubles. The other was the checker's error: a region without a leader held an uncommitted move that
no node could report, and the recovery probe read at the store that it removed.

## A full disk

The first version compared the use with 95% four times a second. A test with a size limit passed, and a real file system
did not: 1 MB values were written to a store on a tmpfs.

| Rule | Result |
| --- | --- |
| 95%, every 250 ms | 200 MB: the log hit ENOSPC before any check saw 95% |
| The log counts twice; every 10 ms when under 2 GiB are free | 200 MB: refused cleanly, and recovered. 600 MB with `--memory 1GB`: RocksDB hit ENOSPC |
| 95%, or less free space than the log plus the data up to `--memory` | Chosen. Both refused cleanly, at 71% and 55%, and recovered |

The last rule changes nothing on a disk whose 5% exceed the memory budget.

## An old disk restarts the process

A verdict can arrive while the node serves, with RocksDB open and a dozen threads running. Stopping all of them in order
would be a second shutdown path that nothing else uses, and exiting would need a supervisor. So the node records the verdict
in its identity file and calls `exec` on itself. The files move at the next start, where a crash between two renames is
harmless. A missing `log` or `engine` directory is still refused: it is more often an unmounted volume than lost data.

## Routes that name dead stores

A route was replaced only when a store answered `StaleRoute`, which a dead store never does. After a repair, a client kept
reading in another zone, and one whose three stores had all been replaced was stuck. Dropping the route at each failure
would put the placement service on the read path. So a request checks it, at most four times a second, once the store has
been silent for 2 s. Checking at the first failure delayed the slowest commits of the failover test past its bound. A feed
checks one route of a dead store each second, and more while it finds changes, since reloading all of them would cost
time in proportion to the region count.

## Feed catch-up has its own threads

A frame waits for its catch-up read, which shared four threads with snapshot exports. In three alternating pairs of `expand`
runs, the worst lag was 528, 668 and 623 ms with shared threads, and 545, 590 and 545 ms without. That is within the noise.
The separation stays because deletions can occupy every shared thread for a whole engine flush.

## Refusals that a user's review corrected

- A store that joined with `--replaces` could remove the second live replica of a region. It now gets the check of `node remove`.
- A store in a fourth zone joined, and could never hold a replica. It is now refused.
- `node ok-to-stop` approved a store while its restarted neighbor was still catching up. It now waits until that lag is 2 s or less.
- A new placement leader counts a store as down until its first report, so a `split` right after a recovery was refused for good with
  "no majority". One end-to-end test hit this. For 2.5 s, while a store has not reported, such a refusal is `unavailable`, which clients retry.
