# Stale or late routes stalled a feed

**Found by** the simulator: seed 460359 on an older build, and 2002600 and 2019195 at 26897c9. The fault suite's lag of 4.2 s in a
cut-off zone, seen once, had the same likely cause. It was not reproduced.

**Causes.**

1. An isolated member answered at once with its old routes, which ended the hedged read before a slower path could answer. A random first node only made a long stall less likely.
2. Routes came only from the directory, so each split cost the feed a placement commit. Over seven splits, the lag was 1.1, 2.2 and 9.4 s with
   member disks of up to 50, 300 and 1,000 ms. Without splits it was 0.2, 1.2 and 2.5 s.
3. A store's answer to a hedge did not end its suspicion. In 2019195, the only reachable store thus never became a proxy.

**Fixes.**

1. A member that is not current refuses a feed's route load. After 1 s the feed also accepts any member's routes, so it can still read history without a placement majority.
2. When the directory is 500 ms late, the feed asks the stores. The three lags became 0.7, 1.4 and 2.5 s. With disks of 1,000 ms, other seeds gave 1.7 to 4.0 s; such disks
   already stall the timestamps for seconds. A page is now refused if it would replace a region of a higher epoch, or the directory's parent would displace the stores' child.
3. A hedge's answer counts as contact. This rule has no script of its own.

Two versions of the second fix failed. The first used the span's stall timer, which every new subscription of a dropped slot restarts, so it never fired (5.6 s).
The second waited until the span was 1 s behind the others, or 1.75 s behind the clock (3.4 s).

**Cost.** A feed that waits for a route starts up to four searches a second, and each visits every replica of every store.

**Tests.** In `hazards/routes.rs`: `consumer_is_not_kept_on_the_routes_of_an_isolated_member` (3.03 s before),
`consumer_follows_a_split_through_a_store_that_reaches_only_an_isolated_member`, and
`feed_stays_fresh_over_splits_that_the_directory_learns_late` (0.7 s while no report arrives at all).
