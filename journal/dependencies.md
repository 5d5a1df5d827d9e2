# Dependencies

Starting point: measurements from 2027-01-06 on a shared 32-core virtual machine, one to three runs each,
made before the first line of Torpor. Differences under 30% are noise. Only `raft-rs` has been [replaced](raft-core.md) since.

| Choice | Rejected | Numbers |
| --- | --- | --- |
| `raft-rs` 0.7.0 behind `torpor-raft` | openraft: about seven tasks per group | Idle `RawNode` 2.3-6.4 KB; rebuilt in 3.7 µs; 5.5 µs per entry over three replicas, 1.1 µs in batches |
| Our own log | `raft-engine` 0.4.2: one flipped bit silently dropped 90 of 100 synced batches; 2.4 KB per idle group | 0.4 µs per entry, against 1.6 µs (raft-engine) and 5.7 µs (RocksDB) |
| RocksDB, WAL off | fjall 3.1 | 10 against 17 µs per put; 15-18 against 36-46 µs per seek; slowest batch 20 against 586 ms |
| postcard between nodes and on disk | protobuf | Not measured. It needs no second set of types, and the newtypes stay newtypes |
| `thin-vec` for a region's locks | `Vec` | 8 against 24 bytes in every replica, which [saves a size class](two-million-regions.md#memory) |

## How `raft-rs` was used

- `Raft` directly, not `RawNode`. `Ready` copies entries and allocates several vectors per group and
  flush, and its bookkeeping assumes that the log is persisted before it is applied.
- Not its ReadIndex or leases (a repeated read context lets a deposed leader answer), not its ticks, and
  not its protobuf parser.
- Traps found by reading the source: `applied_to` panics above the persisted index, so the wrapper keeps
  the real applied index and reports the lower one. `hup` reads entries from its applied index, which
  panics while a snapshot is installed and not synced, so `campaign` refuses then. `become_leader` asserts
  that the whole log is persisted, which holds because vote requests wait for the sync.
- Every group clones the `slog::Logger`. One global logger would be a contended reference count on every
  wake-up, so there is one per thread.
