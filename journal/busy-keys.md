# Finding the busy key or client

## Problem

A batch job slowed the dashboards, and no log line said so. A key with all the reads appeared nowhere, since `status` lists only conflicts.

## Design

Each worker samples its requests with a probability that yields about 200 samples a second, and keeps 10 s of them. A request
that is not sampled costs one random number. One set of samples answers for keys, regions and clients.

| Option | Why not |
| --- | --- |
| A heavy-hitter sketch of every request | It hashes each key, and needs one table for each grouping |
| Sampling only while `top` runs | The command would have to wait, and could not show a burst that has just ended |
| The client's name in each request | It enlarges every forwarded request. A second round asks the store that holds the connection instead |

The slow request log reuses the times that the latency histograms take. It has three phases, because the worker's protocol logic
has no clock of its own, and more would need hooks in each of its queues.

A key in a sampled request first counted as often as the request had keys. One preload transaction then put an arbitrary key at
the top, so that factor is at most 8.

In a `perf` profile of three stores under the Remora mix at 5,500 operations/s, the functions of the sampler and the slow
request log had 0.11% of the samples. That was at optimization level 1, and leaves out inlined code. There was no comparison
with a build that lacks them.

A request that was forwarded twice had the IDs of both stores combined in its client ID by a bitwise OR. It now keeps the first.
