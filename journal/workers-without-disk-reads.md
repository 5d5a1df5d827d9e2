# Workers without disk reads

## Problem

Validation called the engine's blocking `get`, `scan`, `read_changes` and `get_outcome` on the worker's thread, and the
creation of a replica called `has_data` there. One transaction with 5,000 cold read keys made 4,985 read system calls on
the worker, and puts to other regions waited 0.9 to 1.7 s. Only the keys of conditions were prefetched.

## Options

| Option | Result |
| --- | --- |
| Warm the caches in a task, and validate again | Not built. A read set that exceeds the caches, or a value above the row cache's limit of 2 KiB, can miss for ever. So would the simulator's runs in which every cached read misses |
| Return the rows with the submission | Not built. 10,000 conditions on values of 1 MiB would pin 10 GiB |
| Return the task's verdict, and complete it from the recent writes | Chosen |

The task reports the retry record, the first changed span and the first failed condition, as of the region's complete
timestamp. The leader then searches only the writes above that timestamp, which it keeps in memory for feeds anyway. If
those have been dropped, the task runs again.

The retry record of a failed transaction is not among the recent writes. So each result holds a weak reference to a guard in
the pipeline, which ends when that transaction gets a record, and with the term or the epoch.

A worker holds only a `CachedEngine`, which has no blocking read, so the compiler finds the next such call.

## An exhausted write buffer

`Engine::write` waited for a flush when the buffer was exhausted. Admission closes before that, but a follower applies
whatever is committed. Since a worker's thread also reads sockets and runs coordinators, all of those waited too.

| Option | Result |
| --- | --- |
| Skip the worker's batches | Not built. The loop would run, but reads, votes and rounds would still wait |
| Hold back every message | Not built. The store's leaders would answer no ReadIndex request while it looks healthy |
| Keep appending, and stop applying | Not built. The log tails would grow instead, and several rules assume that a batch applies what is committed |
| Hold back only appends | Chosen. To Raft it is a delay in the network, so no protocol rule changes |

A blocked worker used to make the store `worker_stalled`. A buffer that stays exhausted for the same time now makes it `disk_stalled`.
That rule was first in the server's watchdog. The simulator has none, and showed what its absence costs: leaders kept resending to
a follower that looked healthy, which broke the silence of idle regions. It is now part of the round's report.
