# A recovery gave up at the first failed call to a store

**Found by** a model's independent test of the operator's tools, once in nine runs.

**Symptom.** `recover --lost --yes` recovered every region, exited with 1, and advised naming a new store as lost.

**Cause,** by reading. The command plans again after each round, and asks every store of a listed region. One failed call ended it, also to a store
that had joined after the command's topology, or was still starting. That run was not reproduced.

**Fix.** The call is repeated for 3 s, with a new topology if the store is unknown. Repeating it for the whole `--timeout` would delay the advice for a store that is down.

**Test.** `recovery_waits_for_a_survivor_that_is_restarting`.
