# Separate machines

## Power loss (commit 7ae2d39)

Nine stores and three placement members on two-core virtual machines in three zones, and one four-core
load machine. The network's round trip was about 3 ms, through tunnels that use the machines' own cores.
60,000 regions, so 20,000 replicas per store. A power loss kills the processes without closing their
connections, and drops every write that was not synced. `deploy/machines/run.sh` started the nodes.

Each run had two loads at once: `torpor bench` at 5,500 operations/s, which reads every written row back,
and `torpor-faults record` with 24 clients on contended keys, checked afterwards. One run each.

| Fault, restarted after 4 to 5 s | Acknowledged and lost | Violations | Errors in `bench` | Worst lag |
| --- | --- | --- | --- | --- |
| One store | 0 | 0 | 0 | Within the next row's figure |
| A zone: three stores and the first placement leader | 0 | 0 | 0 | 1.68 s in `bench`, 1.36 s in the recorder |
| Every store, then every placement member a moment later | 0 | 0 | 26 of 237,000 timed out | 9.2 s, the length of the outage |

The recorder had 7,581 and 5,137 acknowledged transactions, and 53 and 43 that committed without an
acknowledgement. No node logged a warning, and none took its own disk for an old one.

## Remora's load per store

At 16,500 operations/s, which is 1,833 per store: no error, 256 µs of server CPU per operation without
the tunnels, read p50 / p99 10.7 / 45 ms, transaction 23 / 106 ms, lag p99 309 ms. One run. The single load
machine carried all the traffic through its tunnel, so the latencies are upper bounds.

A first run passed `--ranges 300000` to a cluster of 60,000 regions. Four fifths of the load then fell
on the last region, and the run says nothing about the cluster, except that it split that region.

## Plan of the run with 300 stores

Three members of 8 cores, 300 stores of 2, 60 load machines of 4 and one of 4 for the recorder: 868 cores, or 14.5
core-hours a minute. The limit is 23 minutes, 335 core-hours. Every node gets `--memory 4GiB --peer-send-interval 6ms`,
and every `bench` gets `--partition-feed --ranges 2000000 --seed 500 --preload 200GB`.

| Minutes | Step, through `deploy/machines/run.sh` |
| --- | --- |
| 5 | Start the machines |
| 1 | `sample`, `start`, `init --regions 2000000` |
| 5 | `bench --threads 1 --timeout 60s --idle 20s --rate 137500 --duration 25s`: the preload, and a quarter of the load |
| 3 | `bench --reuse-preload --threads 2 --rate 550000 --warm-up 20s --duration 60s` |
| 5 | The same for 190 s beside `torpor-faults record`, with the five faults about 25 s apart and the zone last |
| 2 | Kill and remove one store, and time its repair. Run `torpor backup` for 20 s |

Fetch the samples, the ends of the nodes' logs, the reports and the recorder's verdict after each step.

## Plan of the run with 930 stores

Starting 1,000 machines takes about 11 minutes and 190 core-hours, and 320 remain. So: three members of 8 cores, 930
stores of one and 30 load machines of 3, which is 963 machines and 17.4 core-hours a minute, for at most 18 minutes.
Every node gets `--memory 2GiB --peer-send-interval 6ms`. A run on 30 stores with the same 30 consumers comes first.

| Minutes | Step |
| --- | --- |
| 12 | Start the machines and copy the binary |
| 1 | `sample`, `start`, `init --regions 6200000` |
| 3 | One `bench --workload sparse.toml --preload 1MB --idle 40s --rate 150000 --duration 45s`. Stop a store 22 s into the load |
| 1 | Fetch the members, the load machines and 90 stores. The other stores summarize their own samples |

One-key operations are chosen because there is one attempt, and the Remora mix overloaded its hottest stores on two cores.
