# A Python transaction's scan hid swapped bounds

**Found by.** A model's independent test of the clients.

**How it showed.** `txn.scan(start=high, end=low)` returned no rows, where every other scan fails.

**Cause.** The binding discarded the error of `build_scan_range`.

**Fix.** It returns that error.

**Test.** `test_scan_of_a_transaction_refuses_swapped_bounds`.
