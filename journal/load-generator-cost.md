# The CPU time of the load generator

**Problem.** The generator and its Rust client took 26 to 36 µs for each operation, which is over half of a 32-core machine at 550,000
a second. The goal was 10 µs with the same checks. **It was missed.**

The profile is flat, and consists of cache misses: an operation's task has left the cache when its reply arrives. Copies take 7%, the route
lookup 7%, the kernel 10% and the feed consumer 8%. No other item reaches 3%.

One quiet 32-core machine, 3 stores, 2 million regions, the Remora mix at 200,000 a second from six threads. Each pair alternated three times.

| Change | Before, µs | After, µs |
| --- | --- | --- |
| Smaller futures, reused tasks, one task for each socket | Not measured here | 19.1, 19.1, 20.0 |
| No timer for each call; integer search in route pages | 19.1, 19.1, 20.0 | 18.5, 18.9, 19.0 |
| Prefetch of a task's future; padding of the checker's written fields | 18.8, 19.2, 19.3 | 18.4, 18.8, 18.9 |

The last two gains are about 2% each, which is within the spread. The page search was expected to save 3 µs. In the profile its share fell
from 7 to 4%, and the tree of pages now costs as much.

Wake-ups decide the cost at a lower rate for each thread. `bench scenario`, which has no huge pages, took 26 µs with four threads and
30 µs with six, at 140,000 a second. Four threads left up to 38,000 operations unsent, and six up to 7,000, so the default is now one thread for 25,000.

Not tried: batches of operations without a task each, whose misses could overlap, and link-time optimization.

## A pool of futures instead of tasks

The budget is now 6 µs. In a closed loop with large batches, 0.4.0 took 12.4 µs on a faster machine. Its shares were: the router's futures 14%, route lookups 12%,
the kernel 10%, the feed 8%, the checks 7%, tasks and channels 9%, the connection 6%, copies 5%, reference counts 5%, the clock 4% and serde 4%.

Each load thread now keeps its operations' futures in one pool, which polls a new one at once and prefetches the woken ones. Keys and values are carved from
blocks, and the closed loop prefetches its rows as the open one did.

Separate runs on a shared, busy machine could not resolve this: the unchanged build took 9.8 and 14.2 µs. So both builds ran **at the same time**, on one core and
against one cluster, with 2,000 operations in flight each. They took 13.8 and 12.5 µs, and then 13.5 and 12.3. A third pair does not count, since the profiler ran in one of them.
The three changes were not measured apart.

**That is 9%, and the budget is still missed twofold.** The generator's own code is now a quarter of the total. The rest is the client's path for one call: a route
lookup of about six dependent cache misses, four nested futures, a channel, a hash-map entry and three reads of the clock. No local change removes those. It needs
a first try that handles arrays, with prefetched route lookups and a completion queue, and that passes a call to the router's futures only after a failure.
