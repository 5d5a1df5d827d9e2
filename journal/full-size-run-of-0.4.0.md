# Where the time goes at full size (commit 69b54d75)

One cluster, default settings, one run of each load: 3 members of 8 cores, 300 stores of 2, and 90 load machines of 4, with 2,000,000
regions, 360 clients and 90 feed consumers. Each machine ran `deploy/machines/run.sh`, with `bench --clients 4 --threads 2
--partition-feed --ranges 2000000 --seed 6107`. **The data was about 20 GB, not 40 TB.** The three completed runs had no violation.

The machines are slow and uneven. Their traffic passes through tunnels that use their own cores, their hosts took 17% of the CPU time
(and up to 84% of one store's), and an idle round trip took 3.0 ms. [The causes](causes-of-the-lag-at-full-size.md) have their own entry.

| | Limit | 137,500/s | **550,000/s** | The same, with a zone cut off |
| --- | --- | --- | --- | --- |
| Served | | 99.99% | 99.0% | 92% |
| Read: median, p99, ms | 6 | 22, 279 | **122, 1,462** | 877, 5,833 |
| Transaction: median, p99, ms | 13 | 87, 590 | **225, 4,358** | 1,229, 8,782 |
| Mean lag at half, 90% and all stores, s | 0.15 | 0.28, 0.36, 0.51 | 0.52, 0.67, 0.98 | 1.1, 1.4, 3.0 |
| Round trip: median, p99, ms | 3.0 | 3.8, 51 | 6.7, 83 | 12, 123 |
| Busy share of half, 90% and all stores' machines | | 57, 76, 94% | 81, 90, 96% | 92, 95, 99% |
| A machine's time: computing | | 9% | 18% | 21% |
| The store's system calls | | 5% | 8% | 13% |
| Packets: tunnels and interrupts | | 25% | **37%** | 38% |
| Waiting for the disk | | 3% | 2% | 0.5% |
| Taken by the host | | 18% | 17% | 20% |
| Idle | | 39% | 18% | 8% |
| The worker runs; waits for a core | | 17, 15% | 33, **44%** | 29, 64% |
| Cores used by the store and its packets | 0.35 | 0.79 | **1.27** | 1.44 |
| Packets sent by half, 90% and all stores, a second | 2,700 | 3,100, 4,000, 6,500 | 6,500, 7,900, 10,100 | 8,200, 9,200, 10,000 |

The whole run of 150 s served **96.7%**. The last column describes the surviving stores.

| Phase, in seconds | Limit | Half | 90% | Last |
| --- | --- | --- | --- | --- |
| Consumers' worst lag: no fault | 0.3 | 2.0 | 2.2 | **3.2** |
| A store is paused | 0.6 | 1.7 | 2.0 | 2.5 |
| The timestamp leader is killed | 0.6 | 2.6 | 3.4 | **3.9** |
| A zone is cut off, which took 3 s to reach every machine | 0.6 | 7.2 | 7.5 | **8.2** |
| It stays cut off | 0.3 | 2.1 | 2.6 | 4.7 |
| Then a survivor's host takes 83% of its CPU, so its regions have no majority | | 7.8 | 10.1 | 12.4 |
| Stores are ready after `init` returns | | 1.8 | 2.2 | 2.6 |
| Stores are ready after a power loss of every node | | 2.2 | 2.9 | 3.8 |
| Their replicas are current | | | | **56** |

**The limits.** A packet sent and one received cost 112 µs together. A store must exchange about 2,700 such pairs a second: 2,040 with
clients, 500 with two busy neighbors at a tick of 4 ms, and 160 checks and timestamps. That takes 0.30 cores, and 27 µs for each of its
1,833 operations take 0.05. A read needs two round trips, and a transaction four and a sync. The lag needs a round and a poll of 100 ms
each, and after a fault 300 ms of detection. So the cost is **3.6 times** the limit, the latency 17 to 20 times, and the lag 10 to 14 times.

**Method.** Shares are from `/proc/stat`, each thread's `schedstat` and the nodes' metrics, sampled every second. "Packets" is the machine's
busy time outside the store's process, so it includes two samplers. Latencies are the medians of each second's percentiles. The load
processes started up to 22 s apart. The lags are aligned by the clock, but the latencies come from the benchmark's merged timeline, which is not.

## Why the last ones were last

The average store is near its limit, so this is not only a matter of hot spots.

1. **The machines are busy with packets.** Each second a store wrote 1,610 times to clients, 1,970 to stores, 400 to feeds, 240 checks and 50 to
   members. Another **2,300 packets matched no write**. We infer that they are TCP acknowledgements, which a reply no longer carries after 40 ms.
2. **Every hop waits for a starved worker**, whose iteration took 6.4 ms. A store got only 33 batches of timestamps a second.
3. **Contention follows from that latency.** The service aborted 5,400 transactions a second beside 10,800 commits, and answered 70,000
   queries about locks. At a quarter of the load those were 280, 3,300 and 2,600. Stores refused 1,700 requests a second at contended keys.
4. **A consumer waits for the slowest of 300 machines**, and a slow store keeps its leaderships while its neighbors are busy.
5. **A fault creates work.** With the zone cut off, each surviving store **dialed 480 times a second**, and wrote twice as often to feeds.
6. **The cluster never rests.** Without a fault it ordered 39 moves a second at peak load, and held 1,500 campaigns a second.
7. **Hot spots.** The three stores with the hottest key got 8,500 to 11,000 requests a second, against a median of 2,500.
8. **The members.** The leader sent 9,100 packets a second. One member sent 20,800 while the zone was cut off, which is these machines' cap.

## Two more failures

- **A cold start stopped the cluster until the load was removed.** In one of two starts at full load with empty route caches, the members
  lost their leader after 3 s. No commit then succeeded for over 50 s. Each member received 80 to 105 MB a second, and clients sent nine
  times the offered load. Service returned 6 s after the load stopped. The other start served 94%, with a read p99 of 8.9 s.
  The first followed the failed preload below, so it counted absent rows as violations; it was stopped, and those were not examined.
- **A preload of 20 GB failed while the stores were three quarters idle.** 9 of 90 processes ended after 10 s of `overloaded` from a few
  stores. The other 81 then waited for them without end.

No history was recorded across the power loss.

## The credit prototype on separate machines

The rehearsal of `docs/benchmark.md`: 30 stores, 360 clients, `workloads/tenth.toml` for 60 s, with a zone cut off from 20 to 40 s. The
builds alternated in one cluster, with one run each. The hosts took 4% of the CPU time at the lower rate, and 10% at the higher. No run had a violation.

| Offered | Build | Served | While the zone is cut off | Read p50, p99, ms | Transaction p50, p99, ms | Worst lag, s |
| --- | --- | --- | --- | --- | --- | --- |
| 55,000/s | 69b54d75 | 99.05% | 97.8% | 69, 1,196 | 83, 2,785 | 1.5 |
| | With credit | 99.09% | 98.9% | 59, 391 | 97, 2,753 | 1.1 |
| 110,000/s | 69b54d75 | 90.0% | 85.1% | 206, 4,112 | 210, 7,143 | 1.9 |
| | With credit | **98.0%** | **98.1%** | 125, 1,163 | 155, 4,112 | 1.7 |

Credit halved the packets that the hottest store received at the higher rate. Refusals at contended keys remain: 150 to 1,600 a second. In the
12 s at the end of the lower rate's run, the prototype served only 98.3%, against 99.5%; that was not traced.

## Running the full size

- It holds 984 cores, or 16.4 core-hours a minute. Starting the machines took 5 minutes, copying 28 MB one more, and fetching 75 s in four parts.
- Each `bench` takes 55 s to set up and 20 s to check. Stop at once if any load process exits. The recorder needs a new file for each history.
- `deploy/machines/sample.py` now samples the shares above, and `summarize.py` prints their distribution over the machines. These runs used a second sampler for them.
