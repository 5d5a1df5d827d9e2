# Simulator

`torpor-sim` runs a whole cluster on one thread in virtual time. Stores, placement members, routers,
coordinators, feed consumers, the write-ahead log and the witnesses are the production code. Only the
sockets, threads, clocks and disks are simulated, and the engine is `MemoryEngine`. A seed determines
everything, so a run replays exactly at the same commit.

```sh
cargo test --release -p torpor-sim                          # fixed seeds, scripts and checker tests
scripts/run-seeds.sh 0..50000                               # the long run, on every core
cargo run --release -p torpor-sim -- replay --seed 7 --region 2 --from 10 --until 12.5
```

The script builds the simulator with profile-guided optimization, which needs an `llvm-profdata` of the compiler's LLVM
version, and calls `torpor-sim run --seeds`. `run` prints each failing seed with its replay command, a table of the branches that the runs
reached, and the last events of the first failure. It exits non-zero if a seed fails.

| Option | Command | Meaning |
| --- | --- | --- |
| `--seeds A..B` | `run` | The seeds A to B − 1 |
| `--profile P` | `run` | Only the seeds of one profile: `general`, `restarts`, `restores` or `transfers` |
| `--jobs N` | `run` | Threads; the default is one per core |
| `--max-failures N` | `run` | Stops after N failing seeds; the default is 20 |
| `--digests` | `run` | Prints only a hash of each seed's events, packets, log records, client results and counters |
| `--seconds N` | both | Simulated time of load and faults; the default is 60 |
| `--region R`, `--node N` | `replay` | Only the lines about this region, or that involve this node |
| `--from T`, `--until T` | `replay` | Only the lines between these simulated seconds |
| `--verbose` | `replay` | Also checks without claims, timestamp batches, feed polls and control messages |

In a trace, nodes 1 to 3 are the founding placement members, stores and later members follow from 4, and clients from 20. Lines
with `***` are faults and process starts, and no filter removes them. A transaction's `origin` is its
number in violation messages.

## What a seed draws

| Part | Values |
| --- | --- |
| Cluster | 3 to 7 stores with 1 to 3 workers each, 2 to 36 regions, 3 placement members, 6 clients |
| Delays | Up to 10 ms between zones, 15 ms per disk operation, and 3 ms (rarely 30 ms) until a thread runs |
| Tuning | Log tails, chunks, frames, queues, and claim and campaign limits are each tiny, small or the default. Store timeouts keep their defaults, except that hibernation can be early. A third of the seeds redraw each size and delay from the range of the simulated data, so that runs cross the thresholds |
| Operations | Gets at any replica, multi-key gets, paged scans in both directions, past and bounded-staleness reads, blind and conditional writes, and interactive transactions in one or several regions. A commit can be sent up to three times, up to 4 s apart. Clients and stores both issue them, in bursts, on a few hot keys, with idle phases |
| Contention | In half of the seeds, bursts of up to 64 transactions on one to three keys: blind writes, and read-modify-writes through the runner, which reserves. Every one must end. The first burst precedes all faults, and each of its transactions must commit, be refused as contended, or outlast a retry window of 5 s |
| Consumers | One per-region consumer of all keys, and usually a second one: ordered or not, slow or not, on ranges that end inside regions. They die and resume from their checkpoints. Some read a named feed, which may neither lose an acknowledgement nor fall below the collection point |
| Region changes | In most runs an operator splits, merges, moves, transfers leadership, drains, adds up to two stores and removes one. Balancing and automatic merging are each on in half of the runs. The split size can be 400 bytes, and the retention, the retry window and the timeout for a down store 5 s. A store that loses its disk is replaced under a new identity |
| Member changes | A fifth of the runs replace one to three placement members, and most crash the leader, the successor or all members during a replacement. In four of five runs, a member that loses its disk rejoins under a new identity |
| Network faults | Isolation of a node or a zone; cuts from peers, from placement or from clients; one-way and random partitions; loss, delay and reordering; holding all messages or one kind; broken connections |
| Process faults | Pauses of a process or of one worker; hand-overs; kills; power loss on a node, a zone or the cluster, which loses or tears unsynced writes |
| Disk and clock faults | Slow, hung and full disks; one old or empty disk per run; clock steps of up to an hour, also for a majority of the members |

Each seed uses a random subset of the operations and faults (swarm testing), with up to five faults at
once. Faults prefer the leaders of busy regions. Some wait for a step of a protocol, such as a granted
vote, a snapshot chunk, a merge report or a request to commit, and then hit its sender or receiver.

