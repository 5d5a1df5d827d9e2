# One event loop for each worker

## Problem

At a fifth of Remora's load, a read took 4 ms over a loopback round trip of 0.1 ms. It crossed up to nine queues between
threads, and five independent pacers delayed it to limit the cost of those hand-offs. A prototype with one loop and a fixed
tick cut the latency to a quarter on one machine, but sent a third more packets between two-core machines.

## Design

Each worker's thread runs a single-threaded Tokio runtime. An iteration runs the ready tasks (socket readers, coordinators
and unary calls), one batch of the worker, and then writes each socket once. Tasks yield to the worker after 1 ms.

| Question | Choice | Alternative, not built |
| --- | --- | --- |
| Which loop reads a peer's messages? | Each has its own connection to each neighbor, so with equal worker counts no message changes threads | One connection per pair: fewer packets, but a hand-off for most messages, and one thread decodes them all |
| Which loop reads a client? | Connections are assigned in turn, and a request for another worker goes through its inbox | A connection per worker: five times the client packets |
| Checks and timestamps | They stay on the `peer` threads, and are written at once | In a loop, where a flood or a blocked worker would delay them |
| The cost of a packet | The duration of a write, plus the machine's CPU time outside the process for each write to another host | The duration alone misses tunnels and interrupts, which took two thirds of a small machine's time |

A loop that is blocked reads nothing, so both ends would redial it without end. The sweep acknowledges for it instead.

## The tick

Three stores with 2 million regions and the load generator shared 32 cores of an EPYC virtual machine that ran nothing else. Each
row is **one run** of 6 s after 2 s of warm-up, so differences under 15% are noise. The rows with loops also had rows 2 to 4 of the smaller changes. The Remora mix, at 100,000 operations/s:

| Build | Workers | Read p50, p99, ms | Transaction p50 | Server µs per operation | Writes/s between stores |
| --- | --- | --- | --- | --- | --- |
| Five pacers (5268f5ff) | 5 | 4.1, 14 | 9.2 | 154 | 28,000 |
| A pause after each iteration (the first rule) | 5 | 4.6, 29 | 10.5 | 133 | 32,000 |
| The same | 3 | 5.4, 139 | 12.0 | 106 | 17,000 |
| The same | 7 | 3.7, 10 | 8.3 | 149 | 52,000 |
| A quarter of that pause | 5 | 2.8, 14 | 8.0 | 150 | 69,000 |
| No pause | 5 | 2.0, 13 | 6.8 | 162 | 99,000 |

The first rule paused for twice the duration of the iteration's writes, divided by the machine's idle share. **On loopback it gave the
whole gain in latency back**, for a fifth of the CPU time. The present rule counts each write once, and the iteration's own duration
toward the tick. It gave 2.0 and 19 ms at 168 µs, the same as no pause.

Between 30 two-core machines that rule was worse: the median tick fell from 2.9 to 1.9 ms, the writes to other stores rose from
1,500 to 1,700 a second, and the latency stayed. The busiest stores had the shortest tick, for two reasons:

- A loop with a backlog skipped its pause, and so wrote after every batch. It now runs batches for a whole tick, and then writes.
- The time outside the process counted once, although a starved tunnel doubled the round trip. It now counts three times.

On 21 machines those two changes lengthened the tick from 2.3 to 3.1 ms, but saved no packets: half of the writes to other stores were on
links too cold for any tick to merge.

With 550,000 offered, the pacers served 291,000 at 81 µs each, and the loops 283,000 to 322,000 at 69 to 79 µs. **So the loop gains
nothing at saturation**, and the goals of 550,000 at 35 µs, and of 1 ms at 100,000, were missed. The workers alone took 33 to 39 µs.

## Where the time goes

At 100,000 operations/s the 15 loops were 82% busy, although the same work took a third of that at saturation. An iteration had a
fixed cost of about 150 µs: a write to a loopback socket took 20 µs, and waking or resuming threads took a fifth of the loops'
samples. A read waits for five iterations in three loops. At 20,000 operations/s its median was still 0.76 ms.

So a loop now polls for as long as its last iteration took, at most 200 µs, while four cores are idle. These are single runs at
100,000 operations/s on a host that took 11 to 19% of the CPU time, **so they show a direction at most**:

| Polling | Stolen time | Read p50, ms | Reads within 1 ms at the store | Server µs per operation |
| --- | --- | --- | --- | --- |
| None | 19% | 4.7 | 15% | 137 |
| The present rule | 13% | 2.9 | 33% | 153 |
| Always 1 ms | 11% | 2.8 | 49% | 165 |

[A later pair of undisturbed runs](performance-of-0.3.0.md#polling-and-workers) showed no gain from polling, and it [was removed](active-loops.md#measurements).

At saturation no stage is single-threaded. With the load generator at 37 µs the machine was full. With one at 28 µs, five loops per
store ran 11 ms batches while 16% of the machine was idle, and seven served 309,000 instead of 287,000. `cluster up` now starts seven.
The members took 4.5 µs per operation, and the log threads 1.3, so neither got a pacer.

## Smaller changes

| Change | Gain by itself | Method |
| --- | --- | --- |
| Unary calls run in the loop, without the router and the codec | 144 to 103 µs per call; 21,000 to 22,000 calls/s | Simple mix, 512 in flight, one worker per store, seven cores shared with compilers, one run |
| Short cached scans run in the worker | The scan threads fell from 4.6 to 2.3 µs; no change of the total (134, 133) | The setup above at 100,000/s |
| Small gRPC writes are merged | Not measured; before it, 22,000 calls took 18,700 writes | h2 flushes each data frame of 256 bytes or more |
| Reused buffers | Not measured; growing them took 2.4% of a loop's samples | `perf` with call graphs |
| A gRPC connection is written once in each iteration, and tasks that other loops wake run first | 63,000 to 3,200 writes/s at 50,000 unary calls/s; 81 to 72 µs per call | Simple mix, 4,096 in flight on 21 connections, eight shared cores, one run. The new build also had the other changes |
| Integers are encoded without `memcpy` | Not measured; those calls took 1.9% of a loop's samples | `perf` with call graphs |
| Queues restart at their beginning, tokens reuse slots, tasks are boxed, latencies are recorded once per batch | Not measured; the copies took 2.1% | The same |

## Wrong guesses

- **That copies of values matter.** Decoding log entries copied for 0.2% of a loop's time, and encoding them for 1%. Moving and
  regrowing lists of messages cost more. Decoding in place would keep whole read buffers alive in the log tails, and was not built.
- **That a buffer in front of the socket merges responses.** It merged nothing. Tokio takes one task that another thread has woken
  only when its local queue is empty, so each call was followed by its connection.
- **That each wake-up of a running loop costs a system call.** Tokio skips it unless the loop is blocked.
- **That huge-page faults cause the tail.** They took 5% of the samples only in the first cluster on a new virtual machine.
- **That the prototype's gain would carry over.** It had one worker, so no request changed threads, and a tenth of the regions.

Commit notices were not made to wait for other frames. A region sends at most one per round, and they already share their iteration's write.
