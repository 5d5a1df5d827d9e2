# The recorded lags, run again

All runs had eight cores and a high priority on a machine at load averages of 90 to 190, whose disk was shared. Each figure is one run, on
various builds after the fixes for [a feed's start](bugs/feed-start-lag.md).

## The independent audit

It partitions real processes under load, and kept the cores 82 to 100% busy. It reported no lost write, wrong answer or broken silence.

| Scenario | Worst lag, s |
| --- | --- |
| Partitions; random cuts; lossy links and crashes; an idle cluster | 1.7; 2.0; 1.6; 1.7 |
| Region changes; overlapping faults; degraded nodes | 2.1; 2.6; 2.2 |
| Old disks | 1.66 |
| Drains with a short retention | **4.6** beside other tests, then 2.0. Not diagnosed |
| Ten operators change regions during random cuts and rotating isolation | **3.6**, then 2.7 |
| Degraded nodes at 2,000 operations/s | **3.4** |
| 20,000 regions | **5.3** under rotating isolation, and 1.8 under its other faults |

**Open: two elections of 20,000 regions within 4.5 s.** One store leads them all and is cut off, and the other voter has just returned and missed the previous election.
The profile is flat, and the cores are saturated. With only this fault, 26897c9 had 2.1 s, and a build from before 55613ae had 2.0 s. Five runs of later builds had
5.2 to 8.7 s, one of them without the consumer's fixes. That looked like a regression, but the
later binaries were incremental builds, which are slower. In one further run each, on eight cores that were 92 to 94% busy, 53428db lagged
by 7.0 s, its incremental build by 14.9 s, and 575c4bd by 2.7 s. So the lag follows the lack of CPU time, and varies widely.

**A zone that has missed a chain of splits returns while another is cut off.** The children had no leader for 3.4 s. They
[waited for a checkpoint](bugs/child-waits-for-checkpoint.md).

**Open: a feed that starts at a store whose large packets are dropped** took 3.4 s after the repair. The guess is a route load, whose hedges are sent once in 5 s.

## Earlier records

The methods are `torpor bench scenario` unless stated. `overload` had `--regions 1000`.

| Record | Method | Result |
| --- | --- | --- |
| Stale routes from a cut-off member, a late directory, a replica far behind | Their simulator scripts, and seed 460359 | They pass |
| A reconnected store's feed lagged 4.2 s | The audit's partitions and lossy links | At most 1.7 s |
| A feed whose poll times out is not live | Not forced | Unchanged, except that a poll now outlasts a slow transfer |
| Many consumers, up to 12.9 s | `overload`: `many-feeds`, `many-old-values` | 1.0 and 0.9 s |
| The same on a starved core | `many-feeds`, with five busy loops on one store's core | **3.5 s**, 334 elections, and 0.2 s at the end |
| A resume, 3.3 s | `feed-resume --warm-up 45s --preload 500MB --rate 27500 --threads 2`, a quarter of the load and the cores | 0.36 s |
| Overwrites, 6.5 s | `overwrite --retention 2m --memory 256MB`, for 5 minutes instead of 30 | 0.51 s, no error |
| Overload, up to 28.8 s | `failover --fault none --rate 250000`: half was sent, and 24% served | 1.3 s, no election |
| Transactions of 8 MB, 702 elections | `overload --case large-txns --duration 30s` | **3.3 s and 403 elections**, then 1.0 s and none. The cause is still unknown. Four later runs had 0.77 to 0.93 s, while no sync of a separate probe took over 0.25 s |
| A slow consumer of old values costs writers | `many-keys` with and without `--consumer-pause 500ms` | **65 against 108 a second**, with no congested round: it takes CPU time |
| A light client fails beside a heavy one | `queue-head` for 10 and 30 s; `greedy-client` | **12 of 2,173 and 73 of 6,185** were refused; none |
| Some clients of one key commit nothing | `contention --duration 10s` | **Still 0** with 1,000 and 2,000 clients. At 89 to 124 commits a second, there were only 0.4 to 1.2 turns for each |
| Slow reads for 10 s after a zone's return | `failover --fault pause --stores 6 --zone zone-a --rate 30000` | Read p99 of 346 ms in the first second, then at most 144 ms |
| A write is refused after the last repair | Seeds 632667 and 647039, and 7300000..7300600 | They pass. The [cause](routing-limits.md) is in the check, and can recur |
| A failover with 2,000,000 replicas | `failover --fault pause --regions 2000000 --rate 5000` | **6.7 s**, and 8.2 s for 26897c9. Two runs on a busier machine had 17.6 s and, at twice the rate, 9.6 s. Both lagged before the fault |

In that failover, only 78,000 elections were won, of 667,000 regions, so the store's return ended the stall. On these cores the elections are the limit, and no change to the consumer reaches 3 s.

## The audit before 0.3.0

Each is one run on seven shared cores that were 93 to 100% busy. None had another violation than lag. At 4eb81b77, eight of ten scenarios passed.
`many-regions` lagged by 5.5 s under rotating isolation, and `overlapping-faults` by 4.4 s. Neither was diagnosed. At ff7dd3ce, six scenarios ran and passed,
`overlapping-faults` among them, which shows no fix. `many-regions` was not run again.

## The audit at 70d16637

Each is one run with the default rates, on seven cores that a compiler shared at times.

| Scenario | Cores busy, % | Largest lag, s | Violations |
| --- | --- | --- | --- |
| `partitions` | 95 | 1.8 | |
| `random-cuts` | 85 | 1.9 | |
| `links-and-crashes` | 80 | 1.7 | |
| `degraded-nodes` | 81 | 2.5 | |
| `many-regions` | 76 | **12.0** under rotating isolation, and otherwise 2.0 | Lag, [since fixed](bugs/missed-election-wakes-regions.md) |
| `region-changes` | 85 | 1.8 | The audit's own: its setup sent its only read to a store without a replica |
| `collection` | 87 | 2.3 | [A late expiry](bugs/late-expiry-during-drain.md) |
| `overlapping-faults` | 88 | 2.2 | That of `region-changes` |
| `old-disks` | 99 | 2.6 | |
| `silence` | | 1.6 | |

With the fixes of elections that followed, `many-regions` passed with 1.9 s on cores that were 96% busy. `collection` had 2.9 s under overlapping faults, and late expiries again.
