# Paused initial scans made an idle store refuse reads

**Found by.** A model's independent test of the gRPC server.

**Symptom.** With 24 paused consumers, 281 of 300 gets of 10 KB got `overloaded`.

**Cause.** Each scan had prefetched a page. Its reply waited in a channel that nobody polled, with a charge on the account
that all of a store's local reads share.

**Fix.** A page is read only when the consumer asks for it, and calls in progress always finish. See
[paused-clients.md](../paused-clients.md).

**Cost.** A `Feed` call no longer reads one page while it sends another. The effect on throughput was not measured.

**Test.** `tests/processes/grpc/paused_scans_exhaust_local_reply_memory.py`.
