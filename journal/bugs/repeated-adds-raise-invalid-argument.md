# Repeated adds raised `invalid_argument` instead of `out_of_bounds`

**Found by.** A model's independent test of the clients.

**How it showed.** Three times `txn.add(key, -6, min=0, max=10)` gave "min 0 of an add is above its max -2".

**Cause.** The combined increment had an empty interval, which the commit took for a malformed request.

**Fix.** `Transaction::add` validates the caller's own increment first. An empty combined interval then means that no value satisfies
the adds, which is `out_of_bounds`.

**Test.** `test_adds_that_no_value_satisfies_are_out_of_bounds_and_not_malformed`.
