# A paused consumer stopped every lagging feed of its store

**Found by.** A model's independent test of the gRPC server.

**Symptom.** A replay of one write got no message in 20 s, and ended 0.01 s after the paused call was closed.

**Cause.** The turn was awaited inside the response. tonic polls its source once more before it returns a small buffer, which
left the future suspended with the turn.

**Fix.** The turn is taken in the call's task, which the client's window never suspends. See
[paused-clients.md](../paused-clients.md).

**Test.** `tests/processes/grpc/paused_feed_holds_catch_up_turn.py`.
