# A feed with old values blocked its own acknowledgement

**Found by.** A model's independent test of the gRPC server.

**Symptom.** With transactions of 6 MB, `AcknowledgeFeed` on the same connection got `overloaded` for as long as it was
retried.

**Cause.** The assembly charge took the connection's whole share, until the consumer read on. The consumer waited for its
acknowledgement.

**Fix.** A running `Feed` call takes nothing from the budget of requests, and acknowledgements have their own account. See
[paused-clients.md](../paused-clients.md).

**Test.** `tests/processes/grpc/old_value_feed_blocks_its_acknowledgement.py`, and
`tests/processes/limits/every_stream_with_a_paused_reader.py`.
