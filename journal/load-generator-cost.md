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

A later profile, at 33,000 operations a second on one thread, puts 38% in the messages, which hold three operations each. Starting the arrivals every 1 ms
instead of every 0.4 ms saved 27% of the socket writes, but no measurable CPU time: 19.7, 20.1 and 17.3 µs against 19.1, 20.0 and 20.4, on a busy machine.
It was not kept, since it adds to the measured latency.

Not tried: batches of operations without a task each, whose misses could overlap, and link-time optimization.
