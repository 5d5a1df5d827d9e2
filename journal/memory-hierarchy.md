# One hierarchy for all buffers

## The problem

Each kind of buffer had its own budget, and each budget had a minimum that holds the largest legal message. Nothing added
them up. With `--memory 256MB` they allowed 972 MiB beside the caches, and a store reached 431 to 492 MiB under large `Feed` calls.

| Buffer | Before, at 256 MB | Class now | Guarantee and maximum at 256 MB, in MiB |
| --- | --- | --- | --- |
| Write buffers, memtables, row and block cache | A fixed part | `engine` | 59 |
| Recent writes | A fixed part | `recent_writes` | 12 |
| Raft entries | A sixteenth, by itself | `raft_logs` | 3, 15 |
| The writes of locks | Not counted | `locks` | 0, and no maximum |
| Worker inboxes, admission queues and the log's queue, with checks and snapshot chunks | 16 MiB each | `queues` | 6, and 16 for each queue |
| Unsent and partly received peer frames | 64 MiB for each link, not counted | `peer_links` | 3, and 64 for each link |
| Feed polls in the gateway | A semaphore of 256 MiB | `feed_polls` | 1, 80 |
| The workers' copies of feed ranges | A constant of 100 MiB | `subscriptions` | 0, 33 |
| Replies from a worker to the store's router | A pool of 80 MiB | `local_replies` | 1, 40 |
| gRPC requests and responses, replies to Rust clients | A pool of 80 MiB | `calls` | 16, 80 |
| Coordinated and forwarded requests | A semaphore of 256 MiB | `gateway` | 9, 80 |
| Unsent events of feeds, replays and watches | A pool of 80 MiB, and 32 MiB of leases | `feed_events` | 6, 61 |
| Ranges of `Feed` and `Watch` calls | A pool of 80 MiB | `feed_ranges` | 2, 80 |
| `Batch` and `Watch` messages | The same pool | `stream_messages` | 2, 80 |
| Unread bytes of those streams | A pool of 40 MiB | `stream_windows` | 0, 20 |

All classes but the first two share 128 MiB there, and about a quarter of a larger `--memory`.

Still outside: the replicas' records, which get a sixteenth together with fragmentation;
the chunks of backups and the buffers of table files; RocksDB's compactions; and socket buffers.

## The design

`MemoryHierarchy` has one counter for each class. A class's limit is the total minus what every other class uses or is
guaranteed, clamped to its own guarantee and maximum. Below a class are the accounts of connections, and below those the accounts
of streams, with the earlier rule that a connection may hold as much as is still free.

- **Replication never waits for clients.** The first nine classes are protected: only their own maximum limits them, and what
  they take shrinks what clients can borrow. Refusing a Raft message because clients hold memory could deadlock, since
  those clients wait for that message. The price is that the total is exceeded when replication grows after clients have borrowed.
- **Protocol logic charges nothing.** The workers, the links and the engine already bound and count their bytes. A task reads
  those counts every 100 ms. Charging each entry would put a shared atomic into the simulator's code and on every message.
- **Small requests write no shared counter.** An account publishes its bytes only when they differ by 64 KiB from what its class
  counts. Before, each unary call wrote the budget's counter three times.
  One counter for each thread was rejected: a busy connection checks its limit at every call, and would read every thread's cache line.
- **Windows do not count against messages.** The unread bytes of a stream are freed only by admitting its message.

A store's own limit for feed ranges now follows `--memory`, and one connection's `Feed` calls share an account and get
only half of the minimal reads. So its paused replays delay no other connection.

## Counting was not enough

The hierarchy alone took the large `Feed` calls to 278 to 302 MiB. The metrics showed the rest to be copies:

| Cause | Change |
| --- | --- |
| A refused subscription was retried through proxies, each with two copies of 32 MB | A refusal uses no proxy |
| A call to a peer was encoded, and then copied into the link's queue | A large one is moved |
| jemalloc kept freed buffers of 32 MB for 500 ms | It returns those above 20 MiB at once |
| A unary request was held as chunks, and then copied by tonic | From 4 MiB on it is charged by its prefix, and passed on as it arrives |

The first three, measured only together, gave 205 to 242 MiB, and the fourth 191 to 207.

The rest was freed pages. With every kind of large call at once (`largest_calls_together_fit_small_store.py`), the store peaked at:

| Build | Peak in MiB, of 244 | CPU time of three stores for a commit of 4 MB |
| --- | --- | --- |
| Before | 447, 491, 500 | |
| Freed pages stay for 500 ms | 228, 236, 249, and after writing and reading 160 MB 228, 273 | 169, 177, 196 ms |
| For 100 ms | 214, 221, and then 216, 223 | 190, 203, 232 ms |

Small requests showed no difference. So stores below 400 MB use 100 ms, and larger ones keep 500.

A wrong guess was to leave `feed_events` its 80 MiB. Paused replays then left calls only their guarantee for 10 s, and 1 to 3 reads of 20 MiB
succeeded in 12 s on each connection. With 61 MiB, and with the fourth change above, 17 to 22 did.

## Cost

`perf` samples of three stores in the accounting code, under the Remora mix on two cores, three alternating runs:

| Driver | Before | After |
| --- | --- | --- |
| Rust client, 8,000 operations/s | 0.18 to 0.24% | 0.16 to 0.23% |
| Unary gRPC, 2,500 operations/s | 0.21 to 0.31% | 0.30 to 0.37% |

The gateway's requests still share one account, as they shared one semaphore.

## The window deadlock

A `Batch` stream that waits for memory keeps up to a stream window of unread bytes, and the connection's window grew by those only
within a budget. Beyond it, the waiting streams filled the window, and the admitted messages could not be completed. The client
chooses which stream gets the window, so the only cure is a connection window above the sum of the waiting streams' windows.

| Option | Result |
| --- | --- |
| Grow without a limit | 1,280 streams hold 800 MiB |
| Small windows always | Slows every large message on a long link |
| A larger window for admitted streams | h2 has no call for it |
| Run operations as they arrive | A malformed message would run in part |
| **Shrink all windows when memory is short** | Chosen |

The server sends a smaller `SETTINGS_INITIAL_WINDOW_SIZE`, and grows the connection's window again once the client has
acknowledged it. h2 does not resend postponed window updates after such a change, so the server releases zero bytes on each stream.

A first test with grpcio passed on the old code, because grpcio mostly finishes one stream after another.
`waiting_batch_streams_block_no_other.py` shares its window evenly instead: 53 of 100 streams were answered in 53 s before, and all in 6 s now.

## What remains

A connection can fill the window that it was given before memory became short, so hundreds of them exceed `stream_windows`.
With 300 that each wait with a full stream window, a store of 256 MB peaked at 255 MiB, and at 252 before.

A paused `Feed` call keeps the keys of its current transaction, and only its end frees them. Writing them to a temporary file
was considered: the next transactions are already in the call's order buffer, so that would free only a part.
