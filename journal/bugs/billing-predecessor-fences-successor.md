# Two billing processes fenced each other

**Found by.** A model's independent test of the clients.

**How it showed.** One process started slowly, and a second one overtook it. Both exited, and the totals stopped.

**Cause.** The database ordered the processes by their start, and the cluster by `request_ts`. A process that failed to
start also took the database from the running one.

**Fix.** A process takes the database only after the cluster has accepted it, and the highest session wins in both. A
slow process that finds a later one already running exits before its first call.

**Other options.** Fetching the timestamp before the ownership check repairs the order, but not the failed start.

**Test.** `test_process_that_starts_slowly_does_not_fence_its_successor`,
`test_process_that_fails_to_start_fences_nobody` and `test_database_is_owned_by_the_highest_session`.
