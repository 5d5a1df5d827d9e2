# One memory hierarchy

## The problem

Nine independent budgets added up to 2,704 MiB at the default `--memory` of 2 GiB, beside 1,424 MiB of caches and a fixed 512 MiB
in the gateway. The largest `Feed`, `Batch` and unary requests together took a store of 244 MiB to 315.

An earlier shared total [failed](bugs/shared-total-refuses-writes.md) in two ways. Feeds charge buffers that already exist, also above
their limit, and so took the writers' share. And a feed keeps its ranges for ever, so a message that waited for them never started.

## The design

The budgets are a tree, declared in [one file](../crates/torpor-server/src/memory.rs). The total is what the caches and an idle process
leave of `--memory`: 576 MiB by default, and at least 156. Three rules answer those failures.

1. A budget claims from its parent what it uses, but at least its minimum and at most its own limit. So an overdraft takes no other
   budget's memory. A charge within the minimum touches no shared counter.
2. What no wait frees (ranges, watches, regions and receive windows) has a parent of its own, whose limit leaves room for the largest
   message beside all minimums.
3. Calls, acknowledgements, the gateway, feed polls, feed events, watch changes and the workers' queues have minimums, 11% in all. The
   queues, which hold checks and Raft messages, are counted and never refused for memory.

The gateway's two fixed semaphores and its local replies are now leaves. Frames for Rust consumers have their own leaf, so slow
consumers no longer fill the budget of the calls.

`largest_calls_of_every_kind.py` had a peak of 221 MiB instead of 315, in one run on a busy machine.

## What failed

- **Any shortage of the total counted as scarcity everywhere**, and `every_stream_with_a_paused_reader.py` saw `Feed` calls end. Now any
  shortage makes feeds release what they can read again. A call is ended only for its own budget, or if that holds a third of the
  total and is not the feeds'. That this was the cause is a guess: those runs had one core, where the script also failed without the
  hierarchy. On two or more cores it passed seven times.
- That script later failed once in four runs of the whole suite, and in none of 20 runs alone. Paused `Batch` streams and `Feed` calls were both ended after 10 s, so
  their order was [a race](bugs/paused-call-keeps-large-transaction.md#open). Other calls now get 2 s longer than `Batch` streams. The failure was not reproduced, so this is not shown to be its cause.
- **The fixed cost of open calls was under the parent of rule 2.** Watches at their documented limit then left no room for their own
  calls. It is a leaf of the total, so thousands of open calls beside the largest ranges can still keep out the largest message.

## Costs, and what was not done

- The regions of `Feed` calls get about a fifth of `--memory` instead of half.
- The caches do not shrink for buffers. Only the block cache could, which is a seventh of `--memory` and holds the indexes.
- Below about 400 MB, the floor of 156 MiB and full caches together exceed `--memory`.
- **Feeds do not reserve bytes before each poll.** A frame holds at least one whole transaction, of unknown size, so that needs a reply
  that announces one instead, and a fallback while version 6 is active. Placeholders, dropped frames and their permits therefore remain, and
  so does `slow_rust_feeds_of_distinct_transactions.py`.
- Peers' send queues and the replicas themselves are outside the tree.
