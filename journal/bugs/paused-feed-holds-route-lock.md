# A paused consumer held its store's route lock

**Found by.** A model's independent test of the gRPC server.

**Symptom.** Other clients' gets and puts timed out until the consumer closed its call.

**Cause.** The read of the next scan page was suspended inside a route load, because a response is polled only while its
window is open. The Rust client suspended a feed in the same way when its buffer was full.

**Fix.** A `Feed` call runs in a task. It and the Rust client pause inside `Feed::finish_calls_during`, which completes the
calls in progress and starts none. See [paused-clients.md](../paused-clients.md).

**Test.** `paused_feed_blocks_no_route_load_of_its_router`, and `tests/processes/grpc/paused_feed_holds_route_lock.py`.
