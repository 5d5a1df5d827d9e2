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
6. **A put's lengths are read inline**, and the prefetches run two entries ahead. The library's decoding of mutations had taken 5% of the workers' time.

No encoding has changed. From a decoded request to its reply, the three workers now make **3.01 allocations for a write**: one entry each.
`crates/torpor-sim/tests/allocations.rs` counts them. It excludes the engine, and the buffers of a batch, a round or a checkpoint. Decoding the
request takes six more, and a feed's frame three.

## Measurements

Three stores with one worker each, 286,000 regions and data on tmpfs, under 1,024 concurrent appends with their feed. All processes shared two cores
of a virtual machine whose other cores were overloaded, and equal runs differed by 30%. So each run's workers are divided by the CPU time of the same
load generator in the same 6 s. The variants alternated, three times each, and 4 to 6 were switched within one binary.

| Variant | Workers, µs per write | Divided by the generator | Change |
| --- | --- | --- | --- |
| Before changes 1 to 6 | 54.9, 55.3, 63.9 | 3.09, 3.17, 3.20 | |
| Changes 1 to 3, the batches of messages, credit and the new write buffer | 31.6, 35.8, 41.3 | 2.36, 2.45, 2.47 | −23% |
| Also 4 | 32.7, 37.0, 38.5 | 2.25, 2.29, 2.33 | −6% |
| Also 5 | 35.0, 38.7, 42.0 | 2.13, 2.17, 2.40 | −2%, within the noise |
| A later build, without 6 | 34.7, 34.9, 40.1 | 2.12, 2.15, 2.23 | |
| The same with 6 | 30.7, 33.0, 34.0 | 2.02, 2.03, 2.04 | −6% |

The log, peer, client and feed threads add about 6.5 µs, and 9 before. **So a write costs about 39 µs, and misses its budget of 16 more than twofold.** Changes 1 to 3 were not
timed by themselves, since other work landed between them and each build took six minutes. By the call graphs, taking the log's entries fell from 3.0% to 1.6% of the workers' time, and
dropping the leader's copy from 3.1% to 0.8%.

**What stands in the way**, in a run of 34 µs before change 6:

| µs | Work | In the prototype |
| --- | --- | --- |
| 8 | The engine's write buffer and row cache, which copy each value on each replica | They point into the log's ring |
| 6.5 | Sockets, HTTP/2, waking threads and decoding requests | Fixed headers, read in place |
| 6 | A replica's output: log record, messages, parsing and applying | One frame serves all three |
| 4.5 | Decoding messages, prefetching their replicas, and handling them | A replica is one cache line |
| 3.5 | Admission, validation and the proposal | |
| 2.5 | Rounds and feed frames | |

Each write still visits about 30 cache lines of its replica at each of 11 steps. The group is now inline, but `Awake`, `Pipeline` and their queues are not small.

## Failures and wrong guesses

- Reading writes in place was expected to gain 4 µs, and gained 2. Each replica parsed the mutations about six times, until change 6.
- Two clusters at once on the same cores did not cancel the noise. In a closed loop one took twice the other's share, and with it larger batches. At 7,000 writes a second each,
  wake-ups took over half of the 75 µs, and changes 4 and 5 gained 1 ± 1 µs each.
- Encoding log items as they are added made the record's buffer double after an entry of 1 MB, which cost 2% of the workers' time with such values. It is now reserved first, which was not timed.

## Options that were not taken

| Option | Why not |
| --- | --- |
| Entries as slices of the received batch, or of an arena | No allocation at all. But one entry of a lagging region would keep a whole buffer alive, and the limits on memory count entries |
| Appends and log items that borrow from the log | It saves one uncontended atomic update for each, and needs a second form of `RegionMessage` and of `LogItem` |
| One queue of holds for each worker, cleared by the second acceptance | Holds took under 2% of the time. Reusing the queues removes their allocation, and changes no rule of the certification |
| A flag that skips an idle replica's round | All visits of a round take 3.5% of the workers' time, with the trimming of the log. The rest of a round applies entries and builds feed frames |
| One state for a `FollowerLink` | The gate, the claim, the offer and the retransmission change independently. Only the gate had impossible combinations, and is now an enum |
| Encoded writes in feed frames | The frame's type is shared with every consumer and with the catch-up. It would save the last decoding |

## Next

1. **Requests.** A commit is decoded into a box, a vector and a copy of each key and value, hashed, and then encoded again. Its mutations already
   have the entry's encoding, so the leader could validate a view of the request, and copy it once behind the commit timestamp.
2. **Feed frames** should carry `EncodedCommit`s, whose bytes are already those of a frame's write.
3. **Transfers** cost about 285 µs in one run of the same setup: 205 in the workers, 55 in the threads for peers, which include the members', and 20 in the logs. A sixth
   of the workers' time is the coordinator's futures, a tenth the lock table, and 6% applying locks. A lock is decoded on each replica, and its resolution clones the mutations into a new write. `EncodedCommit` needs a sibling that refers to the
   lock's entry and takes the commit timestamp from the resolution; expiring puts and adds stay decoded. The leader's `locks`, `LockTable` and
   `waiting_tries` are three maps for each lock, and should be one slab with inline footprints.
4. **The coordinator** becomes a record in the worker of the anchor region, whose `Lock`, `Locked`, `Resolve` and `Resolved` are region messages in the
   batches. Any other answer passes the attempt, with its phase, to the general coordinator. The members' decision path
   must change with it.
5. **Hot rows** wait for one replication for each writer. Measure them only after 3 and 4, which shorten that wait.
6. **Replication as a type.** `Replica` still holds `check_replication`, the offers and the gate. They need a view of the descriptor, the liveness and the output.
