# A leader with an old confirmed timestamp hands over

A consumer waits for the slowest region. A store was [slow](slow-stores.md) only if its delays were five times its neighbors', and its leaderships
moved only if its followers had a fast link to each other. At peak load neither holds: at full size, a store whose host took 56% of its CPU
time kept all its leaderships. In `slow_leader_delays_distant_consumer`, a store that runs a fifth of the time still led after 17 to 21 s.

**Rule.** A store is also slow if its confirmed timestamp gets older than 700 ms, and that of most neighbors stays under half of that age. The
followers of a store that says so need only a working link to each other.

**The age** is the time that two rounds span, by their timestamps, as the median of five samples. Every check already carries its round's timestamp.
So a store computes the figure for itself and for each neighbor alike, its own stalls do not distort the neighbors' figures, and no encoding changes.
Publishing the true age would have needed a new version of the check, and would not act before `upgrade finalize`.

In that script the slow store now last led after 2 s, and the consumer lagged by at most 0.91 s instead of 2.8 s. That is one run on a shared machine.

The rule of five times stays. It finds a store whose rounds take 50 ms, which delays requests long before it delays a consumer.
