# Operating a changing cluster

## Figures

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
