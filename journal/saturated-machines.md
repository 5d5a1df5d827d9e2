# Relieving saturated machines

## Problem

The [rehearsal](rehearsal.md) collapsed when its hottest region was on a slow machine. In one run, two stores served that region with
about 7,400 requests a second each. One machine was 93% busy, and the other 58%. A third store was 84% busy with 1,400 requests. The same machines
were slow in every period. The scheduler saw none of this, since its costs are estimates. It also never moved a store's
hottest region, and moved nothing from a store that lagged or had a voter down.

## Decision

Each store reports its machine's utilization over 2 s, with stolen time and other processes. Every 4 s, a store that was over 75% twice
gives up to four replicas or leaderships to stores that would stay 10 points below it. The prediction scales the measured utilization
by the square root of the cost's change. That exponent is a compromise: a store with three times the cost was 1.3 times as busy, but a zone's loss added a
third to the cost and a fifth to the utilization.

| Option | Result |
| --- | --- |
| Weigh every cost by the machine's measured speed | Not built. Stores that share a machine would all get the same weighted cost, and noise of 15% would exceed the threshold of 25% |
| Close the homes of a saturated store | Not built. A sixth of 75 stores were saturated, which would close 43% of the homes |
| Move whole regions between homes | Not built. It takes three moves for one slow store, and a home is as slow as its slowest machine |
| **Move one replica, and keep counting its cost at the former store for 10 minutes** | Chosen. The estimating planners then do not undo it. Each such move can add a busy link to the other two voters |
| Move replicas while a zone is down | Not built. The joint configuration would need all three live stores. Only leaderships change then |

Among 300 mock stores, whose speeds differed by up to 2.7 times, the 90th percentile of the utilization fell from 87% to 74% in 32 s. The moves ended after 80 s.

**A bug found in the samples:** a saturated loop ran 27 to 83 batches a second. The load monitor took fewer than 100 for an idle store, and reported no load to the tick.

**Question for separate machines:** does this alone keep the rehearsal from collapsing, beside the previous build in the same cluster? On one
machine all stores report the same utilization.

## The answer (commit 1e473f12)

Yes, in one run of each build. The load ran for 105 s, and a zone was cut off for 25 s. The clients were those of the collapses. The round trip was 3.3 to 4.2 ms, and 31 to 62 ms at p99.

| Build, in order | Served | Worst lag, s | Read p50, p99 before the fault, ms | With the zone cut off | Busiest machine before the fault |
| --- | --- | --- | --- | --- | --- |
| With relief | 99.38% | 1.2 | 56, 232 | 161, 553 | 87% |
| Without | 95.49% | 2.2 | 85, 698 | 98, 6,062 | 91% |

The scheduler made about 90 relocations in the first minute. The slowest machine ended with no hot region, and was still 75% busy. The hottest region's leader stayed at 86%.

**More replicas for reads were not built.** A non-voting replica needs its own kind of claim, route and move. One key's reads are instead joined in the client.
