# A canceled import blocked its range until a restart

**Found by** the simulator's seed 96006599, which a model traced.

**Symptom.** A store never created a voter. Every offer was blocked.

**Cause.** While a pull held the range, the left neighbor prepared a merge with it and rolled that back. The pull was then abandoned without data. The keys became
`Releasing`, but `cancel_import` ignored them, so no release was logged and no deletion followed.

**Fix.** It takes the path of every other release. That costs one deletion of an empty range.

**Test.** `canceled_import_deletes_a_range_that_another_holder_has_left`.
