# The number of active event loops follows the load

## Problem

At 5,500 operations a second, a store's seven loops each woke for single messages. On four cores, one worker cost 372 µs an operation where
seven cost 579, at half the latency. But a store's worker count is fixed while it runs, and a failover needs all of them.

## Design

The workers stay, and the threads that run them change. With `k` active loops, loop `i` modulo `k` is the *host* of loop `i`. It runs that loop's
worker and client connections, and the worker sends on the host's connections. With one active loop, no request changes threads.

| Question | Choice | Alternative, not built |
| --- | --- | --- |
| What moves? | A worker, behind a mutex, and the tasks of client connections | Regions between workers: that moves all of a region's state, and changes the intervals of batches |
| When do all loops become active? | After 50 ms in which one is half busy with iterations of 0.5 ms, or when one is blocked | By utilization alone: a loop with short iterations is busy at any moderate load |
| When is their number halved? | After a second in which half as many would be under 35% busy, or iterations are shorter than 0.2 ms | |
| Which loop reads a peer's connection? | Still that of its lane. A store with more active loops than its peer causes a hand-off there | Moving the socket, whose pending write would lose its waker |
| Rounds | They run in the worker's own loop | See below |

A change of `k` changes a worker's connection, so a message can overtake an earlier one. Raft treats that as any reordering.

## Measurements

Three stores with 2,000,000 regions and seven workers, and the load generator, on 32 otherwise idle cores. The Remora mix with 100 rows in each hot range,
in three alternating runs of 3 or 4 s. The variants were switched in the running cluster. The base is 50f406e6. Runs in which the host withheld the cores are omitted.

| Operations/s | Active loops | Polling | Server µs per operation | Read p50, ms | Read p99, ms | Transaction p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 5,500 | 7, the base | Yes | 1,008, 1,037, 1,055 | 0.75–0.79 | 2.0–2.1 | 2.5–2.6 |
| | 7 | No | 860, 903 | 0.85–0.90 | 2.3–2.4 | 2.7–2.9 |
| | By the load: 1 | Yes | 643, 643, 643 | 0.62–0.63 | 4.0–5.5 | 2.3 |
| | **By the load: 1** | **No** | **575, 588, 568** | 0.69–0.70 | 4.2–5.0 | 2.3–2.4 |
| 100,000 | 7, the base | Yes | 197, 196, 199 | 1.6–1.8 | 14–38 | 5.2–6.4 |
| | By the load: 7 | Yes | 183, 193 | 1.8–2.1 | 21–31 | 5.6–7.1 |
| | By the load: 7 | No | 183, 191 | 1.9 | 19–30 | 5.6–6.1 |
| | Fixed at 4, without the tick | Yes | 152, 152, 156 | 1.8–2.1 | 9–16 | 5.2–5.8 |
| | Fixed at 2 | No | 96, 95, 101 | 5.8–12 | 18–47 | 12–24 |

- Sharing the loops saves 35% by itself, and no polling 11%. Polling was therefore removed. An earlier measurement of the base gave 660 µs; the difference was not examined.
- **The reads' p99 doubled at the light load.** The probable cause is that seven rounds then ran in one thread. So a worker now returns to its own loop for a round, and for any job that leaves its timeout due.
  That change came after these runs, and no idle machine has measured it.
- On four cores of a saturated machine, the final build took 320 and 445 µs against 468 and 447, with a p99 of 9 and 18 ms against 14 and 8. In the second
  run it woke as often as with all loops active, probably because a preempted loop counts as overloaded.
- A store was paused there at 1,000 operations a second and 300,000 regions. The survivors went from one active loop to seven within a second, and the worst
  resolved lag was 1.46, 1.34 and 1.23 s, against 1.55, 1.17 and 1.20 with an earlier build whose loops were always active.
- The threads other than the loops take 250 of the remaining 575 µs: timestamps, the members, the log and the feed.
- **At 100,000 a second the median read still takes 1.9 ms**, against a goal of 1.2. No number of loops, and no change of the tick, lowered it. Four loops would save a fifth of the CPU time
  there, and the rule does not choose them.
