# Bulk commands never passed a hot key with a round trip of 550 ms (open)

**Found by.** A model's independent test of the fixes for late requests.

**How it showed.** `import` and `delete --prefix` were still running after 45 s. 26897c9 finished both.

**Cause.** Every reservation expired before its commit arrived.

**A fix that was undone** (3ab5be9). After two such tries, the command commits without a reservation, on the condition that the key has no version
above a fresh timestamp plus twice the time that fetching it took, within 0.25 to 2 s.

A deletion that first read the key's history itself still failed at that distance, probably in its feed. It now asks the leader
first, and reads only a history that is too long for that.

If the command ended while that commit was on its way, it could replace an acknowledged write from the next 2 s. Without
blocking the writers for a round trip, the leader cannot tell such a write from a concurrent one. That is worse than a command
that fails, so both commands now end with `conflict` at their timeout. A longer reservation for them is untried.

**Test.** `tests/processes/bulk/hot_key_beyond_a_reservation.py` is expected to fail.
