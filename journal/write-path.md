# The write path of one region

## Problem

A write of one region cost 58 to 68 µs on three replicas, without flushes and compactions. A prototype without failure handling
needs 5.5 µs, and the budget is 16. No function had more than 3% of the workers' time. With call graphs, that time divided as follows
in 0.4.0, for appends of two rows to 430 hot regions:

| Share | Work |
| --- | --- |
| 24% | The engine's write buffer, row cache and retry records |
| 22% | A replica's output. Decoding entries took 6%, dropping the leader's own decoded copy 3%, and taking the log's entries 3% |
| 17% | Sockets, and decoding requests and messages |
| 10% | Rounds and feed frames |
| 10% | Validating and proposing |
| 5% | Handling appends and acceptances |
| 3%, 3%, 2%, 2% | Admission, prefetching, encoding the log record, waking replicas |

Most samples lie on the first access to an object, so the aim was fewer objects per write.

## Changes

1. **[The Raft core](raft-core.md).**
2. **An entry is one allocation** (`EntryData`). `Bytes` allocates its reference count at the first clone, elsewhere in memory. An append
   and a log item hold one entry inline, and the log record is encoded item by item while the entry is in the cache.
3. **The keys in flight** are 13 inline hashes, with a table only beyond that. A key is hashed twice instead of four times. A held
   commit reuses its queue, and a replica without one no longer looks for it.
4. **A write is read in place** (`EncodedCommit`). Applying it, the recent writes, validation and the engine use the entry's bytes, and its
   retry record is derived from them. Only the replica that serves a feed decodes it. A write of more than 16 mutations is decoded as before,
   since validation needs a binary search in it.
5. **Prefetching** covers the next entry to apply, the transactions that get timestamps, and the entries that a round discards.

No encoding has changed. `crates/torpor-sim/tests/allocations.rs` counts the workers' allocations for a write.

## Options that were not taken

| Option | Why not |
| --- | --- |
| Entries as slices of the received batch, or of an arena | No allocation at all. But one entry of a lagging region would keep a whole buffer alive, and the limits on memory count entries |
| Appends and log items that borrow from the log | It saves one uncontended atomic update for each, and needs a second form of `RegionMessage` and of `LogItem` |
| One queue of holds for each worker, cleared by the second acceptance | Holds took under 2% of the time. Reusing the queues removes their allocation, and changes no rule of the certification |
| A flag that skips an idle replica's round | The round's checks are about 1 µs of an operation. The rest of its 10% is the feed's frames |
| One state for a `FollowerLink` | The gate, the claim, the offer and the retransmission change independently. Only the gate had impossible combinations, and is now an enum |
| Encoded writes in feed frames | The frame's type is shared with every consumer and with the catch-up. It would save the last decoding |

## Next

In the order of their measured cost:

1. **Requests.** A commit is decoded into a box, a vector and a copy of each key and value, hashed, and then encoded again. Its mutations already
   have the entry's encoding, so the leader could validate a view of the request, and copy it once behind the commit timestamp.
2. **Feed frames** should carry `EncodedCommit`s, whose bytes are already those of a frame's write.
3. **Transfers.** A lock is decoded on each replica, and its resolution clones the mutations into a new write. `EncodedCommit` needs a sibling that refers to the
   lock's entry and takes the commit timestamp from the resolution; expiring puts and adds stay decoded. The leader's `locks`, `LockTable` and
   `waiting_tries` are three maps for each lock, and should be one slab with inline footprints.
4. **The coordinator** becomes a record in the worker of the anchor region, whose `Lock`, `Locked`, `Resolve` and `Resolved` are region messages in the
   batches. Any other answer passes the attempt, with its phase, to the general coordinator. The members' decision path is a third of a transfer, so it
   must change with it.
5. **Hot rows** wait for one replication for each writer. Measure them only after 3 and 4, which shorten that wait.
6. **Replication as a type.** `Replica` still holds `check_replication`, the offers and the gate. They need a view of the descriptor, the liveness and the output.
