# Threads and the peer transport

**Problem.** A message, a sync and a thread wake-up each cost 30 to 70 µs, and the target is about 40 µs of server
CPU for a whole operation. An idle store must cost almost nothing, and a lone request must not wait for a timer.

## Threads

| Option | Wake-ups inside the two stores for a lone follower read | Verdict |
| --- | --- | --- |
| A task for each request, with channels to the workers and to one writer task for each socket | 9 | A future, a channel and a wake-up for each request at every load |
| Workers as Tokio tasks | 3 | A worker that blocks in RocksDB can leave no thread polling the sockets, so checks stop with it |
| **Worker threads that drain an inbox and write to the sockets themselves** | 7 | Chosen |

The counts come from reading the paths, and only the third option was built. A worker's loop is one function
over a batch, so a reader thread could later run an idle worker in place, and approach the second count.

- Batching comes only from queueing: a reader gives each worker one batch for each `read`, and a worker takes
  its whole inbox, then emits one buffer for each destination.
- The control and the placement member have no thread. They sit behind a mutex, and the thread with the input
  runs them, so a timestamp passes through a member without a wake-up. Their output is queued under the lock,
  because a reordered check resets its session, and written after the unlock.
- Peers and clients have separate Tokio runtimes, so decoding a flood of requests does not delay a check.
- The `Direct` reply stream also polls the request stream. A region request needs no task, and a client that
  stops reading stops being read.

## Connections

One connection carries both directions, so that TCP acknowledgements ride on replies. That needs three things:

| Problem | Solution |
| --- | --- |
| Both ends dial at once, and each keeps a different connection | The handshake gives each connection a generation. Both keep the highest (generation, dialer). |
| A paused process completes TCP handshakes in the kernel, and on resuming would adopt every abandoned dial | The dialer confirms the handshake. At most 8 dials are open, and they close with a reset. |
| Reports are never answered, so their connection would look silent | A receiver with nothing to send returns an empty frame after two sweeps of 125 ms. |

Silence is counted in sweeps and not by the clock, so a process does not blame its peers for its own pause.

## Measurements

One 32-core machine, shared with other builds and benchmarks. Its load average was 20 to 150, so every figure
is an upper bound, and small differences mean nothing.

| Idle cluster, one run each | Stores' CPU | Placement CPU | Threads per store | RSS per store |
| --- | --- | --- | --- | --- |
| 30 stores with about 14 neighbors, 8 workers each | 0.67 cores | 0.11 | 28 | 29 MB |
| The same with `--memory 64MB` (1 worker) | 0.45 cores | 0.10 | 10 | 25 MB |
| 300 stores, `--memory 32MB` | 5.3 cores | 0.17 | 10 | 25 MB |

Three quarters of a one-worker store's idle CPU is in the `peer` thread, mostly for check messages. The default
thread count follows `--memory` as well as the cores because of the difference between the first two rows.

Two changes showed **no gain above the noise**. Both are kept because they remove wake-ups by construction, and
both need measuring on a quiet machine:

| Change, three alternating runs | With | Without |
| --- | --- | --- |
| The worker writes to the socket (`MAX_DIRECT_WRITES` 2 against 0): read p50 with one request in flight | 0.69, 0.55, 0.66 ms | 0.67, 0.66, 0.92 ms |
| Eight blocking tasks share a thread: server CPU per operation, Remora mix, 2,048 in flight | 184, 182, 237 µs | 211, 156, 210 µs |

## Headroom

With 2,048 operations of the Remora mix in flight, one store saw 2.2 requests per `Direct` message, 9.6 inputs per
worker batch and 1.1 frames per socket write. Batches that form only by queueing stay small while threads are
free: fewer threads, or a short linger under load, should lower the CPU per operation. Neither has been tried.

## Mistakes

- `Request::Forward` made the request type recursive, so a message of nested forwards could overflow the stack
  during decoding, before any check ran. The decoder now refuses the second level.
- The first test of a silent connection sent one message and expected a redial. The peer's greeting, still in
  flight, counted as the answer. Any received byte does, so detection starts with the next send.