Every eighth seed, from 7 on, has the profile `restarts`: two or three workers, a retention of 1 s, and dense splits, merges and
deletes. Most of its faults are crashes, which follow a split, a merge, a start or a step of a checkpoint. Half of the workers begin
each checkpoint up to 6 s late, unless a snapshot waits for it. In every seed, a crash can keep any subset of the unflushed region records.

Every eighth seed, from 3 on, has the profile `restores`. A partition leaves one store, one member or one zone with a few partners,
and their disks are copied. After a write or an election they start from the copies on the other side, and the partners return in
stages. Such a disk may serve. A restored node or a superseded partner that stops is replaced, and any other stop fails the run. In
some episodes the zone keeps its disks, and only then does the operator attest its waiting member.

Every sixteenth seed, from 13 on, has the profile `transfers`: six stores, dense and slow moves, up to 24 rows of 100 bytes in a region,
and a retention of at most 4 s. A pull then has many chunks, and its region's history expires while it runs. The faults are the general ones.

After the faults end, a quarter of the runs cut all power once more. Then an *audit* reads every
replica and the retained change feed. The committed transactions are those that were acknowledged and
those that reached any store's engine. Their replay in timestamp order is the model that the checkers
use. Resolved timestamps and feeds are checked per key span, cut at every boundary that a region has had.

## Checkers

Each is one module in `crates/torpor-sim/src/checker/`. A panic in any code also fails the seed.

