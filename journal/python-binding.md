# Python on the Rust client

## Problem

The [first Python client](python-client.md) called one store through gRPC. It had no zone, so 22 of 30 clients of a trial application read from
another one. It had no asyncio, and `bugs/` lists a dozen bugs in its own retry and feed logic.

## Decisions

**Every method returns a call that has not started.** A thread waits for it without the GIL, and an event loop through one socket that wakes it
for many completions. The runtime's thread holds no Python object, so it never waits for the GIL and needs no care at the interpreter's exit.
Polling the futures on Python's thread would save a hop, but a blocked event loop would then hold the router's locks and make healthy stores look silent.
Completing each future with `call_soon_threadsafe` would take the GIL for every call. Neither was built.

**An interrupted commit is aborted before it is reported.** The router passes each transaction to an observer before it sends it. After the abort, the
observer's last transaction is `OutcomeUnknownError.request`, and without one nothing was sent.

**A feed's call only waits.** Python then takes the batch from a queue, so a cancellation loses none. The first version lost a batch to a signal that
arrived while it was converted.

**The Rust runner runs Python bodies.** Its future is suspended while the body runs. Rust's timeout covers a whole transaction, but Python's was
documented for each request, so the binding removes that deadline.

**The limit of 32 readers of a key stays.** It was first removed, as a remedy for gRPC's use of the GIL. But 1,000 threads on one counter then got 1,371
refusals in 4 s, at 1.61 attempts for each commit, because a store refuses what it cannot serve in 2 s.

**`fork` works instead of failing.** The old manual allowed a new client in the child of a process that had one. The child starts its own runtime, and
forgets the parent's objects, whose destructors would change the shared epoll instance. The one worker is paused during `fork`, and no thread
sleeps in `parking_lot`, whose global table the child would inherit.

**One Cargo command builds the binary and the module.** By itself the module compiles about 200 dependencies again with other features. maturin always does
that, so the installation test, which took 8 minutes on a loaded machine, is not part of `make test`.

**The process tests of gRPC callers now use plain stubs.** They would otherwise have passed without reaching the store that they test.

**The billing example fell from 498 lines to 78.** A compare-and-set of the checkpoint replaces its owner table, and one database for each shard replaces
its checks of the source. It no longer rebuilds its totals at a gap.

## Measurements

The client's README has the table. The first version reached 34,000 to 38,000 gets a second with 512 tasks, at 25 to 27 µs of CPU time, of which the
event loop's thread took 15 µs. asyncio alone takes 3.3 µs for a future. `memmove` was 8% of the profile, because nested `async` blocks copied the router's large
future on the thread with the GIL. The worker now allocates it. The next runs reached 39,000 to 47,000 at 23 µs, but the machine's load
and the rest of the code had changed too, so that is no measure of this change. The goal of 50,000 is not demonstrated. 2,048 tasks were slower, at 25,000
to 33,000. With the limit of 32 readers, 1,000 threads on one counter got no refusal, at 1.01 attempts for each commit.
