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
row is **one run** of 6 s after 2 s of warm-up, so differences under 15% are noise. The rows with loops also had the last three changes of the next section. The Remora mix, at 100,000 operations/s:

| Build | Workers | Read p50, p99, ms | Transaction p50 | Server µs per operation | Writes/s between stores |
| --- | --- | --- | --- | --- | --- |
| Five pacers (5268f5ff) | 5 | 4.1, 14 | 9.2 | 154 | 28,000 |
| A pause after each iteration (the present rule) | 5 | 4.6, 29 | 10.5 | 133 | 32,000 |
| The same | 3 | 5.4, 139 | 12.0 | 106 | 17,000 |
| The same | 7 | 3.7, 10 | 8.3 | 149 | 52,000 |
| A quarter of that pause | 5 | 2.8, 14 | 8.0 | 150 | 69,000 |
| No pause | 5 | 2.0, 13 | 6.8 | 162 | 99,000 |

The rule pauses for the cost of the iteration's packets, divided by the machine's idle share. **On loopback it gives the whole
gain in latency back**, for a fifth of the CPU time. A second rule counted each write once, and the iteration's own duration
toward the tick. By calculation it lies between the last two rows there, and still reaches 4 ms with 14 busy links at 180 µs a packet.
It is neither measured nor merged.

With 550,000 offered, the pacers served 291,000 at 81 µs each, and the loops 283,000 to 322,000 at 69 to 79 µs. **So the loop gains
nothing at saturation**, and the goals of 550,000 at 35 µs, and of 1 ms at 100,000, were missed. The workers alone took 33 to 39 µs.

## Smaller changes

| Change | Gain by itself | Method |
| --- | --- | --- |
| Unary calls run in the loop, without the router and the codec | 144 to 103 µs per call; 21,000 to 22,000 calls/s | Simple mix, 512 in flight, one worker per store, seven cores shared with compilers, one run |
| Short cached scans run in the worker | The scan threads fell from 4.6 to 2.3 µs; no change of the total (134, 133) | The setup above at 100,000/s |
| Small gRPC writes are merged | Not measured; before it, 22,000 calls took 18,700 writes | h2 flushes each data frame of 256 bytes or more |
| Reused buffers | Not measured; growing them took 2.4% of a loop's samples | `perf` with call graphs |

Only the first is merged. Two scripts of `large_transactions` failed on the branch with the others and the second rule, and
the cause was not isolated.

## Wrong guesses

- **That copies of values matter.** Decoding log entries copied for 0.2% of a loop's time, and encoding them for 1%. Moving and
  regrowing lists of messages cost more. Decoding in place would keep whole read buffers alive in the log tails, and was not built.
- **That the prototype's gain would carry over.** It had one worker, so no request changed threads, and a tenth of the regions.

Commit notices were not made to wait for other frames. A region sends at most one per round, and they already share their iteration's write.
