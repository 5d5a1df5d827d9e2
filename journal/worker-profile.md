# A flat profile of the worker

## Problem

The Remora mix costs 70 to 80 µs of server CPU time per operation at saturation, and the aim is 35. The workers take over half of that.

## Method

Three stores with one worker each and 400,000 regions, which gives each worker the 600 hot regions that it has on a 32-core machine with
2 million. `perf` sampled one store, on cores that compilers shared. The figures are shares of the samples, from one run each. The noise in
CPU time was larger than any change below.

## Findings

No function has 4% of the worker's samples by itself, except `memmove` with 11%, whose largest caller has 0.9%. These inclusive shares overlap:

| Work | Share of the worker |
| --- | --- |
| Rounds, with the entries that they apply | 14% |
| Encoding and decoding | 12% |
| Raft | 11% |
| Reads | 11% |
| Validation and proposals | 11% |
| Prefetching | 10% |
| Engine writes | 9% |
| Coordinators | 8% |
| The allocator | 8% |
| The kernel | 5% |

Flushes and compactions took 16% of the store. LZ4 was their largest part, with a quarter.

## Changes

Each aimed at about 1 to 2% of the store. **None showed a gain that could be measured by itself.**

| Change | Samples that it aimed at |
| --- | --- |
| A buffer partition is found by comparing integers | About 2.5% in binary searches with `memcmp`. The new search still has 1.6% of the worker |
| Recent writes are searched from the newest | About 1% |
| Entries move out of raft-rs without a clone | About 0.5% in atomic updates |
| A read prefetches five lines of an awake replica, instead of all of it | Part of 2.5% |

## Not tried

- A checkpoint after 256 MiB of log forces a flush long before a large write buffer is full. Flushes of three times that size had
  [saved 15%](state-engine.md#alternatives) of the engine's time, and would lengthen a restart.
- A get that misses the row cache creates an iterator even if every filter rejects its row. RocksDB's C interface has no test of a prefix.
- A steady-state append path outside raft-rs could save at most half of Raft's share.
