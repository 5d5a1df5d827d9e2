# Frames with large transactions exceeded a small store's memory

**Found by** a model, while it [fixed paused calls](paused-call-keeps-large-transaction.md). A model's test of the other routes then showed the same for Rust clients.

**How it showed.** Forty feeds got three transactions with 4 MB of keys in two regions, at stores with `--memory 256MB`. Those have about 130 MiB after the commits.

| Consumers | Highest peak before | With all four steps below | Without the second |
| --- | --- | --- | --- |
| `Feed` calls that replay and pause | 444 MiB | about 220 MiB, once 251 | 269 to 324 MiB, and at most 238 at the called store |
| 60 Rust clients that replay | 476 MiB | about 210 MiB, once 233 | 418 to 510 MiB |
| 40 Rust clients that follow the commits | 432 MiB | 250 MiB | 288 to 472 MiB |

**Cause.** A frame has at least one whole transaction, and nothing charged it in time.

1. A `Feed` call reserved 3 MiB for a read, and its order buffer had no charge during the read.
2. A frame for a Rust client or another store was never refused. Tonic's encoder copied it, and kept a buffer of that size for the stream's lifetime.
3. Each worker queued its engine reads for all feeds at once, so the first worker's parts of all frames waited for the second's.

**First fix.** [The second](#the-second-fix-shares-large-writes) follows below. None of it changes an encoding.

1. A call charges each frame above its reservation on arrival. Without room, the values become placeholders. If that is not enough, the frame is dropped as if the network had lost
   it, and the call waits for room or for one of a few permits, for up to 60 s. The permits need no budget, so waiting calls cannot block each other.
2. [Reverted](#the-refusal-of-frames-was-reverted): a large frame that its client's budget or its link could not take lost its writes, whose regions the consumer added again, as
   for a frame above 32 MiB. A large reply was sent without a copy.
3. The engine reads of one frame run one after another.
4. While a call drops frames, a small store returns the allocator's unused pages every 50 ms.

The first step alone gave 265 MiB at the called store, and 276 at those that answered its hedges. With the first three the called store still had 271, until a large frame had to
leave up to half of the budget free. The others then reached 245. A backlog of finished frames was the wrong guess for that: with `dirty_decay_ms:0` they had 148, hence the fourth step.

**Rejected.** Announcing a large transaction needs cluster version 6 and a new client, and the store would still read it to learn its size. A limit on the polls in
progress would have to assume 32 MiB for each, and would slow every ordinary replay. Truncating a batch after the worker has sent it is unsafe, since its region can then join a group.

**Cost.** While memory is scarce, a large transaction is read several times, and a dropped frame makes a call subscribe again. 120 calls at once took 19 s for 12 MB each, on four
shared cores.

## The refusal of frames was reverted

A model's independent test found two regressions of the second step, at stores with `--workers 8 --memory 512MB` and values of 1 MB in 24 regions.

- **A stopped or slow Rust consumer starved every other Rust replay.** Beside stopped consumers, a replay of 1.2 s got no transaction and no error in 40 s, and an incremental backup
  failed. Beside one consumer on a link of 20 Mbit/s, a replay took over 20 s instead of 1.3 s. By the code, the unsent frame kept the 16 MiB that were guaranteed to all clients
  together. Any other frame needed its size and 48 MiB of a budget of 80 MiB. A refusal dropped every batch, so the next poll built the same frame.
- **Two Rust replays ended a paused `Batch` stream** that held 12 MB. By the code, the failed probe for those 48 MiB counted as starvation, which ends paused calls.

An outage of feeds is worse than the excess memory, so a store sends its frames as before, to clients and to other stores. `stopped_consumer_starves_replays.py` and
`replays_end_paused_batch.py` in `tests/processes/limits` test both.

## The second fix shares large writes

It refuses nothing, waits for nothing and changes no encoding, so it cannot starve a feed.

**Cause.** Measurements found the bytes in three places.

1. Every consumer had its own copies of the same transaction: the one that was read from the engine, its encoding, and that in tonic's buffer or in a link's queue.
2. Each copy was charged, so 40 slow consumers of 4 MB filled the clients' budget, and commits got `overloaded`.
3. One engine read took 19 to 27 MiB. It collected up to two version keys for each 256 bytes of its limit, whatever their length. That is 16 MB of the longest keys for a replay's
   page of 512 KiB, and four threads read at once.

The allocator was the wrong guess for the third: with `dirty_decay_ms:0` the live feeds still took 213 to 230 MiB. The peak was at stores that had served only 15 reads.

**Fix.**

1. A write of 64 KiB or more is interned twice: after the engine's read, and when it is encoded. The tables hold weak references, and share a value only if its whole content is
   equal. A reply is a list of segments, which a `Direct` stream and a link send without a copy.
2. A shared encoding counts once in the clients' budget, and in full for each connection, so a stalled one is still closed when memory is scarce.
3. A read counts a long key by its length.
4. A store also interns the writes that other stores send to its `Feed` calls. And a call no longer copies the keys of a write in which it replaces no value.

The fourth step gave the called store its margin. In 20 runs of the table's first row, it had 187 to 227 MiB without that step, and 180 to 227 with only its first half, since each
call copied the keys again. With both halves it had 152 to 188.

| Highest peak of a store, in MiB | Before | With steps 1 and 2 | With steps 1 to 3 |
| --- | --- | --- | --- |
| 40 `Feed` calls that replay and pause | 294 | 210, 217 | 184 |
| 60 Rust clients that replay | 504 | 167, 169 | 163 |
| 40 Rust clients that follow the commits | 298 | 165 to 289 | 132 to 179 |
| 60 Rust clients that replay from 28 positions in 30 transactions | 619 | 246 | 230 |
| 40 Rust clients that share 50 Mbit/s, in one transaction | 248, and commits are refused | | 90 |
| The same, each in another transaction of 6 MB | 562 | | 402 |

**Cost.** A large write is compared instead of copied, and each feed still reads it from the engine. A reply above 64 KiB has its payload as the last field of its message,
which release 0.3.0 decodes too. A paused call that selects only keys and small values of a recent transaction keeps its whole log entry, as it always has for a small write.

**Tests.** `replays_of_large_keys_exceed_small_store.py`, `rust_feeds_of_large_keys.py`, `live_rust_feeds_exceed_small_store.py` and `slow_rust_feeds_refuse_no_write.py` in
`tests/processes/limits`, and the unit tests of `frame_encoding.rs`, `write_interner.rs` and the engine's `changes.rs`.

## Open

A frame for a Rust client or another store is never refused, and stays in memory until it has been sent. So slow consumers of different transactions still add up, as in the table's
last row, which is the expected failure `slow_rust_feeds_of_distinct_transactions.py`. So do feeds that select different parts of one transaction. While those frames fill the
clients' budget, a large commit can get `overloaded`.

A bounded wait before the read would not help: a slow consumer holds its frame for longer than a poll may wait, so the wait would either end in the same copy or starve that feed.
What could help is to release the unsent part of a frame and read it again, as a [`Feed` call does](paused-call-keeps-large-transaction.md). That was not tried, and neither
was a refusal that keeps the batch that is furthest behind.