| File | Property |
| --- | --- |
| `durability.rs` | P1. Every acknowledged version within the retention is in the final feed, and every replica ends equal to the model. A node on a copy that every witness can detect sends nothing but witness messages and errors |
| `restart.rs` | At each start of a store, no replica has lost a version that it has applied, or regained an older one |
| `fresh_reads.rs` | P2. Each key of a fresh read reflects the writes acknowledged before the read began |
| `resolved_safety.rs` | P3. No value falls, and every write at or below a published value was sent and delivered before it |
| `resolved_freshness.rs` | P4. A region that has been reachable for 3 s lags by at most 3 s, at every instant |
| `silence/` | P5. Every message of a region is charged to a [budget](#message-budgets), and two stores exchange about one check per round |
| `overload.rs` | In each second of a long [overload](#cpu-time-and-overloads), at least as many requests succeed as in the second before it. From 3 s after it, every light request succeeds within twice the earlier latency plus 100 ms |
| `serializability.rs` | Reads, conditions and conflicts agree with the model, and every operation has a point in timestamp order that agrees with real time. A transaction takes effect at most once, and never after it was reported as failed. All of its tries get the same outcome |
| `feed.rs` | Every subscription receives exactly the model's writes, in order, before the resolved timestamp that covers them. It ends only by falling behind the retention |
| `recovery.rs` | After the last repair, every node serves within 5 s, and within 30 s every change and replacement has ended and every removed store is empty. Then every region commits, alone and with another, and every replica answers, each within 5 s. A change that those writes complete has the rest of the 30 s, and the writes are then repeated |

P4 uses these definitions:

- A region is *reachable* while two of its replicas run and reach each other, one of the two reaches
  the timestamp service, and one the consumer. It must be the same two for the 3 s. The third replica
  may do anything. If the replicas changed in that time, each configuration needs such a pair.
- The consumer must also reach an initial server, or a node that ran for 500 ms while it still reached one that it knew.
- A node *runs* if it has passed its witnesses, is not paused, and its disk takes at most 50 ms longer
  than usual. Two nodes *reach* each other if each direction loses at most 2% of the messages and adds at most
  200 ms, or 50 ms if it reorders. Overlapping faults add up. A broken connection does not interrupt that.
  The checker thus demands more than the [limit](../../docs/limits.md#time) of 200 ms for a round trip between zones.
- A store reaches the *timestamp service* if it reaches one of two members that reach each other. If
  one member's clock is wrong, the other two must reach each other. While a member is being replaced, it counts only
  together with its successor.
- While a consumer reads a backlog from before its own start, the bound applies to the time between
  two values.

The branch table also counts reachable stalls above 1, 1.5, 2 and 2.5 s, which shows the margin.

### Message budgets

Each cause grants its region a number of messages and a deadline. No message adds to a budget.

| Cause | Messages | Time |
| --- | --- | --- |
| A write request | 24 | 2 s |
| A lock request, or a lock of a split's parent | 24, and 6 per round | 4 s |
| A command for a change, or a new epoch | 48 | 4 s, and while a move lasts |
| A lost leader: it has no majority, or lacks timestamps that another voter may have | 48 | 4 s |
| The return of a replica that has missed something | 24 | 4 s |
| A transfer from a leader with degraded links, or to the preferred leader | 48, in at most two tries | 2 s each |
| A read request, for the messages of reads only | 48 | 2 s, or 5 s with a reservation |

- A transfer starts with a handover or a vote request. The preferred leader must have been back for 1 s, and the return
  must start within twice `leader_return_delay` plus 4 s of the last fault.
- The size of the region's data bounds the pulls and chunks of a snapshot. The deadlines count from the last one.
- An open budget stays open and earns 6 messages per round while the leader is lost, or a replica is *impaired*: neither
  reached, nor down or cut off. For a change or a return, so it does while a full disk refuses a snapshot or a removed replica cannot ask
  the directory. A write or a lock also waits for timestamps.
- A follower that is down or cut off, mild loss or delay, and a fault among the placement members grant no append.
- A store that becomes isolated without unfinished work sends nothing. It has 300 ms for a message that was due, or
  after another fault among the voters.
- A store sends each neighbor at most 48 checks in 4 s. Around a fault, a change or a return of leadership the limit is 160.

Once a second, the checker is asked about two made-up messages from each idle region whose voters are connected. The branch
table counts those that it accepts under `silence`, and `tests/seeds.rs` limits their share.

## CPU time and overloads

A store's thread is busy for a virtual time that follows what it did: 1 µs for each input, 4 µs for each packet or log
record, 3 µs for each key, and 2 ns for each byte. Workers have the server's queues and batch limits.

During an overload the stores' cores are 64 times slower, and `ClusterConfig::with_scaled_limits` divides the limits of
cost and size by 64. An open-loop load of 400 to 3,000 requests a second is then several times the capacity. Its kinds are
gets, scans, and small, large, wide and cross-region puts.

15% of the seeds have these limits. They add bursts of 300 ms among their faults, and one overload of 5 s after the
recovery, beside a light load. Every checker applies meanwhile. `Cluster::run_overload` does the same in a script.

## Scripts

A script builds a `Cluster` and drives it step by step. Time passes only in the calls that wait.
`verify` repairs all faults and runs every checker on what the script did.

```rust
let mut cluster = Cluster::new(ClusterConfig::default());
let (region, key) = (RegionId(1), get_key(RegionId(1), 0));
let leader = cluster.get_leader(region);
let followers = cluster.get_replica_stores(region) - leader;

cluster.inject(Fault::CutLinks(Links::between(leader, followers)));
cluster.put(&key, "new").unwrap();
assert!(cluster.get(&key, leader).is_err());
cluster.verify();
```

| Purpose | Methods of `Cluster` |
| --- | --- |
| Faults | `inject`, `repair`, `repair_all`, `break_connections`, `copy_disk`, `create_empty_disk`, `replace_disk`, `start_checkpoint`, `start_skewed_checkpoint`, `flush_engine` |
| Time | `advance`, `run_until`, `wait_for_message`, `wait_for_task` |
| Requests | `put`, `get`, `start_get`, `start_consumer`, and `spawn` or `execute` for any code on a `Session` |
| Changes | `operate`, `start_operation`, `send_command`, `start_join`, `finish_join`, `start_member_replacement`, `start_member_rejoin`, `finish_member_join` |
| Inspection | `get_regions`, `find_region`, `get_leader`, `get_placement_leader`, `get_members`, `get_serving_nodes`, `query_replica`, `count_raft_messages`, `get_coverage` |

`Fault::HoldMessages` takes a filter from `torpor_sim::filters`, and its repair releases the messages.
Set `ClusterConfig::trace_filter` to see more than the faults when `verify` fails.
`ClusterConfig::default()` has balancing and automatic merging off. `crates/torpor-sim/tests/` has more
examples.

## Limits

- `torpor-server`, gRPC, RocksDB and the wire encoding are not run. The simulator has its own driver.
- Only stores take CPU time, and each thread has its own core. The runs are too small to find a wake-up storm at scale.
- A starting process is told the current placement members. A real one reads them from its data directory and its endpoints.
- The long run [does not pass yet](../gaps-of-0.2.0.md#known-gaps), although no seed violates a safety property.
  [The journal](../bugs/failing-seeds.md) lists the seeds, and [`known_gaps.rs`](../../crates/torpor-sim/tests/hazards/known_gaps.rs) scripts some of the open causes.
