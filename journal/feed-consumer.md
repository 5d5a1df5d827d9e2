# The feed consumer's frontier and failover

## Problem

The consumer needs a resolved timestamp for each of 2 million regions and their minimum, ten times a
second, on 0.2 cores. It must also move 20,000 regions to other replicas within a failover.

## Frontier

An idle region stores no current timestamp. It follows a group, and the minimum is the first key of a
multiset that counts groups and ungrouped regions. Idle, 2 million regions cost 0.002 to 0.003 cores
against synthetic stores. `torpor feed` on three real stores used 0.017 cores and 316 MiB.

Keys without a route are gaps that hold the minimum. The first load and a reload after a split or merge
are then the same code, and subscribing starts with the first page. The alternative, reloading until
old and new boundaries align, needs a consistent directory across pages, which members do not promise.

`StaleRoute` does not discard a region. The store can be the one that is behind, and a discarded region
would be subscribed at the same store again.

The first resolved timestamp took 4.4, 5.5 and 4.4 s for 2 million regions on three real stores, on a
fully loaded machine. The goal is 5 s, so there is no margin. Against synthetic stores it took 3.1 to
5.6 s, with much of the profile in allocating and freeing region descriptors. A compact encoding of
route pages is the next step.

## Returning to the consumer's zone

A periodic trial of the nearest replica would cost work for each displaced region while a store is
down. Instead the nearest replica is never unsubscribed: its regions wait in its queue until an empty
first poll succeeds. It takes over when within 300 ms, because stores' rounds are not aligned and it
may never be ahead. A replica that is catching up sends duplicates in the meantime.

## What failed

- **Poll timeouts that doubled after each loss.** They were meant for large frames. With 10% of replies
  lost they reached 8 s, and a seeded test saw 4.9 s of lag three seconds after the faults ended. A
  quick reply now resets them.
- **Alternating direct and forwarded subscriptions.** A store that resumed during a forwarded try
  stayed behind a proxy for a minute, and each wrong guess of a proxy cost 1 s. Now a failure goes
  straight to a proxy that answers polls, while a probe tests the direct path.
- **Fixed timeouts for any subscription size.** With 2 million regions on each of three stores and an
  offered load far above capacity, the consumer spent its thread on resubscribing and hedging, and the
  lag reached 77 s. Both timeouts now grow with the cost of acting on them. One 20 s run at the same
  offered rate then had a worst lag of 13 s, with 32% of the operations served. The runs differed in
  machine load and in other commits, so this is weak evidence, and the lag under such overload still
  exceeds 3 s. At the designed 20,000 regions per store the stall timeout is unchanged.

## Stalls that the simulator found

In 20,000 simulated seeds about 0.3% broke the 3 s bound on a resolved timestamp. Of the 24 that were
triaged for the consumer, most lay in elections and snapshots. These causes were the consumer's:

| Cause | Seed | Change |
| --- | --- | --- |
| The only reachable replica of the known route had missed a move, so it stalled without calling the route stale. Routes were sampled once a second | 6365, 16404 | A region that is stalled for 750 ms has its route checked, at most 96 a second |
| The store that relayed route loads answered polls, but was cut from the members. It counted as slow, so its timeout grew to seconds | 4584, 5491 | A load is hedged every 150 ms. Checks are served in turn, since those of a cut-off replica recur every 200 ms |
| Failed polls never reached the router's health table, so silent stores were chosen as proxies | 2265, 16404 | Probes are recorded |
| The store that answered last reached only a stale member, whose answer won every time | 2705 | Half of the loads start at a random store. This makes the stall less likely, and does not rule it out |
| Each split or merge restarted the stall timer at a replica with a slow disk | 16552 | The successor of a lagging region is hedged at once |
| That replica's full frames then postponed hedging for 5 s | 16552 | 1.5 s, unless the region reads history |
| A child's report waited a whole round trip of a slow placement leader behind its parent's | 8588 | Four batches in flight, with the same total of 512 reports |

The changes were measured in two steps, and not one by one, on seeds 0 to 2,999. A change shifts the
schedule, so a seed that passes afterwards is weak evidence, and the failure counts are too small to compare.

| Code | Failing seeds | Stalls above 2 s | Above 2.5 s |
| --- | --- | --- | --- |
| Before | 9 | not counted | not counted |
| Rows 1, 2, 3 and 5 | 10 | 414 in 52 seeds | 150 in 20 seeds |
| All rows, and a leader that repeats an ignored claim | 6 | 280 in 40 seeds | 95 in 16 seeds |

Together with the shorter failovers in the store, 4 of seeds 0 to 4,999 failed, all for the 3 s bound.

Six of the eight silence failures were the checker's. It allowed no message from an isolated store, but a
return of leadership fell due 0 to 460 ms after the isolation began, before the store could know. It now
allows that one cause, for 1 s. The other two were a hibernated leader that never repeated an ignored claim.

Still open:

- A consumer that is cut from every node that it knows cannot find a store that joined later (seed 2265).
- Routes come only from the directory, so a placement leader that takes a second for each commit still
  delays a chain of splits. A store could return its own descriptor with `StaleRoute`.
- A member that is cut from its leader does not say that its routes may be stale.

## Tests

The seeded test splits, merges and moves regions under faults, and checks every event against a model.
It passed 3,000 seeds once, and runs 60. Of nine faults injected into the code, the mock cluster's
tests caught six. The other three need frames that the model rarely or never sends, and now have
scripted tests in `frontier/tests.rs`.
