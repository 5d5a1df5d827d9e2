# Campaigns that saturated the workers never won

**Found by** a model's test of a transaction in 10,000 regions, with six nodes on two thirds of one core. **Fixed.**

**How it showed.** The overload made leaders step down. After it had ended, the stores still started 7,000 to 25,000 campaigns a second and won
few or none. The lag grew for as long as the test ran, once to 92 s.

**Causes.**

- A campaign expires after 250 to 375 ms, frees its slot and is repeated. Once the workers' queues were longer than that, every campaign was
  repeated before its answers arrived, and the repetitions kept the queues full.
- A leader that committed nothing for 1.15 s stepped down, also if its entries only waited in those queues.

**Fix.** If 16 campaigns expire in one congested round, the worker starts only four a round, and one more for each win. Each round without
congestion doubles that. Under congestion, a leader without a faster majority has four stall timeouts for a commit.

**Options.** A script loses the leader of 1,000 regions, of which about 330 are awake, on slowed cores. The table gives the time until the feed is fresh.

| Version | 64 times slower | 128 times | 256 times |
| --- | --- | --- | --- |
| Before | 8 s | No win in 20 s | Not run |
| A window of 16 campaigns in progress, not kept | 3 s | 16 s | No win in 20 s |
| The budget | 2 s | 5 s | Over 20 s, and 652 stalled leaders |
| Also the longer stall timeout | Not run | 5 s | 15 s |

The window failed because a campaign leaves it whenever its timer moves, as after a won pre-vote. Closing it on congestion alone would slow
every failover at peak load.

On processes, one run each: before, the lag was 21.6 s and rising 17 s after the transaction's end. With the fix it peaked at 12.6 s, the stores
started 621 campaigns in all, and the lag was 0.3 s after 13 s. The overload itself still exceeds the lag bound on such a core.

**Cost.** While any neighbor is congested, a leader with a hidden fault and without two faster voters steps down after 4.6 s instead of 1.15 s.

**Test.** `campaigns_that_saturate_the_workers_elect_every_region`.
