# An acknowledgement waited 9 s at an isolated store

**Found by** a model's independent test of the clients, in the billing example.

**How it showed.** The store had ended the `Feed` call, but the consumer was waiting for `AcknowledgeFeed` there until its deadline.

**Cause.** Only `Feed` calls checked for isolation.

**Fix.** `AcknowledgeFeed` has the same check, which also helps the Python client. The example's delay between two stores now shrinks with their number.

**Test.** `tests/processes/limits/acknowledgement_at_isolated_store.py`: 9.1 s before, and 1.1 s now.
