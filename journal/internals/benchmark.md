# Benchmark

`torpor bench` offers a workload to a cluster, measures latency and resolved lag, and checks every
answer. It exits non-zero if a check finds a violation or cannot be completed. It runs on Linux.

```sh
torpor cluster up --regions 10000 --detach
torpor bench                                        # the Remora mix: 5,500 operations/s for 30 s
torpor bench --rate 50000 --preload 10GB --json
torpor bench --workload simple --closed-loop 4096   # saturation
torpor bench --find-capacity
```

A run writes only under `bench/`, in keys that hold a tag of its own. It deletes nothing, so it can
be repeated on a cluster that holds other data. A cluster off loopback needs `--allow-remote`.

## Options

| Option | Default | Meaning |
| --- | --- | --- |
| `--workload FILE` | `remora` | A [workload file](#workload-files), or the built-in `remora` or `simple` |
| `--duration` | `30s` | The length of the load, without the preload and the final checks |
| `--warm-up DURATION` | | First load every route, and run the load without measuring it. Its answers are still checked |
| `--idle DURATION` | | Before the load, stay idle with the feed attached |
| `--verbose` | | Print each stage and each second's figures on standard error, also without a terminal |
| `--driver` | `client` | `client` is the batching Rust client, `unary` one plain gRPC call per operation, and `etcd` [another store](#another-store) |
| `--rate OPS` | the workload's | Transactions plus reads per second, as Poisson arrivals in an open loop |
| `--closed-loop N` | | Keep N operations in flight instead |
| `--find-capacity` | | Search for the [capacity](#capacity), starting at `--rate` |
| `--rates OPS,OPS` | | Offer each rate for `--duration` in one session, and report each as a capacity step |
| `--ranges N` | the region count, at least 1,000 | The number of key intervals, whatever the regions are |
| `--preload SIZE` | | Also spread this much data over all ranges, at least one row each |
| `--reuse-preload` | | Skip writing that data, because an earlier run with the same `--preload`, `--ranges`, keys and value sizes wrote it |
| `--seed N` | the workload's | With the same thread count, a seed gives the same arrivals and operations in an open loop |
| `--threads N` | one per 60,000 operations/s | Load threads. The feed consumer has three more |
| `--clients N` | one per thread | The least number of clients, each with its own connections. It is rounded up until all threads and zones have equally many |
| `--zone ZONE` | every zone | Put all clients in one zone |
| `--timeout` | `10s` | The limit of each request. A transaction that conflicts is repeated until it has passed |

## What is measured

| JSON field | Meaning |
| --- | --- |
| `txn_per_s`, `reads_per_s` | Served operations per second. The read inside a transaction is not counted |
| `txn_p50_ms`, `txn_p99_ms`, `txn_max_ms`, and the same for `read` | From the scheduled time to the answer, retries included, over the served operations. Rounded up by less than 1% |
| `resolved_lag_p50_ms`, `resolved_lag_p99_ms`, `resolved_lag_max_ms` | Wall time minus the minimum resolved timestamp, sampled at the consumer every 10 ms. Across machines it includes their clock offset |
| `local_read_fraction` | The share of reads served in the client's zone. An empty scan names no replica, and is left out |
| `feed_events` | Changed keys that the feed delivered during the load |
| `client_pings_per_s`, `client_dials_per_s` | The pings and connection attempts of the Rust clients |
| `server_socket_writes_per_s`, `max_node_socket_writes_per_s`, `client_socket_writes_per_s` | The socket writes of all nodes, the busiest node and the benchmark. A small write is one packet |
| `time_to_full_rate_s` | When the offered rate was first sustained for five seconds, or null. With `--cold-start`, the clients connect only as the load starts |
| `errors`, `errors_by_code`, `served_fraction` | Operations that were not served. `not_sent` means that a load thread was saturated, or already had 65,536 in flight |
| `conflicts` | Transaction attempts that were repeated |
| `violations`, `violation_counts`, `violation_examples`, `incomplete_checks` | The results of the [checks](#what-is-checked) |
| `server_cpu_s`, `server_cpu_us_per_op`, `ops_per_server_core_s` | From `process_cpu_seconds_total` of every node. `null` if a node was down or restarted |
| `client_cpu_us_per_op` | The benchmark's own CPU time: generator, clients, consumer and checks |
| `timeline` | Throughput, latency, lag and errors for each second after `start_unix_ms`, by completion time |

### Capacity

Capacity is the highest rate with read p99 ≤ 10 ms, transaction p99 ≤ 25 ms, resolved lag p99 ≤ 1 s and
at least 99.9% of operations served. `--find-capacity` doubles the rate until a step fails, then
bisects to within 5%. A rate counts as failed only if two steps in a row fail. Each step lasts `--duration`, 10 s by default. The report holds
`capacity_ops_per_s`, the figures of that step, and all `steps`.

### Several processes

Start each process with the same options and its own index. They synchronize and exchange their
results through the cluster. `--rate` and `--closed-loop` are totals, and process 0 prints the merged
report. Each process follows the whole feed to check its own writes, so the stores serve one feed per
process.

```sh
torpor bench --run-id first --processes 2 --process-index 1 --rate 200000 &
torpor bench --run-id first --processes 2 --process-index 0 --rate 200000 --json
```

With `--partition-feed` the processes together follow one feed, which suits a large cluster. Each takes an equal
interval of the ranges. It follows that interval's feed and writes only its shipments, at the interval's share of the
transactions, so the total load is the same. Reads and the accounts of a transfer go to every range. Besides:

- The server CPU time is not reported.
- Each second's lag samples are those of the process with the highest lag.
- A read outside the reader's interval is checked for its checksum, and against the reader's own earlier reads and
  writes, but not against the feed. A change of an account there is checked by `lost_update` in the process that
  follows it, and by the final sum.

## What is checked

Every value names the write that produced it, under a checksum that also covers its key.

| Violation | Meaning |
| --- | --- |
| `stale_read` | A get or scan missed a write that was acknowledged, read or delivered before it began |
| `corrupt_value` | A value fails its checksum, or belongs to another key |
| `uncommitted_read` | A read returned a version that the feed lacks, such as that of a failed write |
| `malformed_scan` | A scan's rows are out of order, out of range or above its limit |
| `real_time_order` | A commit timestamp is not above one that was acknowledged before the commit began |
| `feed_missing` | The resolved timestamp passed an acknowledged write that the feed has not delivered |
| `feed_unexpected` | The feed delivered a write twice, or one that failed |
| `feed_altered` | The feed delivered part of a transaction, other values, or another commit timestamp |
| `feed_out_of_order`, `commit_below_resolved`, `resolved_regression` | The feed's timestamps do not ascend |
| `lost_update` | Another write committed between a transaction's read of a key and its write of that key |
| `account_sum` | A transfer in the feed, or the final snapshot, changes the sum of the accounts |

After the load, every written row and its last events are read back, and the run waits until the feed
has passed a fresh timestamp.

A commit that ends in `outcome_unknown` may take effect at any later time, or never.
Once a read or the feed shows it, it must stay. The gRPC drivers count a broken connection as `unavailable`, so the
checker treats that code alike. After any other error the commit must never appear.

The checks keep 36 bytes for each hot or warm row, and bounded queues. They have these limits:

- Scans are checked against the newest 32 events of a shipment.
- With several processes, another process's write binds a get once this process has seen it in the
  feed or in a read. Scans are checked for the process's own events.
- A read that is answered more than two million versions late is not compared with the feed. It is
  counted in `reads_not_compared_with_feed`.

## Workload files

A workload is a TOML file. An unknown field is an error, and an omitted one takes the value of the
Remora mix. [`workloads/`](../../workloads) holds the Remora mix, the simple mix, and two mixes for [large clusters](../large-clusters.md).

| Field | Default | Meaning |
| --- | --- | --- |
| `seed` | 1 | Selects the hot ranges, arrivals and operations |
| `rate` | 5500 | Operations per second |
| `keys.prefix` | `bench/` | Range `i` holds the keys that start with the prefix and `i` in ten digits |
| `keys.padding_bytes` | 0 | Added to every key |
| `values.min_bytes`, `mean_bytes`, `max_bytes` | 100, 256, 1000 | The minimum (at least 52) plus an exponential variable, truncated at the maximum |
| `values.compression_ratio` | 2.0 | One byte in this many is random |
| `ranges.count` | the region count | As `--ranges` |
| `ranges.hot_fraction`, `min_hot_count` | 0.0015, 30 | The hot ranges, which are scattered and preloaded |
| `ranges.written_fraction` | 0.05 | The hot and warm ranges together. The others get no write |
| `ranges.account_fraction` | 0.1 | The hot ranges that hold accounts instead of shipments; at least two if there are transfers |
| `ranges.rows_per_hot_range`, `rows_per_warm_range` | 1000, 10 | Warm rows are absent until they are written |
| `transactions.weight`, `reads.weight` | 150, 400 | The ratio of transactions to reads |
| `transactions.warm_fraction` | 0.02 | Transactions whose shipment is a uniformly chosen warm row |
| `transactions.range_skew`, `row_skew` | 0.6, 0.6 | Zipf exponents of the hot range and of the row in it; 0 is uniform |
| `reads.skew` | 0.99 | The Zipf exponent over all hot rows |
| `reads.scan_limit` | 10 | The rows of an event scan |
| `transactions.mix`, `reads.mix` | below | Relative weights. A kind that a given table omits has weight 0 |
| `drift.interval`, `step`, `pool_factor` | none | Every `interval`, the hot shipment ranges advance by `step` through a preloaded pool of `pool_factor` times as many |
| `burst.period`, `duration`, `factor` | none | The rate is multiplied by `factor` in the last `duration` of every `period` |

| Kind | Default weight | Operation |
| --- | --- | --- |
| `put` | 0 | Write a shipment's status |
| `append_event` | 70 | Write a shipment's status and append an event |
| `read_modify_write` | 20 | Read a shipment and write it |
| `transfer` | 10 | Write a shipment, and move an amount between accounts in two ranges |
| `hot_get` | 80 | Get a hot row |
| `uniform_get` | 15 | Get a row of any range |
| `event_scan` | 5 | Scan a hot shipment's last events in reverse |

```toml
rate = 20000
drift = { interval = "10s", step = 3, pool_factor = 4 }
burst = { period = "30s", duration = "5s", factor = 3 }
```

## Scenarios

A scenario starts a temporary local cluster, prints one JSON object, and removes the cluster, also on
Ctrl-C. All take `--stores`, `--regions`, `--memory`, `--workers`, `--config` and `--temp-dir`.

### Failover

```sh
torpor bench scenario failover --node store-1                   # kill -9
torpor bench scenario failover --zone zone-a --restart          # kill -9, restart after 4 s
torpor bench scenario failover --stores 6 --regions 40000 --fault pause --in-turn \
    --node store-1,placement-1,placement-2,placement-3          # SIGSTOP each for 4 s
torpor bench scenario failover --stores 30 --fault isolate --probes   # cut every link of store-1
torpor bench scenario failover --fault none                     # a control run
```

The load runs for `--warm-up` (5 s), then for `--fault-duration` (4 s) and `--recovery` (6 s) once per
step. `--node placement-leader` selects the member that leads at that time. The output adds `steps` to
the benchmark's fields, each with its worst lag and its counts of elections, wake-ups, per-region
messages and timestamp requests. `warm_up` holds the same counts before the first fault.
`regions_serve_after_s` is the time from a fault's end until every region's resolved timestamp has passed it.
`--fault isolate` routes all traffic through a TCP proxy in the benchmark's process, which adds latency.

`--probes` adds 500 gets and 500 puts a second, to regions that keep their leader, from a zone in which no store fails.

| Further field | Meaning |
| --- | --- |
| `impact.normal`, `impact.fault`, `impact.recovery` | The probes' latencies, the timestamp requests of the busiest second, and the most regions that the surviving stores led |
| `impact.woken_watched_regions` | Of up to 128 unwritten regions that lose only a follower, those with a replica that was ever awake |
| `stores_serve_after_s`, in each step | From the fault's end until each failed store has answered a read |

### Idle

```sh
torpor bench scenario idle --regions 100000 --duration 30s
```

With a feed attached and every region hibernated, it measures `cpu_cores` and resident memory through
`/proc`, and `network_bytes_per_s` as the TCP payload of each socket of the nodes and the consumer. Other
loopback traffic on the machine is therefore not counted. It needs `ss` from iproute2.
`region_messages` comes from `/metrics`.

### Changes under load

```sh
torpor bench scenario grow --insert 5GB --insert-rate 50MB   # 6 stores, one region, rows in key order
torpor bench scenario remove --preload 10GB                  # 6 stores, 3,000 regions: kill -9, node remove
torpor bench scenario drain --preload 1GB                    # 6 stores: move every replica off one
torpor bench scenario expand --add 3 --preload 1GB           # from 6 to 9 stores
torpor bench scenario restart                                # SIGTERM and restart every node in turn
torpor bench scenario overwrite --duration 30m --retention 30s
```

The load runs for `--warm-up` (10 s), and then until the change is complete. The output adds `before` and `during` to
the benchmark's fields, each with the figures of that period; `before` omits the first second, which connects and loads
routes. A cluster counts as balanced once its scheduler has been
idle for 10 s.

| Scenario | Further fields |
| --- | --- |
| `grow` | `insert_mb_per_s`, `regions`, `balanced_s`. It scans the inserted rows back. |
| `remove` | `repair_s` from the kill until every region has three live voters, `repaired_bytes`, `repair_mb_per_s` |
| `drain` | `drained_s`, `moved_bytes` |
| `expand` | `balanced_s`, the snapshot traffic `moved_bytes`, and the new stores' even share `minimum_bytes` |
| `grow`, `remove`, `expand` | `byte_deviation` and `leader_deviation`: the largest distance of a store from the mean, as a fraction |
| `restart` | `restarts`, with each node's `stop_ms` and `recovery_ms` |
| `overwrite` | The peak memory and disk space in each quarter of the run. Its transactions overwrite rows instead of appending events. |

The scenarios `feed-throughput`, `feed-outage` and `feed-resume` have the same form.
[change-feed.md](../performance-of-0.2.0.md#feeds) describes them.

### Sweep

```sh
torpor bench scenario sweep --stores 30 --regions 2000000 --duration 10s
```

On random 40-byte split keys, it reads every region, writes every region, kills and restarts one store
and then every node. It reports the time and the events of each step, and the idle cost when new, 8 s
after the writes and 8 s after the restart. Then it runs `torpor status`, `torpor feed` and
`torpor feed --per-region --compact` as processes. For each consumer it reports the time to the first resolved
timestamp, CPU time and peak memory, and for the last one the longest stall of any region. Finally it pauses one store
for 4 s, and reports the worst lag during the pause and in the 8 s after it.

### Cold

```sh
torpor bench scenario cold --memory 256MB --preload 2560MB --cold-rate 5000
```

Beside the workload, it reads the preload uniformly, and 64 hot keys 1,000 times a second. In the second half it evicts
the stores' table files from the kernel's page cache every 100 ms. It reports both kinds of latency for each half, and
the peak resident memory of any store since its start.

### Corners

`torpor bench scenario corners` times single requests, one hot key, contended transfers, transactions in
100 regions, 1 MiB values, long scans, scans over deleted and overwritten rows, and many small clients,
through the Rust client, unary gRPC and the command line. It prints one JSON object for each.

### Contention

`torpor bench scenario contention --regions 1000` prints one JSON object for each case, and fails if a counter or a
balance is wrong.

| `case` | Load |
| --- | --- |
| `counter` | 1, 64, 1,000 and 2,000 closed loops increment one key, through one Rust client and one gRPC channel |
| `transfer` | 1 and 32 loops increment two of eight keys, each in its own region |
| `burst` | 200 writes a second across regions to one key, and one burst of 1,000 |
| `hot_transfers` | `workloads/hot-transfers.toml` in a closed loop, which gives the hottest row's capacity, and then at 0.25, 1, 3 and 10 times that. 200 read-modify-writes a second go to other keys of that row's region |

### Overload

`torpor bench scenario overload --regions 1000` runs each load on a new cluster, with each store pinned to one core, beside a
feed of all keys and a light client. `--case` selects loads, and `--scale` multiplies them. `--consumer-pause 500ms` adds a
consumer of old values that stops for that long after each resolved timestamp. Its lag is not reported.

| `--case` | Load |
| --- | --- |
| `unary`, `batch` | Puts and gets at one store: 30,000 calls in flight, or 100 `Batch` streams |
| `greedy-client` | 50,000 puts and gets in flight from one Rust client |
| `large-values`, `unary-large-values` | 250 puts of 1 MB a second |
| `large-burst` | 30 such puts a second, and 500 at once |
| `large-txns`, `many-keys`, `many-regions` | In flight: 32 transactions of 8 MB, 1,000 of 1,000 keys, or 200 in 1,000 regions |
| `scan-burst` | 1,000 pages of 10,000 rows at once |
| `queue-head` | Scans behind 90,000 deleted rows: 20 a second, and 2,000 at once |
| `import`, `imports`, `restore` | 3 million rows of 19 bytes; `imports` divides them among four |
| `multi-gets`, `slow-feeds` | 100 multi-gets of 30 MB in flight, or 160 `Feed` calls that read one message a second |
| `old-values`, `many-old-values`, `many-feeds` | 1,000 transactions in flight: of 150 keys with 4 or 16 consumers of old values, or of 10 keys with 31 consumers |
| `late-feeds` | 200 transactions of 150 keys a second, beside a slow, a hung and a replaying consumer of old values |

### Demo

`torpor demo` runs the Remora mix, kills `store-1` halfway, and judges each promise.

| Promise | Evidence |
| --- | --- |
| P1 Durability | Every written row is read back while the store is still down |
| P2 Fresh reads | No read is stale, corrupt or uncommitted |
| P3 Resolved timestamp safety | No commit is at or below a published resolved timestamp, which never falls |
| P4 Resolved timestamp freshness | The worst lag is at most 3 s |
| P5 Silence | `torpor_region_messages_total` stays constant for 3 idle seconds with the feed attached |

## Another store

The generator reaches a store through the [`Store`](../../crates/torpor-bench/src/store.rs) trait.
[`torpor_store.rs`](../../crates/torpor-bench/src/torpor_store.rs) implements it with the Rust client.

The Cargo feature `etcd` adds `--driver etcd`, for workloads of puts and gets. A revision stands for a
timestamp, so every check applies, but the resolved lag has no meaning.
[`scripts/compare-with-etcd.sh`](../../scripts/compare-with-etcd.sh) runs the simple mix on both stores.

## Separate machines

[`deploy/machines/run.sh`](../../deploy/machines/run.sh) starts the nodes, creates the cluster and runs the
benchmark from a plain list of roles, zones and addresses. Every machine runs the same command.
[large-clusters.md](../large-clusters.md#procedure) has the procedure and its results.
