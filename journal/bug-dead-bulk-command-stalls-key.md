# A dead bulk command stalled a key for up to 8 s

**Found by** a model's comparison of the fixes with the released promises. It was a regression of [this fix](bug-import-never-ends-above-500ms.md).

**How it showed.** The writers of a hot key waited for the whole lengthened reservation of a distant command that had died, instead of about 0.5 s.

**Cause.** The leader could not tell a distant caller from a dead one.

**Fix.** A reservation of over 0.5 s also ends after 0.5 s without a renewal. The caller sends ten a second, from its request on and without
waiting for replies. A store does so for a gRPC caller only while no PING is overdue. A renewal never lengthens a reservation, so a delayed one is harmless.

**Still open.** On a slow link the renewals wait behind large messages, and no commit would succeed. So after two reservations that ended early, the rest of
that batch does without them, and a death then stalls the key as before. A second connection for the renewals is untried. Writers also still wait for a live command's round trip.

**Tests.** In the simulator's `prefix_deletions.rs`: `long_reservation_ends_with_its_deletion` and `deletion_whose_renewals_are_delayed_passes_a_hot_key`.
`long_reservation_ends_with_a_deletion_whose_renewals_are_delayed` is expected to fail.
