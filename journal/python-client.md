# The Python client and packaging

[A binding of the Rust client](python-binding.md) has replaced this client.

## Problem

Generated stubs are a complete client while one store stays up. An application also needs failover, resends that keep their
ID, conflict retries and a feed that resumes, and each is easy to get subtly wrong.

## Decisions

**Stubs are generated when the wheel is built.** Committed stubs, 155 KB with their types, would change with every comment in
the `.proto` file. The cost is that installing from source downloads `grpcio-tools`. A symbolic link gives the package the
one `.proto` file, and a source distribution holds a copy.

**The feed yields batches, not events.** Events after the last checkpoint come again after a failure. An iterator of events
would have to repeat them or count them. A batch ends at a checkpoint, so resuming is invisible, and the batch is also the
unit that a consumer must store atomically.

**`subscribe` fixes its start with a read.** Otherwise a stream that broke before its first checkpoint would start from "now"
twice, and skip the changes between.

**A refusal after a lost response is an unknown outcome.** `disk_full` on the second attempt says nothing about the first.
Only a response or `conflict` settles it. The first version also took gRPC's own `RESOURCE_EXHAUSTED` for a message that was
too large, and so for a write without effect, but a reset stream can have that status too.

**Attempts time out after 2 s, then 4 s.** With the whole timeout for each, a paused store would use it up. With a fixed
short one, a slow request would never complete.

**Kubernetes uses `OnDelete`.** Zones need a StatefulSet each, since a pod cannot learn its zone before it is scheduled and a
data directory belongs to one zone. Three rolling updates would run at once, and stop a majority.

## Measurements

The client's README has the table. Single calls are within 8% of the stubs in every round but one, in which the client was
faster. A scan of 200,000 rows takes 1.4-1.5 times as long as building plain tuples from the stubs, or 1.3-1.7 µs more for
each row. The likely cause is the construction of the named tuple; it was not profiled. Pages are not prefetched.
