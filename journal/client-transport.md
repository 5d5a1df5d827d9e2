# The Rust client's transport

**Problem.** A unary gRPC call costs a server 17 to 73 µs, and a stream message about 40 µs, whatever it holds.
The full load is 550,000 operations a second, so the client must share messages without delaying a lone request.
It must also notice a paused or cut-off node within 250 ms, which TCP does not.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Encoding | One `Direct` stream whose messages are concatenated postcard entries, the types that the stores use among themselves | The public `Batch` stream: it would need a protobuf twin of every internal request, and a conversion on both sides |
| When to send | Callers append to an outbox, and the HTTP/2 task takes all of it whenever it runs | A linger timer: Tokio's resolution is 1 ms, a tenth of the read latency budget |
| Deadlines | One 25 ms sweep for each busy connection | A timer for each call. Not measured. |
| Silence | Counted in sweeps, with a ping after 125 ms | Counting by the clock, which blames the node for a pause of the client |
| Replacing a silent connection | The old one stays open until its calls have ended | Closing it. A ping queues behind an 8 MiB commit, so on a link below about 64 MB/s every try of that commit would be cut off. This is reasoning, and was not reproduced. |
| Abandoned dials | Their HTTP/2 tasks are cancelled | A graceful close, which needs the peer |

With a store paused for 9 s under `torpor feed`, the client held 28 file descriptors at each of three samples,
and 16 after the store resumed.

## Measurements

A throwaway program ran closed-loop tasks against three local stores with 100 regions and 256-byte values, 3 s
a run. The figure is the whole client process's CPU time for each operation, so it includes the router, the
tasks and the system allocator. Other work kept the 32-core machine busy, so the figures are upper bounds.

| Tasks, runtime threads | Load average about 40 | About 110 | About 110, with the yield removed |
| --- | --- | --- | --- |
| 1 get, 1 | 74, 66, 65 µs | 44, 82, 47 µs | 57, 76, 115 µs |
| 1,000 gets, 1 | 2.9, 3.6, 3.5 µs | 3.6, 3.9, 4.2 µs | 3.8, 4.0, 4.0 µs |
| 1,000 gets, 4 | 7.1, 8.2, 9.4 µs | 7.3, 7.4, 8.3 µs | 7.2, 7.6, 7.7 µs |
| 1,000 puts, 1 | 5.9, 5.6, 6.2 µs | 6.8, 5.6, 6.5 µs | |

The goal was 1 to 2 µs, and **it is missed**. With one thread the profile is flat: the caller's inlined future has
19%, the router's `try_path` 7%, `memmove` 5%, and no function of the transport more than 4%. With four threads,
21% is the kernel waking and switching threads. One client on a single-threaded runtime for each core is
therefore cheaper than one shared client.

## Wrong guesses

- **Yielding before taking a batch.** Tokio runs a woken task ahead of the others, so the sender was expected to
  take batches of one request, and it yielded once after each wake-up. Alternating runs (the last two columns)
  showed no difference, and the yield was removed.
- **Skipping a silent endpoint once is enough.** With the first endpoint paused, `torpor get` took 0.53 s: 250 ms
  to skip the endpoint, and 250 ms more when the router chose the same store. A skipped endpoint's node now starts
  as unreachable.
