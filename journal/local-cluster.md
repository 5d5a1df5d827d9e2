# The local cluster launcher, and the one RocksDB build

## Which process is a node

**Problem.** `cluster kill` and `cluster down` run long after `cluster up`, perhaps after a reboot, so a recorded
process ID can belong to another program. Fault scripts also start nodes themselves from `command`.

| Option | Outcome |
| --- | --- |
| The recorded ID | Can signal an unrelated process |
| The recorded ID and its start time | Safe, but `down` misses a node that a script started |
| A supervisor process | One more process that can die, and it must restart nothing anyway |
| **The subcommand and absolute `--data-dir` in `/proc/*/cmdline`** | Chosen. It finds every such node and no other. The start time is checked again before each signal. It needs Linux. |

Nodes that are not detached get `PR_SET_PDEATHSIG`, so even SIGKILL of the launcher leaves none behind. That
signal follows the spawning *thread*, so each node has a thread that spawns it and then waits for it.

In one run on a busy 32-core machine, `cluster up --stores 300 --regions 30000` took 8.0 s, and `cluster down`
0.4 s. Three stores with 100 regions took 0.7 s.

## Free ports

Binding port 0 and closing it gives ephemeral ports, which an outgoing connection can take while a node is down
for a fault test. So the launcher picks a block below the ephemeral range, and holds the block's first UDP port
as a lock against other launchers.

## Compiling RocksDB once

RocksDB with its Rust dependents took 47 CPU-minutes (4 min 42 s with 12 jobs), so about 24 minutes on two
cores. Cargo keeps its output in each clone's `target`, and builds it again when the features of a build
dependency differ between two commands. `scripts/with-rocksdb.sh` therefore copies the first build to
`~/.cache/torpor`, and sets `ROCKSDB_LIB_DIR` for every later command.
