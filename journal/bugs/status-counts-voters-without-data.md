# `status` counted voters that had no data

**Found by** a model's test of `recover --lost`, in which `status` said `healthy` for 2.4 s while a region had a single copy. A model's
review then showed the same after a plain restart, for 10 s.

**Cause.** Health counted live stores, and their resolved lag. The first guess was that the search for the slowest replica missed one. In
fact the store had missed splits, and had *no* replica of the children. A store cannot report the lag of a replica that it lacks.

**Fix.** `find_replica_defect` decides for health, `under_replicated` and `ok-to-stop`. A store's voters do not count while it reports fewer of
them than the directory has, one is log-only, a leader reports one as lagging, or it has returned within 2 s.

| Option | Result |
| --- | --- |
| The audit of `ok-to-stop`, for each query | Exact, but every store visits every replica, and a query takes 0.2 s more |
| Only the leaders' reports | A region without a leader has no reporter, and the first report after a recovery takes a second |
| A count for each copyset | The report grows with the copysets. A surplus replica, which could hide a missing one, already shows as lag |
| One voter count in each report (chosen) | O(1) for each report. Splits, merges and moves get three reports of tolerance, and a recovery gets none |

**What failed.** With the leaders' reports as they were, a simulated drain made the cluster `degraded` for 1.5 s in both runs: a leader
listed a follower for one round after a move. A delay at the member would still see continuous reports during a long rebalancing. So
`LagDetector` reports only once *one region* has been behind for 1 s. `ok-to-stop` loses nothing, since only audits make it approve.

A member that resumed from its own pause also took every store for one that had returned.

**Limits.** `under_replicated` counts every region of such a store, so it is an upper bound. `ok-to-stop` is still stricter: it needs fresh
audits and a lag below 2 s. A removal ignores the voter count, since a lost region elsewhere could block it for good.

**Tests.** `hazards/health.rs`, and `store_is_catching_up_until_it_reports_every_voter`.
