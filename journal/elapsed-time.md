# Elapsed time

## Problem

The retention and `--max-hold` were differences of timestamps. A filter ignored steps of over a minute, so any smaller step, or a series
of them, collected history early. The filter lived in the leader, and a successor guessed its state from the stored collection points.
That had already caused [three](bugs/clock-step-collects-history.md) [other](bugs/max-hold-fails-shard-early.md) [bugs](bugs/max-hold-fails-late.md).

## Design

The leader proposes a tick about five times a second, together with a renewal of the timestamp bound. It holds the monotonic time since
the previous tick of its term, and the cluster's time. `ElapsedTime::get_cutoff_ts(current_ts, age)` returns the highest timestamp that
is that old by both. History, retry records, `--max-hold`, and the check of a feed's start against its hold all use this one function.
An expiry of keys can use it too.

The state has no elapsed time until its first tick, so a log of 0.2.0 replays as before.

## Options

| Option | Result |
| --- | --- |
| A smaller threshold for the filter | Rejected by reasoning: steps below any threshold add up |
| Count only the ticks | It would undo the fix that fails a shard on time after an outage. Nodes that ran through one still report it |
| Add a reported outage to the sum | The first draft. The report arrives after the new leader's first ticks, and would age those too. Two reports with different last timestamps would count one outage twice. So outages are kept beside the sum, and each gives a lower bound by itself |
| One sample for each tick, thinned with age | Built first. `checkpoints_bound_the_log` failed, since 100 s of samples exceeded its 4 KB |
| Ticks that advance like the timestamps share a sample | Chosen. A steady term has one. Timestamps at 90% need 1,003 in 10 minutes, and thinning keeps a week of such ticks below 6,000 |

## Costs

- A steady cutoff is about half a second late.
- Elections, outages below 2 s and stops of every node do not count. Of several outages within a duration, the last 16 [count](bugs/max-hold-fails-late.md#several-outages) from version 6 on, and before that only one.
- After an upgrade, or a recovery without a surviving member, all history is new, and stays for one more retention.
- `--retain` is still a distance in timestamps behind a checkpoint, as `feed seek` measures it.
