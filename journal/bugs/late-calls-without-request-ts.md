# A paused store ran abandoned gRPC calls as new ones

**Found by.** The project's own notes on [feed consumers](../feed-consumers.md).

**How it showed.** A call without `request_ts` waited in a paused store's socket, and undid later work when the store
resumed.

**Cause.** The store dated the call when it read it.

**Fix.** After a store has chosen a call's timestamp, it sends the caller an HTTP/2 PING. A cancellation that the caller
sent earlier precedes the answer on the connection, and drops the call. If the cancellation is lost, so is the answer. So the
caller still waited after that timestamp, and everything that it does later has a higher one. This covers `CreateFeed`,
`SeekFeed`, `DropFeed`, a consumer's first `Feed` call, `DeletePrefix` and the changes of the `Admin` service, also when one
takes a second timestamp.

HTTP/2 lets a client send an answer ahead of queued frames. So the store makes two round trips, and waits 5 ms after each.

**The first fix** refused these calls for 1 s after a pause of the store, and waited 50 ms for a cancellation. Its note said
that no store can recognize a call whose cancellation is lost. That is true only of a store that does not ask. With a proxy
that delivers ten calls late and drops their cancellations, that version lost keys, feeds, a setting and three consumers.

**Other options.** Dating the call to the start of the pause would let a new `DeletePrefix` succeed while keys remain.
Requiring `request_ts` would break every documented `DeletePrefix` caller.

**Limit.** A proxy that terminates HTTP/2 answers the PING itself, and so counts as the caller.

**Cost.** Two round trips to the caller and 10 ms for each such call.

**Test.** `tests/processes/bulk/lost_cancellation.py`.
