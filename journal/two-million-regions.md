# The cost of an idle region

**Problem.** Two million idle regions on 30 stores may take 1 core, 2 MB/s and 1,000 bytes per replica, and a stopped
store may cost 3 s of lag. The current figures are in [docs/performance.md](../docs/performance.md#region-count).

Every comparison here is one run per variant on a shared 32-core machine, so only large differences count. Unless
stated: 30 stores, 200,000 regions, a feed attached, and for the failover one store stopped under the default mix.

## Round interval

| `round_interval` | Idle cores | KB/s | Idle lag, ms | Failover lag, ms |
| --- | --- | --- | --- | --- |
| 50 ms | 1.07 | 619 | 164 | 872 |
| **100 ms** | 0.58 | 314 | 307 | 881 |
| 200 ms | 0.48 | 181 | 604 | 979 |

The idle lag is three rounds. The failover lag hardly depends on the interval, since the suspicion timeout dominates it.
50 ms exceeds the core. 200 ms doubles the lag and saves only a sixth of the CPU time.

## Copyset width

| Neighbors per store | Idle cores | KB/s | Packets/s | Failover lag, ms | Elections |
| --- | --- | --- | --- | --- | --- |
| 6 | 0.62 | 175 | 5,708 | 881 | 6,666 |
| **14** | 0.58 | 314 | about 9,300 | 909 | 6,824 |

The narrow variant changed only the number of layers in the cycle of copysets, from seven to three, and was not
committed. I expected CPU time to follow the packets, and it did not, or the gain is below the machine's
noise. Traffic is far under the limit either way. Fourteen stays, because a lost store is then rebuilt
from more sources. That benefit was not measured.

## The form of a hibernated replica

Three stores, 100,000 regions, one worker each, after one store was killed, which wakes a third of the regions. The
second row sets `hibernation_delay = "1h"`, so those replicas keep their Raft nodes.

| | One store's CPU time in 5 s | Its anonymous memory |
| --- | --- | --- |
| **A plain record, with the Raft node dropped** | 0.05 s | 59 MB |
| The Raft node kept | 2.57 s | 183 MB |

The second row is an upper bound for a design that keeps the node but stops its timers, which was not built: that would
save the CPU time and not the memory. An awake replica adds 1,144 bytes and raft-rs's own allocations to the record.

The record went from 344 to about 296 bytes. With 200,000 replicas and random 40-byte keys, a store then took about 670
bytes per replica when new and 830 after a restart, everything included.

## Misses

- **1,147 bytes per replica** after every region had been written. The caches then hold rows, and the allocator keeps
  pages of the wake-ups. Neither share was measured by itself.
- **A consumer's start takes 7 to 10 s** at two million regions, against 5 s, at load averages of 60 to 85. It grows
  with the region count, and was not profiled.
- **A restart of every node** took 54 s at two million regions, and leadership was still returning afterwards, at 6.9
  cores. Every region elects a leader, so this cost follows the region count.
- **A per-region consumer took 0.48 core** during that period, against 0.2. It was not measured in a settled cluster of
  that size.
- **`--memory 256MB` peaked at 343 MB** in a run that preloaded ten times as much.
- Not measured: p99 of the unaffected regions by themselves during a failover, and isolation as a benchmark.

These misses are from a sweep on the shared machine. A second sweep on a quiet one changed only the times: the restart of
every node took 26 s, and a consumer's start 4.0 s after the writes and 7.9 s after the restart. A replica took 1,230
bytes after the writes and 1,123 after the restart.
