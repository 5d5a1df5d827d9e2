# A region with steady transactions across regions does not merge between distant zones (open)

**Found by** a model's independent test on real processes. Release 0.3.0 has it too.

**How it showed.** At a round trip of 150 ms and 20 such transactions a second, `merge` timed out after about 20 rollbacks. At 195 ms, a `move` took 5 to 28 s,
and once timed out with an error that blamed the target's links. Writes committed, and the lag stayed below 2.3 s.

**Cause**, from reading. The source must resolve every lock and freeze within the merge's timeout, of which the reports take 3.5 round trips. And a leader
begins no change while its resolved timestamp is over 750 ms late, as it mostly is with a lock at such distances.

Both limits protect the bound of 3 s, which has little margin there. So none of these was built:

| Option | Why not |
| --- | --- |
| Double the timeout with each rollback | A voter's failure then keeps the source frozen for that long |
| Raise the 750 ms by some round trips | The change's own round trips, and an election, would follow a longer lag |
| Refuse locks until the next try | The source would take no transaction across regions for seconds |

A separate timeout for the time before the freeze would avoid the first, but needs a new report from the source.

**Test.** `region_with_cross_region_transactions_merges_between_distant_zones`, at 190 ms, is an expected failure. The move has none.
