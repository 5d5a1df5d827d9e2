# The routing layer is async over a trait

## Problem

Three programs need the same retry, commit and feed logic: the Rust client, a store that serves the
public API or coordinates, and the simulator. The store's protocol code is a synchronous state
machine, and the question was whether this layer should be one too.

## Options

- **A synchronous state machine.** Every operation here is sequential: load a route, call, back off,
  call again; or lock, decide, resolve. Each wait would become an enum variant, with a table from
  tokens to operations. One such machine behind a lock would serialize 550,000 operations a second,
  and a transaction closure needs an async wrapper anyway. Not built.
- **Async on tokio.** The simulator would depend on tokio's scheduler and clock. Not built.
- **Async over a trait**, with no spawning, ambient clock or random `select!`. The compiler writes the
  state machines, and an operation's state lives in its own future. Chosen.

The feed's frontier is the exception. It is one large shared state rather than a sequence, so it is
synchronous, and its only clock is a tick count.

## Deadlines belong to the network

`Network::call` takes the deadline, so a client can sweep its pending calls instead of setting a timer
for each. The price is that a timed-out call cannot be resumed, so a slow node's request is sent again.

The first version doubled a try's timeout only for the same node. With every store at 400 ms, 10,000
reads in virtual time caused 14,076 calls: each read timed out at all three replicas before any used a
longer timeout, so no reply arrived to raise the latency estimate. Doubling after a timeout at *any*
node brought it under the test's bound of 12,000.

## The hot path

Microseconds per operation and thread for gets and commits, three alternating runs of `measure_costs`
on a fully loaded machine:

| | Node table behind a read-write lock | Lock-free node table, inline page keys |
| --- | --- | --- |
| 10,000 regions, 1 thread | 0.5 to 0.9 | 0.5 to 0.8 |
| 10,000 regions, 8 threads | 4.8 to 6.0 | 2.4 to 3.3 |
| 2 million regions, 1 thread | 1.5 to 2.7 | 1.7 to 2.7 |
| 2 million regions, 8 threads | 5.2 to 5.9 | 3.0 to 4.6 |

The two changes were measured only together. The inline keys were expected to speed up one thread at 2
million regions, and did not measurably: the profile is dominated by key comparisons inside the page
and the tree. The goal of 1 µs is met only for small clusters on one thread. Next would be fixed-width
key prefixes in a page, and removing the route cache's read lock, the last shared write of a request.

## What the simulator found

- **A coordinator retried `Overloaded` while it held locks.** The waiters behind its first lock filled
  the worker, which refused its second lock, until the 2 s lock timeout. 0.5% of seeds never recovered.
  Now any failed lock ends the attempt. Requests still in flight can then lock after the release, so
  the coordinator also records an abort, which the leader sees at its first query.
- **A client cut from all placement members needed 3.5 s for its first routes.** It tried each member,
  refreshed addresses after each failure, and forwarded through random stores. Now the store that
  answered last is its second candidate, and only a failed probe refreshes addresses.
