# Atomic add

## Problem

A counter that is read, changed and written commits about 500 times a second, because each commit holds the key for a
round of replication. One customer of the design load needs 1,500.

## Design

In one region, the leader evaluates an add against the end of its log, and appends a put. So adds pipeline like blind writes.

Across regions, attempts share the counter's lock. The log, the engine and feeds still hold only plain values:

- **Order.** A committed add is resolved once every other lock of its key is known to commit above it. One batch of
  decision queries establishes that. The resolving entry carries the sum, so applying it reads nothing.
- **Bounds.** A lock is granted only if every pending bound holds for every subset and order of the pending adds. Otherwise
  the request asks for the key exclusively, because a failure must be true at some timestamp.
- **Reads.** A snapshot read adds the committed deltas above its stored version. A plain get becomes a snapshot read: a lock
  that it has not seen can commit below one that it has seen, and their partial sum never existed.

## Options that were not built

| Question | Rejected | Reason |
| --- | --- | --- |
| A one-region add meets add locks | It waits for them | Each turn would refuse and restart every arriving lock |
| | It appends a lock that is already decided | A second kind of lock for reads, recovery and old-disk detection. It goes through a coordinator instead |
| | It always goes through a coordinator while any lock exists | Those locks would keep a hot counter locked for ever. Only locks of several regions redirect, so the redirected ones drain once, in about one commit's time |
| A new leader needs a counter's value | Each lock stores it | Every resolution would rewrite the other locks. The leader reads it once, in a task if it is not cached |
| A caller needs the result | The retry record stores it | It is unknown when a shared lock commits. The caller reads the key at the commit timestamp |

## Results

On four cores, one key took 48,600 to 50,900 adds a second, and 7,600 to 7,700 across regions. The goals of 80,000 and 20,000 are for
a whole machine, which was not measured. Across regions, 6% of the CPU time is the search for the first of about 500 pending adds. All of
it falls on the counter's worker, so an ordered set is the next step.
