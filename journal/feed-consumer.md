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

## Tests

The seeded test splits, merges and moves regions under faults, and checks every event against a model.
It passed 3,000 seeds once, and runs 60. Of nine faults injected into the code, the mock cluster's
tests caught six. The other three need frames that the model rarely or never sends, and now have
scripted tests in `frontier/tests.rs`.
