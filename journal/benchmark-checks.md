# The benchmark's answer checks and load generator

## Problem

The benchmark must check every answer at up to 550,000 operations/s, for minutes, in bounded memory, while
nodes fail and some commits end with an unknown outcome. A false alarm is as bad as a miss, because
nobody trusts the next one.

## Options for the checks

| Option | Cost | Verdict |
| --- | --- | --- |
| Record the history, and search for a linearization afterwards | At an estimated 50 bytes per operation, 27 MB/s and 5 GB for three minutes, before the search | Right for short fault tests, not here |
| Keep a copy of every row, and compare values | 3 million hot rows of 256 bytes are 770 MB, and events grow without bound | Rejected |
| Trust commit timestamps as the version order, and check online | 36 bytes for each of 4 million hot and warm rows, and bounded queues | Chosen |

The first two were estimated, not built. Trusting the timestamps is safe only because they are checked
too: the feed must deliver them in ascending order, each equal to the acknowledged one, and a commit's must
exceed every one acknowledged before it began.

The checks have three parts.

1. **A floor for each row**: the newest version known to be committed. A read copies the floor *before* it is
   sent. Comparing with the floor at the answer would flag every read that races with a write.
2. **A ledger of writes in flight.** The acknowledgement and the feed's delivery arrive in either order, so a
   write is registered before it is sent and removed when both have arrived. A delivery without an entry is
   a duplicate or a failed write, so no set of failed writes is needed.
3. **Reads above the floor are matched with the feed.** A read can return a write before its outcome is
   known, so "no value from a failed write" cannot be decided at the answer. The version waits in a heap
   until the resolved timestamp reaches it. Only reads that race with a write take this path.

A write with an unknown outcome stays in the ledger, since it may commit at any later time. When the
ledger is full the generator refuses to write, which costs errors but never soundness.

Events would need unbounded memory, so each shipment keeps a 32-bit window of its committed event
numbers. A scan of 10 escapes it only after more than 22 of 32 consecutive appends have failed.

A final sum of the accounts misses two errors that cancel, and does not say when the error happened. So
the feed's consumer also checks that each transfer preserves the sum. Each value that depends on a read
holds the checksum of the version that was read, which finds a lost update in any row.

Every kind of violation has a unit test with a bad history. Four bugs injected into an in-memory store
(stale gets, lost writes, applied refusals, no validation) are each found by a whole run.

## Reruns and several processes

Keys hold a tag of the run. Adopting an earlier run's rows would save the preload, but a commit with an
unknown outcome from that run could land in the middle of this one. Only the bulk preload, which no
load writes, is shared between runs.

Each process follows the whole feed, because only it knows its own acknowledgements. That multiplies the
stores' feed work by the process count. If that matters with many load machines, the alternative is to
send per-second digests of the acknowledged writes to one consumer.

## The generator

Tokio's timer rounds up to a millisecond, which an open loop would count as latency. Each load thread
uses a `timerfd` instead, and wakes at most every 100 µs. Against an in-memory store the median read took
0.10 ms at 1,000 operations/s.

One thread offered 70,000 operations/s to the in-memory store at 12.1, 12.6 and 12.9 µs of CPU per
operation. That includes the store itself (its key comparisons alone were 18% of the profile) and the
consumer, and was measured under `perf` on 32 cores with a load average of 88. Against a real cluster
at 39,000 operations/s the process used 26 µs per operation, with 18% of the samples in the generator's and the
checks' own functions. So the client library, not the checks, is the first cost to cut.

**A wrong guess.** The first version started at most 1,024 arrivals per wake-up, so that replies would not
starve. With 2 million regions and an overloaded cluster, the thread's 65,536 retrying operations made
each wake-up slow, the schedule slipped, and a 15 s run took 65 s to send. An open loop must not slow
down with the store. Now every due arrival is started or counted as `not_sent` at once.

## Idle traffic

The loopback interface's counters include every other process on the machine, and a network namespace needs privileges
that not every machine grants. The idle scenario sums `TCP_INFO` over the sockets of its own processes
instead, and reports how many connections closed in between, because their traffic is missed.
