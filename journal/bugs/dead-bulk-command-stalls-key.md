# Open: a dead bulk command stalls a key for up to 8 s

**Found by** a model's comparison of the fixes with the released promises. It was a regression of [this fix](import-never-ends-above-500ms.md).

**How it showed.** The writers of a hot key waited for the whole lengthened reservation of a distant command that had died, instead of about 0.5 s.

**Cause.** The leader could not tell a distant caller from a dead one.

**Tried, and undone.** With 1cf4956, a reservation of over 0.5 s also ends after 0.5 s without a renewal. The caller sends ten a second, from its request on and without
waiting for replies. A store does so for a gRPC caller only while no PING is overdue. A renewal never lengthens a reservation, so a delayed one is harmless.

**What failed.** On a slow link the renewals wait behind large messages, and no commit would succeed. So after two reservations that ended early, the rest of
that batch does without them, and a death then stalls the key as before. A second connection for the renewals is untried. Writers also still wait for a live command's round trip.

A model's independent test of that fix then found a regression: the renewals went straight to the leader, so an import that reached it only through another store
never passed a hot key (0 of 3 runs at round trips of 0.5 to 0.7 s, against 3 of 3 before). The fallback did not act either. A command that fails is worse than one wait of 8 s, so
the fix was undone. Sending the renewals on the reservation's own path is untried.

**Why it stays.** Until its commit arrives, a live command whose messages take over 0.5 s is indistinguishable from a dead one. Ending the reservation then starves the live command, and
keeping it stalls the key for the dead one. Renewals separate the two only on a link that delays no message by more than the previous one, and they need a new request, which 0.3.0's stores refuse.

**Test.** The simulator's `long_reservation_ends_with_its_deletion` is expected to fail.
