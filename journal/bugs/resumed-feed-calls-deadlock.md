# `Feed` calls that read on after a pause deadlocked

**Found by** a model's independent test of the [release of large transactions](paused-call-keeps-large-transaction.md). It was a regression of that fix.

**How it showed.** Forty calls paused for 4 s within transactions of 4 MB in four regions. Once they were read, none delivered anything, and no other replay of that store did.

**Cause.** A call that reads a released transaction again waits for the budget of events, or for a permit of a minimal read. Its own source kept such a permit as long as the
order buffer was large. Four such calls held all permits, and the others held the budget.

**Fix.** That permit now lasts only for one read. What bounds the large events is a [charge for each frame](large-frames-exceed-small-store.md), whose permits no repeated read needs.

**Cost.** None by itself.

**Test.** `tests/processes/limits/resumed_feed_calls_do_not_deadlock.py`. Without the fix, every call reaches its deadline.
