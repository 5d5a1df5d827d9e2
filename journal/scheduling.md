# Scheduling: copysets while stores join and leave

**Problem.** Three goals conflict: end within 10% of the mean, move at most 1.2 times the minimum, and keep about 16
neighbors per store. The figures come from the mock-store tests. Options without numbers were not built.

## Greedy moves instead of a target layout

Computing the ideal layout for the new set of stores shifts most copysets when one store joins. Giving a new store
whole copysets keeps the neighbors constant, but each donor loses a seventh, and must then take data from others.
So each move is chosen greedily: it must lower the squared deviations of count and bytes, it prefers stores that are
neighbors already, a donor may end up to 7% below the mean, and a donor with 14 neighbors empties its smallest copyset first.

On paper a new store among 100 per zone needs 12 donors, and so 24 neighbors, with more after each join. That guess
was too pessimistic: the most is 16, since one pair of neighbors is in several copysets. Replacing all of 60 stores
twice kept the mean between 14.1 and 14.9, with no drift. A planner that only removes neighbors was therefore not built.

## The target of a repair

90 stores, of which 12 are removed one after another:

| A target is | Worst amount moved | Neighbors after 7 removals: mean, most |
| --- | --- | --- |
| Any store up to 7% above the mean, fewest new neighbors first | 1.40 | 14.9, 17 |
| Only a store 4% below the mean while there is one, then up to 4% above | 1.01 | 17.6, 26, and rising |
| Up to 4% above; no new neighbor first, then a store 4% below | 1.12 | 15.7, 20 |

The first fills a few stores to the edge while the mean rises past the others, so balancing follows. The second
changes its target as soon as one reaches -4%, which cuts copysets into slivers. The third was chosen.

## Imbalances that pass by themselves

A 300-store cluster had 18 or 19 neighbors instead of 14 before any store had joined. The first guess was that donors
crossed their limit in the other dimension. Ranking those last changed nothing there (19 before and after), and was
kept because it is cheap; its own gain was not isolated. The cause was the burst of 20,000 size reports: halfway through,
the cluster looked uneven and data moved. An imbalance now has to last 3 s. With both changes the count stays 14,
and growth to 303 stores moves 0.96 of the minimum instead of 1.19.

## The down timeout

It was tempting to count from a store's last report, which every member knows. But a member that was cut off for 30 minutes
and then wins an election would rebuild everything. And when a lost zone returns, its first store would be
given the whole zone's data. So the timeout runs only on the leader, and only while it hears another store of the zone.
The cost is that a failover restarts it.
