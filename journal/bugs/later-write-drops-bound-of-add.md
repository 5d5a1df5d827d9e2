# A later put or delete dropped the bound of an add

**Found by.** A model's independent test of the clients.

**How it showed.** `txn.add(balance, -500, min=0)` on 100, a put of the payout, and a delete of `balance` committed the payout, in Rust
and Python.

**Cause.** A transaction buffers one mutation for each key, so the later write replaced the add, and no store saw its bound.

**Fix.** The transaction keeps each bounded add that is replaced. Before the commit it reads those keys in its snapshot and evaluates
the adds. The keys join the read set, so a concurrent change gives a conflict and a rerun.

**Other options.** Refusing the pair, as `Commit` does, would break programs that close an account in this way. An add without bounds
is still dropped, since reading its key would only add conflicts.

**Test.** `test_bound_of_an_add_holds_although_a_later_write_replaces_the_add` and
`test_replaced_add_is_checked_again_after_a_concurrent_write` in `clients/python/tests/test_adds.py`.
