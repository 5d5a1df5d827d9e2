# A read at a chosen store reloaded its route until its deadline

**Found by** a model's review of commit 1509e80, which also had no test.

**Cause.** While a route named a removed store, a read at any store outside that route waited for the route to change.

**Fix.** It waits only if that store can be the successor: it is not removed itself, and its zone has no replica that remains. Otherwise it is refused at once. The possible
successor still waits, up to the caller's timeout, because the repair may choose it.

**Cost.** None.

**Test.** `read_at_a_chosen_store_waits_only_if_that_can_replace_a_removed_voter` covers both outcomes.
