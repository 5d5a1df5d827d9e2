# Commits that were too large for a feed

## Problem

Two legal commits stopped a feed with old values for good. Each was run once on a local cluster with 32 regions and 8 workers
per store, on 4 shared cores, with `feed --zone zone-a --old-values --until`:

| Commit | 0.1.0 | Now |
| --- | --- | --- |
| Deletes 900 values of 20 KB in one region | `too_large` | Whole, in 0.38 s |
| Deletes ten values of 1 MB in each of 32 regions | No exit and no error within 15 s | Whole, in 3.9 s |

The second is the sum of the workers' frames: each was bounded, the sum was not, and the client dropped a message above 64 MiB
and polled again. Reading found two more cases of the kind: one region's batch from memory had no limit, and a `Feed` call put a
whole transaction in one message. 10,000 deletions can have 10 GiB of old values, so no larger limit would do.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Refuse such commits | The commit would read every old value, and writes would depend on feeds |
| Give each worker a share of the frame | Each must still be able to send one transaction of 8 MiB, so eight workers exceed the limit |
| A cursor inside a transaction | Partial state must survive hedging, splits and merges in the frontier, whose invariant is one timestamp per span |
| **Trim the merged frame, and let the consumer read the missing old values** | Chosen. Both reuse existing paths: subscribing a dropped region again, and past reads |

The costs: a trimmed batch is read twice, and the missing old values are read 24 keys at a time, since their sizes are unknown.

The `Feed` call runs in a store, which must not hold 10 GiB, so it delivers parts. The default part size is 63 MiB, so that
programs with the documented message limit see parts almost only where they used to fail. The clients hold transactions whole in
their own memory.
