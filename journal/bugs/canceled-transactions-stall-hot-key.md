# Canceled transactions stalled a hot key

**Found by.** A model's independent test of the clients.

**How it showed.** Six asyncio clients updated one key under `asyncio.timeout(0.25)`. After one slow transaction, 0 of 800 committed.

**Cause.** A dropped first read left its reservation in the leader's queue. It was granted later and held the key for 0.5 s, during
which the other callers were canceled too. `Release` also ended only a reservation with an entry, and not one in a key's queue.

**Fix.** A guard sends `Release` when a reserving read or a transaction with a reservation is dropped, in the Rust client and in a
store that serves a gRPC call. The leader also removes a queued reservation. No encoding changes. A leader of 0.3.0 ignores the release
of a queued one, as before.

**Test.** `withdrawn_reservation_leaves_the_queue_at_any_position` in the lock table, and
`tests/processes/clients/canceled_transactions_stall_hot_key.py`.
