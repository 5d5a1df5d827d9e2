# Starting a large cluster

## Problem

300 stores did not start within 280 s on four cores. After 40 s they had 51,000 connections, more than one for each pair, and opened 6,400 a second.
Each cause was a reaction to a late member that made the members later.

| Cause | Now |
| --- | --- |
| After 3 s without its registration, a store probed every other one, 20 times a second | Beyond 20 stores it waits 50 ms more for each, and a round takes 2 ms for each of its requests |
| Before its first round, a store took itself for one without neighbors. It probed 24 random stores for a partition, each through three members too | The control knows its neighbors from the start |
| A late topology was hedged through 12 random stores every 1.25 s | The delay is 15 ms for each node, up to 3.75 s |
| A store with a dead neighbor fetched the whole topology twice a second | Once in 10 ms for each node, so all stores together ask 100 times a second |
| Stores polled ten times a second for `torpor init` | The interval grows to 500 ms. More would start the stores so far apart that they hold elections |
| With 10 million regions, each leader hashed all split keys in one step, and was deposed meanwhile. `init` never ended | The hash grows with each staged page |

The first fix alone left 26,000 connections, and no start within 60 s.

**A wrong guess:** that 300 stores can run on four cores. 99 idle stores took 1.9 cores, mostly for their checks. With all fixes, 150
start there in 43 s, but saturate the cores and keep suspecting each other.

**Question for one machine of 32 free cores:** do 300 stores start, fail over and restart, and do 10 million idle regions on 30
stores serve from their start?

## 300 stores

`torpor bench scenario failover --stores 300 --regions 2000000 --memory 128MB --workers 1 --restart --in-turn --node
store-1,placement-leader --zone zone-b`, one run each. The cluster served after about 25 s.

| Data | Operations/s | Lag: store killed | Leader | Zone | The zone's campaigns, wake-ups |
| --- | --- | --- | --- | --- | --- |
| In memory | 5,500, of which 99.94% were served | 0.51 s | 0.42 s | 0.77 s | 667,000; 40,000 |
| On one saturated disk, with a quarter of the CPU time stolen | 11,000, which saturated the one load thread | 0.64 s | 1.6 s | 39 s | 3,470,000; 1,370,000 |

**Open:** in the second run each region campaigned five times, and the cluster had not recovered 25 s later.

## 10 million regions on 30 stores

Each store had a million replicas, one worker and about one core, and the data was in memory.

| Start | Result |
| --- | --- |
| `torpor cluster up`, before the hash was fixed; twice | No regions after 150 s and 73 s |
| `torpor cluster up` | Every region had a leader after 27 s. A put succeeded at once, and 7 s later the cluster was healthy. An idle store took 0.02 cores, 570 MB and 17 KB/s |
| `bench scenario failover`; twice | A request timed out, or the run made no progress. In the run with logs, stores reported `worker_stalled` and kept suspecting each other, at full CPU |
| The same, with a grace period that covers the first exchange of claims | The same, only it began after the first resolved timestamps. Not merged |

### The collapse

Such a cluster collapsed as soon as its cores were short, and did not recover in two minutes, although it held almost no elections.
Two guesses were wrong: the first exchange of claims, and the scenario's feed. Fewer stores with as many replicas each did not collapse
on one core each. 15 stores on six cores did, and there `perf` showed 85% of a worker in `reconcile_regions`.

Every change of a neighbor's status made the worker reconcile up to 65,536 regions at once. With 14 neighbors, those changes arrived
faster than that, and the round waited behind their queue. The store then reported `worker_stalled`, which changed the status at 14 neighbors.

Now a change only marks the regions. The worker reconciles 4,096 in each batch, however many changes are queued, and the awake ones first.

| `bench scenario failover --workers 1 --rate 2000`, on cores that other work shared | Before | After |
| --- | --- | --- |
| 15 stores, 4 million regions, six cores | Collapsed before the load | Served everything. The killed store lagged by 4.0 s |
| 30 stores, 10 million regions, data in memory | The same, on 20 cores | On 32 nearly free cores: resolved after 31 s, served everything, and the killed store lagged by 2.6 s |

Each cell is one run. Three stores with 2 million replicas and four workers each, on 16 shared cores, still lagged by 4.5 s, with the workers
40% busy. A larger limit on the campaigns in progress was not tried. An election in a list costs about 19 µs of the workers' time, with the feed's move to the new leader.
