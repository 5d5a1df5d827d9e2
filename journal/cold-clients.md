# Clients that start with empty route caches

**Problem.** With 360 new clients on 21 stores and 140,000 regions, 0.2.0 lagged by 18 s without any fault. Each cache miss
asked a placement member for 256 descriptors, under the mutex that also issues timestamps. After 1 s of waiting, each client
asked every store, and each store visited every replica. `bench --partition-feed` loaded all routes first, which hid this.

## Design

- The stores of a zone divide the directory into contiguous shares, by an index of up to 1,024 keys. A client asks the owner in its zone.
- A store loads about 2,000 routes at a time, once for all who wait. They expire after 20 µs per region of the cluster, at least 1 s.
  A client reports a stale route with its epoch and age, so one reload serves all who met it.
- A miss returns up to 47 routes, about one packet, or 256 at the edge of a cached page.
- A member reads long pages on another thread, from an excerpt that shares the table's pages. A full queue refuses.
- A worker finds a key's replica through an index. Only disaster recovery still scans, because it needs proof of absence.

Rejected by argument, without a measurement:

| Option | Why not |
| --- | --- |
| Any store caches any page | Each store loads the whole directory: 88 MiB, and 300 times the members' work |
| The owner follows from the key's hash | The keys of one page spread over all stores, with the same result |
| A few dedicated caches | Nearly every operation of a new client misses, which exceeds their packet rate |
| Only cheaper pages at the members | Their work still follows the client count |

## Every fallback, hedge and retry

| Reaction | Trigger | Now |
| --- | --- | --- |
| A client's miss asks a member | Always | Only if no owner answers, or after 1.5 s once a store has had to search. Once per 50 ms × nodes, capped at 5 s |
| A route request is sent again | 250 ms | To a store that answers pings, only after 5 s |
| It moves to the next zone | New: none of the store's loads has completed for 200 ms | One request at a time. That store owns the same share |
| A client searches every store | 1 s without a route | 1.5 s, and only if a store has had to search, or the route stays stale. Same interval as above |
| A store searches every store | The same | Also for its clients. At most 250 requests a second, each an index lookup |
| A feed searches every store | The directory is 500 ms late | Index lookups. Still up to 1,000 requests a second for each consumer's router |
| A client checks a route of a store that is down | After 2 s, four times a second | From a store's cache, unless two replicas are suspected |
| A client reloads addresses | A failed probe | Once per 50 ms × nodes, from 0.5 to 5 s. Feeds and stores keep 500 ms |
| A store relays a new client's request for the topology | Always | Concurrent callers share one request |
| A link dials again | 250 ms | 1.5 s after a completed TCP handshake, and not while the client's own timers are late. Feeds keep 250 ms |
| Discovery dials again | 250 ms | The interval grows with the open attempts |
| A connection expires its calls | Every 25 ms while one is pending | Only when a deadline or a ping is due |

These are unchanged, and were judged from the code:

| Reaction | Bound |
| --- | --- |
| The next replica, or a proxy | After 250 ms of silence. A suspected path gets one probe a second, or four without an alternative |
| A region request is sent again | After 5 s on a live connection. Retries after a refusal have a budget and a backoff |
| Latency probes; polls for a new leader | Four a second for each slow store; every 75 ms for a probe at a suspected leader |
| Hedged placement reads of feeds and stores | Up to 15 nodes, doubling every 150 ms; four route loads for each feed |
| A feed's hedged subscriptions, reconnects and route checks | Three replicas after 325 ms; every 100 ms; 24 checks in 250 ms |
| A feed's discovery of nodes | Five requests a second to the members, so their work still follows the number of consumers |
| The isolation check | Eight stores in each zone |
| A coordinator's retries; keep-alives | Its admission window and the backoff; five a second for a large transaction |
| A store's batch goes to other members | After 150 ms, to at most three |
| A store reports replicas in doubt | 4,096 for each worker in 3 s, and 512 reports in flight |
| Audits, inventories and the search for survivors | They visit every replica, but no client's request causes one |

## Measurements

One 32-core machine, the Remora mix, one worker for each store, three runs each. With 360 clients, 21 stores, 140,000 regions
and 38,500 operations a second, the lag fell from 18.1–18.3 s to 0.8–0.9 s (c3b1df56).

With 3,000 clients and 2 million regions, by `bench --cold-start --partition-feed --duration 15s --threads 1` in one process for
each load core. No run had a violation. 0.2.0, without its initial load of all routes, gave no report within 90 s on 21 stores.

| Commit | Stores | Load cores | Rate | Full rate after | Served | Worst lag |
| --- | --- | --- | --- | --- | --- | --- |
| af43d62a | 9 | 15 | 16,500 | 3–4 s | All | 0.34–0.46 s |
| c3b1df56 | 21 | 10 | 19,250 | Never | 74–87% | 0.5–1.4 s |
| c3b1df56 | 21 | 10 | 38,500 | Never | 45–60% | 1.6–2.7 s |
| af43d62a | 21 | 15 | 9,625 | Never | 18–20% | 0.5–0.6 s |
| af43d62a | 21 | 15 | 19,250 | Never | 5–10% | 2.5–3.9 s |

## Needless failovers

A busy client blamed its own delay on the nodes, and an overloaded store looked silent to every client. Each failover then
added resends, pings and dials. Three rules limit that:

