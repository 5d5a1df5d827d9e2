# Watches that share feeds

## Problem

Each live view needed a whole feed, which polls its stores ten times a second. 500 idle ones cost 0.4 cores, and 3,072 took every
subscription of three stores, so that billing could not start. Twelve live feeds also made a store start every burst of writes
slowly, even if none of them covered a written key.

## Options

| Option | Why not |
| --- | --- |
| One feed of every key at each store that has a watch | That store would receive all 150,000 transactions a second, and track 2 million regions |
| A feed whose ranges can change | Its frontier, digests and checkpoints all assume fixed ranges. A mistake there would reach billing |
| One feed, restarted at each change | Steady additions would restart 100,000 ranges twice a second |
| Per-region delivery | It isolates a region without a majority. But a restarted feed repeats changes in no single order, so each watch would need a set of delivered changes |
| A progress event each second | With 10,000 calls, those messages alone would exceed the budget of 0.1 cores. A watch reports only the start and the end of a stall |
| The same sharing inside the Rust client | Each client would still take a subscription at every store |

None of these was built.

## Design

The feed is unchanged. New prefixes start a small ordered feed, at most twice a second, and feeds merge like the runs of a
log-structured tree: at once if their sizes are similar, and otherwise after 1 ms for each prefix of the larger. A feed has at most
10,000 ranges, so 100,000 prefixes need ten or more.

A watch [joins a feed after its first page](bugs/unavailable-region-delays-later-watches.md), and then keeps one timestamp. That drops both the changes that the snapshot has, and those
that a merged feed repeats. A stalled feed is not merged, so it delays no watch that was added later.

Named feeds and backups have a second set of subscriptions at each store. A store counts a feed toward the slow start of writes only
if it covers every key, or has had a write within a minute. The first burst after a quiet minute is therefore unprotected, for feeds of some keys.

## Measurements

Three stores with one worker each and 20,000 regions, on six cores of a busy machine. One store had 1,000 calls of 100 prefixes each.
Each figure is one run.

| Measure | Without watches | With 100,000 idle ones |
| --- | --- | --- |
| That store's CPU use, over 10 s, from 30 s after the last snapshot | 0.009 cores | 0.026 and 0.027 |
| Its resident memory | 52 MB | 195 MB |

The snapshots of those empty prefixes took 12.5 s, read by one Python process. A later put reached its watch in 0.19 s. A burst of 20,000 puts
took 1.02 s beside 15 idle feeds, and 0.83 s without.

**A failure.** At first only each call limited its concurrent snapshot reads, to 16. When the 1,000 calls started together, 60% of the
snapshots failed, presumably from overload. With a limit of 64 for the whole store, none did.
