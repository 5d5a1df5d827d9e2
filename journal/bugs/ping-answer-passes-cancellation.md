# A canceled `DeletePrefix` deleted a later write

**Found by.** A model's independent test of the clients, by reading the code.

**How it showed.** A caller canceled a delayed `DeletePrefix` with `request_ts`, and then overwrote a key. It answered the store's PING
ahead of the queued cancellation, as HTTP/2 allows, and the store deleted the new value. A scripted HTTP/2 client forces this
order. It was not reproduced with a gRPC library.

**Cause.** A store that dates a request makes [two round trips](late-calls-without-request-ts.md) for this reason. The two steps
that delete an overwritten key, with and without a reservation, made only one.

**Fix.** `confirm_caller` itself makes both, so no step can make fewer.

**Cost.** One more round trip to a gRPC caller, and 5 ms, for each group of keys that are written during its `DeletePrefix`. If the
keys are reserved, their writers wait that much longer.

**Limit.** A client that also lets the second answer pass its cancellation still counts as waiting.

**Test.** `tests/processes/bulk/ping_answer_passes_cancellation.py`.
