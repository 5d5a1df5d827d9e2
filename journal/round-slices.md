# Rounds in slices

**Problem.** A round blocked its worker for 4 to 8 ms in every 100 ms, and a read visits two stores. That alone kept the read p99 near 11 ms.

Timers in the round showed where the time goes. The setup was one worker, 100,000 regions of which 3,000 were hot, and the Remora mix at 20,000/s.
The figures are medians of 50 rounds, from one run each on a busy machine.

| Step | In one piece | In slices of 256, each |
| --- | --- | --- |
| Examine the neighbors' claims | 0.4 ms | 0.09 ms |
| Apply what they commit, with the batch's own entries | 2.6 ms | 1.9 ms, once |
| Visit the awake replicas | 4.1 ms | 0.74 ms, with their feed batches |
| Build the feed frame | 2.4 ms | 0.5 ms, once |
| Find the slowest replica, and report | 0.7 ms | 0.7 ms, once |

Slices of 128 cut the second row to 1.0 ms. The last row was a second pass over the awake replicas, which the visits now replace.

## Options

| Option | Result |
| --- | --- |
| Visit only changed replicas | Not built. At 100,000/s most hot regions change in every round, so the longest block stays |
| Rounds of half the length | Not built. A hot region still changes in most of them, and the checks double |
| Slices between batches (chosen) | The table above. The total work is not smaller |

The review expected that taking T and handing over the claims must remain one step. They need not. Once a worker has taken T it appends nothing at or below
T, so a claim made at any later moment is also a barrier for T. Only the hand-over must be one step, because it carries the step-downs and revocations.

- A feed frame takes only awake regions early, and only those that follow no group. Joining or leaving a group stays in the last step, beside the group's timestamp.
- With fixed slices, a saturated worker would run one in each long batch, and the round would outlast its interval. So the slices grow
  to end the round within a fifth of the interval. That can add 20 ms to the lag.

**Wrong guesses.** `perf` with DWARF stacks lost most samples. The first timers showed a round of 2 ms, because the default workload has only 150 hot ranges in 100,000.
