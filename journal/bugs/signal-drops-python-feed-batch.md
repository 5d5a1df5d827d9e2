# A signal dropped a batch of a Python feed, which was then acknowledged

**Found by.** A model's independent test of the clients and connectors.

**How it showed.** With a handler that raised inside `next(feed)`, 10,000 to 20,000 of 80,000 rows never arrived, also not at a second
consumer. A watch dropped single events.

**Cause.** The native call checked for signals, and then still recorded the checkpoint and freed the batch. A signal in that time
raised at the call's return, which discarded its result.

**Fix.** The native call puts the batch in a list. Python removes it, records its checkpoint and returns it without a further call, and
CPython runs handlers only at calls and at the ends of loops. A watch uses the same code.

**Other options.** An earlier fix checked for signals inside the call, which only narrowed the window.

**The builtin `next`.** With `event = next(watch)`, a handler that raised every 200 µs lost 38 and 54 of 50,000 rows. `for` lost none in 25,000
interruptions. The handler runs in the caller's frame, after the builtin has returned, so no iterator can prevent that.

But the item can notice: it is freed during an exception, while its caller's frame is still at the call's instruction. A native guard in the item's `__dict__` checks both, and the
next call returns the item again. `acknowledge` leaves it out. Each condition alone is wrong: `filter` frees items at that instruction, and the application's own exception frees an item that it has read. `__del__`
and weak references cannot see the exception. Raising at the next call if an item was freed unread was rejected, since `next(feed)` is also how a program skips one.

**Test.** `test_interruption_at_any_step_loses_no_batch_and_no_event`. The three tests of the builtin follow it.
