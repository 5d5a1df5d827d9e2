# Large clusters

Measurements on 30, 300 and 930 separate machines. Each figure is from one run. No run found a wrong answer or a lost
write. [The rehearsal](#the-rehearsal), on 30 stores, preceded the correctness fixes of 0.2.0. The larger runs are of version 0.1.0, whose
**300 stores of two cores did not serve Remora's load, and did not survive the loss of a zone at half of it.**

| Target | Result |
| --- | --- |
| 300 stores: 550,000 operations/s of the Remora mix, 99.9% served, read p99 30 ms, transaction p99 75 ms, lag p99 1 s | **Missed.** The stores overload. Half the rate with less skew is served, at a p99 of 108 and 248 ms |
| 300 stores: lag of at most 3 s through each of four faults of one node | Met at half the rate: 1.2 to 2.6 s. Not run at the full rate |
| 300 stores: the same through the loss of a zone | **Missed:** 45 s, at half the rate |
| 930 stores: idle traffic and CPU per store within 25% of 30 stores | Traffic met, with 6,000 replicas per store instead of 20,000. CPU was not captured |
| 930 stores: 150,000 operations/s, members below half of their CPU, lag of at most 3 s through a store's failure | Met with one-key operations: 35% and 1.1 s |

## The machines

Virtual machines with AMD EPYC cores and 4 GiB for each core, in three zones. Their speeds differ by up to a factor of
two. The placement members have 8 cores. Any two idle machines, in one zone or in two, have a round trip of 2 to 3 ms.

**The network runs on the machines' own cores,** through tunnels with one thread for each stage. Under load they take about
twice as much CPU time as the store does, and one machine sends little more than 20,000 packets a second. So the round
trip grows with the load, and it is given beside each figure: the time of a refused TCP connection, which involves no
process at the other end. CPU is the whole machine's, tunnels and stolen time included. Machines with network cards
were not measured.

The 300 and 930 stores ran with a fixed packet interval of 6 ms, and with `--memory 4GiB` on two cores or `2GiB` on one.

## The rehearsal

Hot spots and client connections shrink with a cluster, which hides the failures of a large one. The rehearsal keeps them:
30 stores of two cores and 200,000 regions serve [a tenth of Remora's load with the whole load's hot spots](../workloads/tenth.toml),
to 360 clients on six load machines. Members and load machines have four cores. Settings are the defaults, and balancing is on.
With [the procedure](#procedure):

```sh
run init --regions 200000
run bench first --workload workloads/tenth.toml --rate 55000 --clients 60 --threads 2 \
    --partition-feed --ranges 200000 --preload 100MB --duration 600s
```

In those ten minutes **99.5% of the operations were served, with a worst lag of 0.85 s**. Version 0.1.0 served 73%, with 14.9 s.
Of the failures, 99% are refusals, as of transfers that the hottest rows cannot commit in time. Read p50 and p99 were 47 and 202 ms, and
those of transactions 51 and 1,794 ms. There were 92 elections beside 127 moves. In shorter runs of a later build, the median
store's machine used 62% of its CPU and the busiest 92%, although a store's process takes 0.4 cores.

**The hottest region's leader has no spare CPU time.** In another run, of 75 s, its machine stayed 97% busy, 97% of the operations
were served, and the lag reached 2.4 s without a fault. Each figure below is one run.

| Event | Worst lag, s | Latency is normal again after |
| --- | --- | --- |
| A store is stopped | 0.66, 1.20 | |
| A store is cut off | 0.87 | |
| A store's packets are delayed by 200 ms | 1.47 | |
| The timestamp leader is stopped | 0.57 | |
| Its packets are delayed by 100 ms | 1.25 | 4 s of the delay |
| A zone is stopped for 15 s. About 99% is served meanwhile | 1.31, 1.26 | |
| The zone resumes | 1.17, 1.54 | Reads: 6 s, and not within the second run's last 10 s |
| Three times the rate for 20 s | 1.58 | Reads: 6 s from its end. Transactions: 14 s or more |
| Ten times the rate for 20 s, of which the load machines sent under half | 2.54 | Reads: 14 s from its end |

**Power loss** drops every unsynced write. It was tested at 24,000 operations/s, beside two
[recorders](../docs/testing.md#checking-your-own-cluster). One zone's loss cost 0.79 s of lag. After the loss of all 33 nodes,
the feed was current about 3 s after their restart. No acknowledged write was lost, and `torpor verify` found all replicas equal.

### Six stores

Six such stores with 40,000 regions served 11,000 operations/s of the Remora mix.

- All six lost power five times. The feed advanced again 1.2 to 1.5 s after the last restart, and nothing was lost.
- A seventh store received 12,800 replicas. Meanwhile the lag reached 1.04 s, and a second's p99 was at most 191 ms for reads and
  317 ms for transactions, against 91 and 148 ms afterwards.

## 300 stores

2,000,000 regions on two-core stores, and 60 load machines of four cores that share one feed. The preload wrote 200 GB of
values in 250 s: 391 rows in every range, and 2.4 GB per store. The build is commit bb04189 with 2faf741.

**Balancing was switched off** after the preload. The preload's two million size reports had overloaded the placement
service, which then failed to issue timestamps again and again for six minutes. Commit 74f598e addresses the cause, but
has not run at this size. Neither has the shedding of requests in the client, which is also newer than this build.

| Workload | Offered operations/s | Served | Read p99, ms | Transaction p99, ms | Worst lag, s | Store CPU: median, highest | Member CPU | Round trip p50, p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Remora | 550,000 | About 400,000 | 5,900 | 8,700 | 32, growing | 91%, 100% | 35 to 48% | 9.8, 79 |
| [Less skew](../workloads/remora-flat.toml) | 550,000 | About 500,000 | 2,000 | 6,300 | 25, growing | 89%, 100% | 34 to 40% | 7.0, 63 |
| Remora | 275,000 | About 270,000 | 320 | 1,200 | 35, growing | 67%, 98% | 35 to 45% | 2.5, 31 |
| Less skew | 275,000 | All | 108 | 248 | 1.3 | 66%, 97% | 33 to 39% | 2.5, 24 |

The first three runs were stopped after 30 to 55 s, before their final checks. Their latencies are the median over the
load machines of one second's p99, 25 s into the load. The last row has the median over 22 s of each second's p99, with a p50 of 18
and 47 ms. The load machines used 42 to 88% of their CPU.

- **Packets limit the rate.** Each client talks to every store, so nearly every request is a packet of its own. At
  275,000 operations/s a store uses 0.43 cores, and its machine 1.3. At twice that, the slower machines saturate.
- **Retries then keep a store saturated.** The three busiest stores each received 45,000 to 63,000 requests a second, and
  served under 2,100.
- **The skew does not shrink with the cluster.** At the full rate the Remora mix sends 20,000 reads a second to one key,
  and 1,300 transfers to one range. At half of that, this range held 516 locks and two of its stores stopped answering.

### Faults

One run of 165 s at 275,000 operations/s with less skew, beside [`torpor-faults record`](../docs/guarantees.md).

| Fault | Worst lag, s | Elections | Failed operations | Store CPU, median | Round trip p50, p90, ms |
| --- | --- | --- | --- | --- | --- |
| A store is cut off from everything for 8 s | 2.6 | 6,200 | 0 | 66% | 3, 7 |
| A store is cut off from the other stores for 8 s | 1.3 | 6,900 | 0 | 70% | 3, 10 |
| A store loses power, and restarts after 5 s | 1.2 | 6,700 | 0 | 67% | 2, 7 |
| The timestamp leader is stopped for 8 s | 1.2 | 46,000 | 0 | 67% | 3, 8 |
| A zone, with the timestamp leader, is stopped for 12 s | **45** | 710,000 | 2.8 million | 92 to 99% | 15, 60 |

A store leads 6,700 regions, so the first three faults caused only the necessary elections. The fourth should cause
none. After the zone's loss the other stores saturated and suspected each other. Its return caused another million
elections, and the cluster recovered only 30 s after the load had ended.

The benchmark's checks found no violation in 42 million operations, and the feed delivered every acknowledged write.
39 of the 60 load processes also read their rows back, and the others timed out before the recovery. The recorder's
history, with 5,788 acknowledged transactions, passed every check.

## 930 stores

930 stores of one core and 30 load machines of three, 963 machines in all, at commit 2dfee09. There were 1,860,000
regions with one row in each, about 1.7 MB per store. The 30 stores for comparison have the same build, consumers and load per store, and
members of two cores.

| Idle, with the feed attached | 30 stores, 20,000 replicas each | 930 stores, 6,000 replicas each |
| --- | --- | --- |
| Packets sent per store and second | 449 to 511 | About 470 to 570 |
| KB received per store and second | 32 to 35 | 34 to 39, in the third of the stores whose figure was captured |
| CPU of a store, and of its machine | 0.030 cores, 14% | Not captured |
| Round trip, ms | 2.3 | 2 to 3 on most stores |

| [One-key operations](../workloads/sparse.toml), and one store stopped | 30 stores, 45 s | 930 stores, 22 s |
| --- | --- | --- |
| Operations/s, all served | 4,840 | 150,000 |
| Read p50, p99, ms | 5.7, 23 | 20, 119 |
| Transaction p50, p99, ms | 11, 30 | 64, 196 |
| Worst lag, ms | 987 | 1,065 |
| A member's machine | | 32 to 35% of its CPU, 14,000 to 15,500 packets sent a second |
| A store's machine | | 8 to 75% of its CPU |
| Round trip, ms | | About 2 from a store, and 13 from the first load machine, which used 80% of its CPU |

`torpor init` took 41 s for these regions, and had not finished 6,200,000 after 70 s. The waiting stores poll the members,
which slows it down.

### The first limit beyond 1,000 stores

It is **the fan-in at the placement members.** Every store asks the member of its zone for its own timestamps: ten times a
second when idle, and once per round trip under writes. So a member's packet rate grows with the store count, and there
are always three members. At 930 stores each sent 15,000 packets a second, three quarters of what these machines can.
A store has one request in flight, so the excess becomes latency and not errors. That fits the rise of a transaction's p50
from 11 to 64 ms, of which the rise for reads explains 15 ms. No trace confirms it. The next step would be to let a few
stores of each zone batch the requests of the others.

## Extrapolation to 40 TB

**These are linear extrapolations** from the 300 stores, which held 170 times less. 40 TB is 400 GB per store, in the same
20,000 replicas.

| | Measured | Extrapolated |
| --- | --- | --- |
| Disk | 1.2 GB of engine files for a store's 2.4 GB, with values that compress by half | 205 GB per store and 62 TB in all, before the log, history and room for compaction |
| Memory of a store | 0.15 GB idle with one row per region. 0.7 to 1.3 GB under load with `--memory 4GiB` | The same 0.15 GB for the regions, and caches up to `--memory`, which would then cover under 1% of the data. Bloom filters of 10 bits per row would take 1.7 GB of them |
| Memory of a member | 0.5 GB | The same, since it follows the region count |
| Repair of a removed store, without load | 20,472 replicas and 2.4 GB in 12.8 s | 36 minutes |
| Full backup by one client of four cores, beside that repair | 560 MB of files in 15 s, about 1.8 GB before compression | 4 days and 13 TB |

The measured data fit in the page cache, and its regions were 120 KB instead of 20 MB. Repair and backup would wait for the
disks more, and pay less for each region.

## Procedure

[`deploy/machines/run.sh`](../deploy/machines/run.sh) takes a file with one line for each machine: its role (`placement`,
`store` or `load`), its zone and its address. Every machine runs each command with its own address.

```sh
run() { deploy/machines/run.sh machines.txt "$ADDRESS" "$@"; }
run sample > "$ROLE.csv" &                        # CPU, packets, round trip and counters, every second
run start /data/torpor &
run init --regions 2000000 --timeout 100s
run bench first --partition-feed --ranges 2000000 --preload 200GB --threads 1 --timeout 60s --duration 25s
run bench second --partition-feed --ranges 2000000 --preload 200GB --reuse-preload --threads 2 \
    --workload workloads/remora-flat.toml --rate 275000 --duration 165s --verbose --json
run pause PROCESS_ID UNIX_TIME 12                 # on each machine of a zone, for a simultaneous stop
```

Give `--ranges` with `--reuse-preload`: the default follows the region count, which a split changes. Afterwards collect the
samples, and run `deploy/machines/summarize.py START END */*.csv` for a period of the report, which has `start_unix_ms`.
