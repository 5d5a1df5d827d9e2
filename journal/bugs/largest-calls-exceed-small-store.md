# The largest calls exceeded a small store's memory

**Found by** a model's independent test of the documented limits.

**How it showed.** 24 `Feed` calls with 32 MB of ranges, four at a time, took three stores with `--memory 256MB` to 461, 300 and 387 MiB. A container limit
of that size killed the first.

**Cause.** The earlier diagnosis, that the minimum budgets add up, was only a part.

1. The ranges were charged once and copied five times: by tonic's decoder, for the hash of the selection, and twice for each polled store, whose read
   buffer then grew by doubling. Those copies delayed the handshakes, whose timeouts sent them again.
2. A subscription kept the request for up to 10 s after its call, and its charge, had ended.
3. The allocator kept the freed copies for 500 ms.
4. Each budget holds the largest message, so six of them had 440 MiB together.

**Fix.**

1. A `Feed` request above 128 KiB is charged by its prefix, and waits for up to 500 ms. It is received into one buffer, which the feed, its local subscription
   and the queues to other stores share, and which owns the charge. The hash is computed without a buffer, and a peer's frame is reserved once a 64th
   of it has arrived. The first version reserved it at its header, so eight bytes could allocate 256 MiB. The seeded fuzz test found that.
2. A consumer with such ranges ends its subscriptions with a poll of `END_SEQUENCE`. Release 0.3.0 refuses that poll, and keeps its timeout. So does a store
   that misses it.
3. A small store returns buffers above 20 MiB at once. A unary message above 22 MiB is received into one. A response is reserved once.
4. The budgets shared a total, which was [removed again](shared-total-refuses-writes.md). The table was measured with it.

| Peak of the first store, on cores shared with builds | Before | After |
| --- | --- | --- |
| The `Feed` calls above | 461 MiB | 123 MiB |
| Two callers each of the largest `Feed`, `Batch` and `MultiGet` requests | 347 MiB | 200 to 217 MiB |

The second case still took 276 MiB while unary messages were received as chunks, and 223 to 243 MiB while the codec's copy was not charged. Reserving the
responses made no measurable difference.

**Rejected.** Refusing calls by the measured size of the process: a store whose replicas fill its memory would refuse all large ones for ever. Scaling the
limit on ranges with `--memory` would lower a documented limit.

**Cost.** A large `Feed` request that waits is not
read, so four of them delay their connection's other calls for up to 500 ms.

**Test.** `tests/processes/limits/largest_feeds_exceed_small_store.py`.

## Later

[One hierarchy](../memory-hierarchy.md) has since fixed what follows.

Without the total, the second case takes 315 MiB, and the first 130. So `largest_calls_of_every_kind.py` is expected to fail. The 100 MiB of ranges that other stores and Rust
clients may subscribe to, and the caches, are separate too: three such feeds and the largest `Batch` messages gave 246 MiB with empty caches.
A store of 256 MB cannot hold all its documented limits at once, and a feed holds its ranges for ever. So any common bound refuses, without end, something that a limit allows.