1. One task owns each socket, and confirms a silence only after its ping has left and the socket has been read.
2. Pings have a budget, and redials a queue, for the whole client. Feeds and stores are exempt.
3. A late answer to a ping or a dial doubles the client's silence timeout, up to 4 s. It halves every 3 s.

A client without ping budget notices a failure after about 0.7 s instead of 0.25 s, and a congested one after up to 9 s.

| Setup | Before | Rules 1 and 2 | All three |
| --- | --- | --- | --- |
| 300 clients on one core, 21 stores on three, 1,500/s | No full rate in 12 s; 12,100 writes/s | Full rate after 1 s; 4,100 writes/s | Not run |
| 1,500 clients on two cores, 9 stores on two, 5,000/s | Not run | 14% served; 8,400 dials/s | 84–93% served, no full rate; 1,600 dials/s |
| 3,000 clients on 15 cores, 21 stores on 17, 2 million regions, 38,500/s | Not run | 8–17% served; lag 15 s | Not run |

The small first setup hid the need for rule 3. Charging only the answered pings bounded nothing, since late answers went uncounted.

## Waiting must be free

With all three rules, 3,000 clients still collapsed in two of three runs. The start saturates the stores for seconds whatever the
clients do: 63,000 connections, 6 million routes, and two unbatched requests for each operation. The backlog drains only if waiting
costs nothing, and it had two costs:

- **Each waiting call watched its node itself**, with a timer that polled the connection and pings of its own. Now the connection
  pings, and fails its calls once the silence is confirmed. A congested client pings only after a whole timeout. The stores, the
  simulator, forwarded calls and slow transfers keep the router's pings, so the simulator does not run this code.
- **A busy directory looked like a failed one.** A member reads a route in about 1.5 µs, so the stores' first loads take seconds. After
  200 ms a store reported an outage, and each client went on to two other zones, the members and every store. Now a store waits for up to
  2 s while other loads complete, and a client searches only after a store has had to. A member queues 65,536 routes instead of
  262,144, which took longer than the stores' timeout.

The two were measured together, so their shares are unknown. 3,000 clients on 15 cores, 21 stores and the members on 17, 2 million regions,
38,500 operations a second for 15 s. No run had a violation.

| Build | Served | Full rate after, s | Worst lag, s | Pings/s |
| --- | --- | --- | --- | --- |
| The three rules (98f89a47) | 24%, 49%, 99.99% | Never, never, 8 | 21, 22, 0.9 | 34,000, 23,000, 4,000 |
| Both changes (e50d380f) | 97.3%, 99.92%, 99.99% | Not shown, not shown, 9 | 3.2, 1.0, 0.9 | 5,400, 3,100, 3,400 |

Letting a client search only after a store's search had *failed* was wrong: without any member, a client with 1,000 waiting keys then got
them one at a time. Not built: replies that carry the most requested routes instead of neighbors, which would save most second requests.

## Connections delayed Raft

Serving route misses on the event loop ("Serve a client's route miss on the event loop") saves two thread wake-ups each. But it collapsed
two of three runs, to 21 and 31% served, beside three parent runs of 99.9%. The next commit removes it.

That failure showed the last cause. A loop runs its tasks in FIFO order, so a peer link waited behind every client connection with input.
Commits then took over a second, while no worker's queue was long and so no store reported congestion. The leaders counted as stalled,
their stores gave up all leaderships, and those elections kept the cluster overloaded. Now a loop with over 256 tasks admits the
input of 32 connections at a time, and the others wait outside its run queue.

800 clients on two cores, 9 stores on two, 100,000 regions, 5,500 operations a second for 10 s, which is above the capacity. Other work
shared the machine, and the earlier build also lacked some unrelated changes.

| Build | Served | Worst lag, s | Elections |
| --- | --- | --- | --- |
| Before | 45%, 68%, 40% | 10.0, 4.2, 7.8 | 30,187, 1, 39,616 |
| 32 connections at a time | 63%, 96%, 90% | 1.0, 0.8, 0.8 | Not recorded, 0, 0 |

With this change and [the closed loops](hot-region-tries.md), one run of `scripts/measure-performance.sh cold-clients` served 99.999% of 38,500 operations
a second, with a worst lag of 0.75 s. The median read took about 1 s for five seconds, and 70 to 190 ms from the eighth on. **The full rate was still missed:** no five
seconds in a row met the report's rule for it. Before, six runs of 3,000 clients served 97.3 to 99.99%, with a lag of 0.7 to 3.2 s. Only two
reached a steady full rate within 10 s, since the stores spend about 300 µs on each unbatched operation.

## Redials

Unanswered redials slow from eight to two a second for each client within 2 s. TCP repeats the first packet of each open dial anyway.

## What failed

- The first version let a client search after any wait of 1.5 s, at 20 requests a second. Clients that were short of CPU time
  then sent four search requests for each real one, and never caught up. A long wait is no evidence about the directory.
- A ping after a third of the timeout, instead of 125 ms, broke three scripts with a distant client. It was reverted.
- Misses that had found the cache empty all stayed behind one lock. A waiter now chooses its lock again.
- Load threads that share cores with the nodes starve at a rate that they sustain on a core of their own.

**Tests.** `route_loads.rs` and `route_searches.rs` in `torpor-routing/tests/routing` count the requests. Nine of their eleven tests
fail on the earlier router.
