# Overload at the edge

## The problem

`flow-control.md` bounds the work inside a worker. Before a request reached one, feed polls still shared the client threads
with thousands of unary calls (22 s of lag), and nothing bounded responses (3 GB on a store of 1 GB).

All runs are `torpor bench scenario overload`, on a machine at load averages of 10 to 30 with a shared disk. Rates
drift by 30% within minutes, and most figures are single runs.

## First step

Feed threads, paced socket reads, the memory budget and response costs were measured only together. Lag was then below
0.9 s in 13 of 14 cases and 1.04 s in `large-txns`, with no election and at most 770 MB. Unary calls are left unread
because refusing one costs nearly as much as serving it. Ten seconds hid two defects, and the light client showed another.

## Further steps

| Symptom | Cause | Change | Result |
| --- | --- | --- | --- |
| `greedy-client`: 507 of 2,000 light operations failed, p50 610 ms | The worker's inbox is FIFO, ahead of the fair windows | A separate queue | 93 failed, p50 124 ms |
| Those 93, and 33 in `large-values` | A full write buffer closed the window for every client | Throttle before closing | 0 in every run of 10 or 15 s. 123 in a run of 30 s with a clock step, unexplained |
| `large-txns` for 30 to 45 s: 366 to 711 elections | Consecutive large syncs, one of 22 MB, exceeded 750 ms | Twice the time for a large sync | Only with the next two |
| The log thread used 17% of the core to clear pages | Large folios come from memory that the host has unmapped | Writes of 64 KiB, and eviction | See below |
| Eight transactions received and refused for each commit | Shedding lasted 100 ms, whatever the size | A limit on bulk cost in flight | Refusals at the stores in 30 s: 1,312, then 333 |

The last three together, alternating for 15 s: 3.4 and 6.6 s of lag with 2,130 and 2,392 elections before, and 1.1 and
1.8 s with none after. Allowing for a frame's transfer time then gave 0.87 s, and 2.0 s with two suspicions, against 1.8 s
between them, so its gain is not shown. Charging scans for deleted keys was not measured alone.

The stall timeout has since risen from 750 to 1,150 ms, so a large sync now gets 2.3 s. The factor may be unnecessary.
Only `large-txns`, `large-values` and `greedy-client` ran again at full scale after that change.

CPU time to write and sync 8 MiB, two runs each:

| One write | With eviction | Writes of 512 KiB | Of 64 KiB | Both | `O_DIRECT` |
| --- | --- | --- | --- | --- | --- |
| 38, 105 ms | 12, 10 ms | 4, 28 ms | 5, 7 ms | 6, 7 ms | 1.1, 1.4 ms |

`O_DIRECT` is best, but needs aligned batches in the log's format.

## Wrong guesses

- That retries caused the wasted transfers. Charging the retry budget by size left the refusals as they were: they were first tries.
- That deleted table files stalled the syncs. The time was in `write`, not in `fdatasync`.
- That eviction alone would fix the log. Its only run was the worst: 400 ms for a write of 7 MB, and 2,952 elections.
- A lag of 23 s looked like a stuck feed. The run also took 22 s too long by the wall clock, so the machine's clock had stepped.

## Reservations

2,000 callers on one gRPC connection commit 215 increments of one key a second, and 1,000 callers 291 (five shared cores).
A commit that waited for a stream would allow two a second. Plain writes that wait for a reserved key can still take every stream.

## Open

- The fault suite's long `overloads` form failed its only run, on five shared cores: 3.06 s of lag under `ManyKeys`, and
  2.0 s under `LargeTxns`. Its stores of 64 MB keep under 3 MB of recent writes, and all of that load goes to one
  region. That the consumers then read the engine is a guess.
- Two restores beside a client that deleted absent keys had 2.5 and 2.8 s of lag, and one without it 0.56 s. The rounds were on
  time, and no batch came from the engine. The cause is unknown.
- A worker spends up to 280 ms in sending one 8 MB entry to two followers, and leaders counted 400 to 800 retransmissions in 30 s
  of a run with elections. Frames that share the entry's bytes would shorten the batch.
- The cost of the paced reads at light load was not measured against the previous server.
