# A paused store ran abandoned gRPC calls as new ones

**Found by.** The project's own notes on [feed consumers](feed-consumers.md).

**How it showed.** A call without `request_ts` waited in a paused store's socket, and undid later work when the store
resumed.

**Cause.** The store dated the call when it read it.

**Fix.** A thread samples the clocks every 100 ms. For 1 s after a gap of 0.5 s, the store refuses `CreateFeed`,
`SeekFeed`, `DropFeed`, a consumer's first `Feed` call and `DeletePrefix` without `request_ts`, and the changes of the
`Admin` service. It also waits 50 ms after it has dated such a call, so that a cancellation that TCP retransmits behind
the call ends it.

**Other options.** Dating the call to the start of the pause would let a new `DeletePrefix` succeed while keys remain.
Requiring `request_ts` would break every documented `DeletePrefix` caller.

**Limit.** If the network delays a call and loses its cancellation, the store receives the same bytes at the same time
as from a caller that has just sent it. Only `request_ts` tells the two apart.

**Cost.** 50 ms for each such call, and `unavailable` for 1 s after a pause.

**Test.** `resumed_store_refuses_a_waiting_call_without_request_ts`.
