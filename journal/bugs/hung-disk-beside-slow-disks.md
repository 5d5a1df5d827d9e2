# A hung disk beside slow disks was replaced late

**Found by** a model's independent test of the [fixes for saturated stores](busy-stores-depose-each-other.md), which made it worse.

**How it showed.** Three stores serve 1,500 operations a second while each log sync takes 0 to 200 ms. Then one store's syncs hang.

| Build | Lag, s | Failed requests |
| --- | --- | --- |
| Before those fixes, four runs | 4.0 to 4.6 | 0 or 1 |
| 84a368ae, three runs | 5.9 to 6.4 | 603 to 812 |
| With the fixes below, 14 runs, two or three at a time | 2.2 to 2.6 | 0 |

## Causes and fixes

The simulator showed the same lag, and its traces gave four causes. Only the first was the regression. Each of the others cost one turn, which
lasts about 1.05 s on these disks.

| Cause | Fix |
| --- | --- |
| Any saturated neighbors doubled the timeout of a log sync, although the hung disk was far slower | A sync may exceed the stall timeout only while it has waited at most three times the delay of half of the neighbors |
| The first voter took an unsynced entry of the hung leader for an unsynced vote, and skipped its turn | A replica that holds a leader's claim is not voting |
| The hung leader kept appending. A voter accepted an entry between its pre-vote and its vote, and then refused the candidate | The appends of a stalled store are deferred while the other voters are linked |
| A pre-vote overtook the hung store's check, was ignored, and was repeated after a whole turn | The timeout of a pre-vote has no allowance for syncs, since it waits for none |

| Fixes | Simulated lag, s | Seeds |
| --- | --- | --- |
| None | 3.3 to 4.7 | 10 |
| The first two | 2.2 to 4.9 | 30 |
| And the third | 1.7 to 2.5, and once 3.4 | 30 |
| All | At most 2.5, and once 2.9 | 140 |

**Not built.** A leader with a hung disk commits no held entry, because a certification needs its own sync. Doing without that sync, or requesting votes
before the candidate's sync, would change rules on which safety rests. An election still waits for five syncs in a row, so disks that are much slower
than these exceed the bound.

**Cost.** A sync of 1.15 to 2.3 s beside saturated disks that are three times faster now moves the store's leaderships. An unanswered pre-vote on saturated
disks is repeated up to seven times as often.

**Tests.** `hung_disk_beside_slow_disks_is_replaced_within_the_bound` fails without any one of the first three fixes, and
`unanswered_pre_vote_is_repeated_without_the_allowance_for_saturated_disks` without the fourth. On processes, `stress/hung_disk_beside_slow_disks`.
