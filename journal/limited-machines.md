# A model of small machines on one host

**Problem.** On [300 machines](full-size-run-of-0.4.0.md), packets took 37% of a store's machine, the hosts took 17%, and a round trip took 3 ms. On
loopback a packet costs about 5 µs, so no local test showed what limited that run, and each question cost hundreds of core-hours.

`tests/processes/stress/faults_at_peak_load.py` now runs the main job on up to 30 stores with those limits, through a cold start and the failure and return
of a store, the timestamp leader and a zone. `limited_cluster.py` builds the machines.

## Options

| Limit | Option | Result |
| --- | --- | --- |
| Delay | `tc netem` | The test kernel lacks it, and so could other CI machines |
| | A TCP proxy | It merges packets and hides acknowledgements, which are a third of the packets |
| | **A tunnel process between two TUN devices** | Chosen. It needs only `CONFIG_TUN` |
| A packet's cost | A preloaded library that spins in `send` and `recv` | It charges the calling thread, only for the calls that it wraps, and nothing for acknowledgements or dials. The overload scripts use it |
| | **The tunnel spins until each packet has taken 56 µs** | Chosen. As on the real machines, the tunnel competes with the store for its core, and packets queue in it |
| CPU | A quota over all cores | The kernel hands out quota in slices of 5 ms for each core, so a small one is throttled early. Rejected without a measurement |
| | **Two stores on one core, each with a quota of 5 ms in 10** | Chosen. Without the quota, a store would gain its neighbor's time when that one's zone fails |
| Stalls | **`SIGSTOP` for the store and its tunnel** | 15 ms on average. The stores' shares are exponential, with a mean of 10% |

A zone of ten stores would not use relays, so a hidden setting, `max_direct_stores`, lowers that threshold to four.

It cannot show the worst of 300 machines, correlated stalls, a store with two cores, or 40 TB. Only counts and ratios carry over.

## The benchmark's processes

At full size, 90 load processes started up to 22 s apart. At each barrier, every process read the 90 rows one after another, and the last ones did so
beside the load of the first, at 250 ms a read. Process 0 now reads the rows concurrently and answers with one row, which names a start time as a
cluster timestamp. The timelines of all processes therefore agree, to within a timestamp's latency.

When nine processes failed in a preload, the other 81 waited for half an hour. A failing process now writes its error to a row that all poll. A killed one is
noticed by its heartbeats. Those count as missed only while the observer's own writes succeed, since the cluster under test carries them, and its outage must not end the run.

The partition of that run took 3 s to reach every machine, which added about 2.5 s to the lag. `run.sh at UNIX_TIME isolate-zone` applies one firewall rule on the zone's machines at one time.
