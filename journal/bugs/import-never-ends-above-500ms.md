# Bulk commands never passed a hot key with a round trip of 550 ms

**Found by.** A model's independent test of the fixes for late requests.

**How it showed.** `import` and `delete --prefix` were still running after 45 s. 26897c9 finished both.

**Cause.** Every reservation expired before its commit arrived.

**A fix that was undone** (3ab5be9). After two such tries, the command commits without a reservation, on the condition that the key has no version
above a fresh timestamp plus twice the time that fetching it took, within 0.25 to 2 s.

A deletion that first read the key's history itself still failed at that distance, probably in its feed. It now asks the leader
first, and reads only a history that is too long for that.

If the command ended while that commit was on its way, it could replace an acknowledged write from the next 2 s. Without
blocking the writers for a round trip, the leader cannot tell such a write from a concurrent one.

**Fix.** So the writers must wait for that round trip. After a commit that found its reservation ended, the next reservation lasts
twice as long as that try took, but at most twice as long as the last one, and at most 8 s. A nearby command still gets 0.5 s.
One reservation covers up to 64 keys of a batch. Before, the batch was halved until each hot key had its own, which took about
four round trips for each key. `import --if-absent` takes the same path, since a key that is deleted without a pause conflicts too.

**Options that lost,** by argument.

- Leaving a rewritten key alone cannot starve. But the command's write can be ordered before the newer one only if that is blind. A counter
  that an import resets would continue from its old value, and the feed would lack the row. 26897c9 promises both a complete feed, and
  that a key which exists throughout is deleted.
- Renewing the reservation ten times a second would end it 0.5 s after a caller's death at any distance. But the renewals queue behind a
  large commit on a slow link, and a store would renew for a gRPC caller that has died.
- Reserving all 1,000 keys of a batch makes the commit bulk work, which can wait 1.5 s for admission while it holds them.

**Two gaps in the same rule,** found by reading. A delayed copy of the request for the reservation could create it
again for a delayed commit, so the commit now names its grant. A commit of several keys that a split has divided is not sent to a
coordinator, which would not check.

**Cost.** The writers of a hot key wait for a distant command's round trip, also above 0.5 s. [Renewals](dead-bulk-command-stalls-key.md) were tried later, and undone, for a command that dies.

**Tests.** `tests/processes/bulk/hot_key_beyond_a_reservation.py`, and the simulator's `prefix_deletions.rs`.
