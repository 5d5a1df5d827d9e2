# Testing

| Command | What it runs |
| --- | --- |
| `make test` | Every test, with the scripts below, fixed [simulator](simulator.md) seeds and the short fault suite |
| `make fault-test` | The long fault suite on real processes ([guarantees](../../docs/guarantees.md)) |
| `make mutation-test` | The mutation checks |
| `make fuzz` | The [decoders](#fuzzing) under libFuzzer, for `FUZZ_SECONDS` (600) |

## Hazard scripts

[`crates/torpor-sim/tests/hazards`](../../crates/torpor-sim/tests/hazards) restates public bugs of TiKV, PD,
TiCDC and etcd as deterministic scripts on the simulator.

```sh
cargo test --release -p torpor-sim --test hazards
```

| File | Scenarios |
| --- | --- |
| `hibernation.rs` | Elections among hibernated replicas, hung disks, wake-up storms |
| `reads.rs` | Delayed confirmations, new and deposed leaders, reads during snapshots, overload |
| `resolved_timestamps.rs` | Partitioned leaders, held writes, abandoned locks, isolation between regions |
| `feed.rs` | Slow consumers, interrupted catch-up, cut links |
| `region_changes.rs` | Splits, merges, moves and snapshots with slow or crashing peers |
| `catch_up.rs` | The bytes that a store receives when it returns over a slow link |
| `log_only.rs` | Replicas that take the log before their data |
| `timestamp_service.rs` | Re-elected leaders, clock steps, slow disks, the loss of a zone with both leaders |
| `verification.rs` | `torpor verify` with divergent, slow and silent replicas, and during region changes |
| `overload.rs` | Loads of several times the capacity, during which two consumers may lag by 1 s |
| `known_gaps.rs` | What the product does not pass yet. Each test expects its failure, and fails once the gap is closed |
| `counterexamples/` | For each rule that random seeds rarely exercise, the schedule that needs it |

A script starts from a hibernated cluster with a feed consumer, and runs once for each order of the
followers. It asserts that it has reached its situation, through counters, captured messages and the
replicas' state, and then its outcome. Every checker of the simulator then judges the history, also
after a failed assertion. [`fixture.rs`](../../crates/torpor-sim/tests/hazards/fixture.rs) has the steps.

Where a scenario cannot occur in Torpor, the script tests the nearest one that can. There are no leases,
so a restarted follower has only its term to forget. Apply cannot be paused apart from its worker, so the
scripts hold a replica's appends.

## The engine against its model

The simulator runs an engine in memory. [`crates/torpor-rocksdb/tests/model`](../../crates/torpor-rocksdb/tests/model)
compares the real engine with that one under seeded writes, flushes, collections and crashes. It also moves regions
between two engines, chunk by chunk, while another thread reads the rows that are being removed.

```sh
TORPOR_SEED_COUNT=200 cargo test --release -p torpor-rocksdb --test model
```

## Fuzzing

[`torpor-fuzz`](../../crates/torpor-fuzz/src/targets.rs) has a target for peer frames, `Direct` requests and replies,
snapshots, the log and checkpoint records of stores and members, witness records, feed checkpoints and scan tokens. No
input may make a decoder panic, or hold more than 4 KiB plus 400 bytes for each input byte. A decoded snapshot offer also
goes to a worker, and a pull or a chunk to the RocksDB engine. Other values are only decoded: a node trusts the content of
a well-formed record or message whose checksum is right.

`make test` runs each target on up to 1,000 valid inputs, their prefixes and 30 mutations of each, in a few seconds.
`TORPOR_FUZZ_SEED=N` draws others. `make fuzz` needs `cargo install --locked cargo-fuzz`.

## Mutation checks

A mutation removes one rule of the [design](store.md). If nothing fails then, either the checks
are weak or the rule is unnecessary.

```sh
make mutation-test
cargo run --release -p torpor-mutation -- --jobs 4 merge lock_floor   # those whose name contains a word
```

Most of the time goes to the redundant rules, for each of which every script runs. `--quick` skips them.

The tool copies the workspace to `target/mutation`, puts every replacement behind a run-time switch, and
builds once. The product's source and binary contain none of it. It then runs what each entry names:

| Entry | What runs |
| --- | --- |
| `test = "NAME"` | That script of the simulator. A checker must fail |
| `test = "PACKAGE NAME"` | That test of the crate, which must fail |
| No `test` | Random seeds from 0, until a checker fails (`--seeds`, at most 2,000). No entry names a seed, since a change of the protocol changes every seed's schedule |
| `redundancy = "ARGUMENT"` | Every script and 50 seeds (`--redundancy-seeds`), which must pass |

A scenario counts only if it passes without the mutation. The checkers of P4, P5 and recovery count only
with `is_liveness = true`. A failed assertion in the simulator counts only with
`is_assertion_sufficient = true`, because a script also fails one when it merely misses its situation.
`combined_with` removes several rules that cover for each other; the test must pass with each one alone.

| Result | Meaning |
| --- | --- |
| `detected`, `checker (...)` | The checker of that promise failed |
| `detected`, `test` | An assertion in a script or in a crate's test failed |
| `detected`, `assertion` | An assertion in the product or in the simulator's driver failed |
| `redundant` | Nothing failed, and the table argues why |
| `ELSEWHERE` | Only the printed scenario detects it. Repair the named script, or name that one |
| `SURVIVED` | No script, crate test or seed detects it |
| `NOT REDUNDANT` | Something failed despite the argument |

The last three make the command fail. The store's assertion against a commit below the resolved timestamp
is disabled in the copy, so that the P3 checker must find the wrong answer by itself.

The table is [`crates/torpor-mutation/rules`](../../crates/torpor-mutation/rules). Add an entry with each
new rule:

```toml
[[mutation]]
name = "read_ignores_follower_term"
rule = "A follower confirms a read only if its term is not higher"
test = "restarted_follower_that_voted_confirms_no_read_of_the_old_leader"
[[mutation.edits]]
file = "torpor-store/src/read/read_index.rs"
function = "find_read_index"
find = "follower_term > replica.get_term()"
replace = "false"
```

`find` is one whole expression that occurs once in `function`, whatever its formatting, and `replace` has
the same type. A test in `make test` fails when an entry no longer applies, or its test no longer exists.

A script must not depend on one order of delays. `TORPOR_SCRIPT_SEED=N` draws other delays for the hazard
scripts, under `cargo test` and under the tool.

The tool does not build the server or the RocksDB engine, so no mutation removes their checks of the
cluster ID, the protocol version, or the engine's checksums and format version.

## The fault suite

[`torpor-faults`](../../crates/torpor-faults) starts a cluster with a TCP proxy on `127.0.0.2` in front of every
node, so it cuts links without root. Its clients use three keys in each region, with most requests on twelve
keys, through the Rust client and through plain gRPC. Nine consumers follow the feed, in every delivery mode,
and six of them are dropped at random and resume from their checkpoints. One of those reads both shards of a named
feed, with old values, and keeps no checkpoint of its own. At the end every key is read at every
live replica, the whole feed is replayed, and [`torpor verify`](../../docs/verify.md) must find all replicas equal.

| Scenario | Faults |
| --- | --- |
| `crashes` | SIGKILL and SIGSTOP of a leader, a zone and the timestamp leader. SIGKILL of two followers, two members, every process, and a store during its recovery. |
| `partitions` | A leader cut from its peers while clients, consumers and the timestamp service reach it; cut in one direction; cut from one follower, from the service or from the clients. A region's replicas cut apart, a zone cut off, random one-way cuts, connection resets. |
| `mixed` | Random cuts, kills and pauses at once |
| `region-changes` | Three operators split, merge and move the contended regions and transfer their leaders, during kills, pauses and cuts |
| `store-removal` | A store is killed and removed during such changes |
| `damaged-data` | Two kinds of torn tail, and a flipped bit in the log and in the engine's tables |
| `*-disk` | Two nodes acknowledge writes that the third misses. Then one fails, and the other loses them with its disk. |
| `operator-mistakes` | Every store on an empty directory; two stores of a region on old copies; logs, engines and identities exchanged between nodes; an old or empty log or engine; two stores at each other's addresses. Once each is undone, every node must serve under its own ID. |
| `silence` | No writes, with all stores up and with one down. The stores' metrics must show no region message and no wake-up. |
| `overloads` | Eleven of the benchmark's [overloads](benchmark.md#overload) at a quarter of their size, and five in the short form. The long form allows no election. |
| `bulk-data` | Import, full backup, `delete --prefix`, incremental backup, export, and restore into a smaller cluster. One run of each is killed. During the next, a leader's store and the timestamp leader are killed, or are paused with the command. For the deletion, that fault comes first. |
| `disasters` | The loss of two members; of all three in a crash of every process; of two with a stale survivor, while `torpor recover` is killed repeatedly; of two stores, also during splits, merges and moves, with killed and repeated recoveries; of two zones. Two restores of every store from copies with splits and merges between them. It has its own load: 32 writers of new keys, and a named feed that accepts each gap. |

| Checker | Rejects |
| --- | --- |
| `completeness` | A history whose recorder did not finish. Only its outcomes and feeds are checked. |
| `outcomes` | A transaction with two outcomes or two timestamps, in any reply or feed |
| `linearizability` | A key that is not a linearizable register, according to `porcupine-rs` |
| `serializability` | A snapshot, condition or read set that the commits, replayed in timestamp order, do not explain |
| `real_time_order` | An operation that is ordered before one that had ended when it began |
| `feed` | A missing, repeated, reordered or altered change, and a resolved timestamp that decreases or overtakes a change |
| `outage` | Any fresh read, commit or advance without a majority, even a correct one |
| `lag` | A key that lags by more than 3 s. After an outage, the 3 s count from its end. |
| `bulk` | An export or a restore that differs from the feed replayed to its timestamp, an import that differs from its file, and a deletion that misses or exceeds its prefix |
| `loss` | An acknowledged write that is missing outside a reported gap, and a partial transaction outside a gap of regions. In `disasters`, `feed` also rejects a gap without a record, and a copy that differs from the final scan. |

A failed scenario keeps its history, logs and data in `target/tmp`. `--seed` chooses the faults' order and
targets, but real processes do not replay exactly.

Balancing is off except in `region-changes` and `store-removal`, so that the suite knows which regions a fault
leaves without a majority.

The suite does not step clocks, hang disks or lose unsynced writes, since SIGKILL keeps the page cache. The
simulator does.

### Measured lag

The largest lag of any key in one long run, on eight cores of an otherwise busy 32-core virtual machine. The first six rows are from `crashes` and `partitions`.

| Fault | Largest lag |
| --- | --- |
| None | 0.32 s |
| The timestamp leader killed, paused or cut off | 0.55 s |
| A leader's store killed or paused | 0.61 s |
| A zone killed, paused or cut off | 0.68 s |
| A leader's store cut from its peers, in one or both directions | 0.83 s |
| Random one-way cuts | 1.12 s |
| Any fault of any scenario | 1.16 s |
