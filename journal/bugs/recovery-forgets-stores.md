# Stores failed to start or to stop after a placement recovery had dropped a record

**Found by.** A model's independent test of the operator's tools.

**How it showed.** In three ways:

- An emptied store exited, because its leftover `--replaces` named an unknown store.
- A store that was removed between its join and its first start waited for `torpor init` for ever.
- After a repeated `recover --placement --lost 9`, `recover --lost 9` said only that there is no such store.

**Cause.** A rebuilt directory keeps a removed store only if a survivor, a topology or a region names it. A first start took a topology
without its own ID for a stale one.

**Fix.** A joining node ignores `--replaces` once that node is removed and its own address has joined. A first start checks for its
removal, as a restart does. The refusal of an unknown ID from before a recovery now says to omit it. Accepting the ID would report
that nothing is lost after a typing error.

**Test.** `tests/processes/operations/stores_that_a_recovery_forgets.py`.
