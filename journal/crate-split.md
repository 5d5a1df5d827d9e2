# Splitting `torpor-routing`

**The problem.** The crate had 17,600 lines and four jobs: routing, the feed, an operator's requests and the store's coordinator. All four added methods to
`Router`, which had 244, and set the fields of its `Retry`. A rewrite of the retries would have had to understand them all.

**The result.** `torpor-feed`, `torpor-admin` and `torpor-gateway` depend on `torpor-routing`, and not on each other, so the compiler refuses an `impl Router` there.
`Router` kept 173 methods. What the three need of its internals is in `router/views.rs`, and they choose a `RetryPolicy` instead of setting flags.

| Option for the moved methods | Result |
| --- | --- |
| Extension traits on `Router` | No call changes, but every signature is written twice, and the type is as large as before for its reader |
| A client that owns a router | Each call clones the router, and a closure cannot return the future of a temporary |
| A `Copy` client that borrows the router, with methods that take `self` | Chosen. Its futures borrow only the router |

The mock cluster runs real gateways and feeds, so its tests stay in `torpor-routing`, which has the two as development dependencies.

**The proof.** `torpor-sim run --digests` printed the same digests for seeds 0 to 999 before and after. The schema snapshots did not change. No benchmark was run.

## Limits on growth

The rule against new methods of `Replica` had no check, and their count rose from 220 to 276. `scripts/check-structure.py` now counts the methods of `Replica`, `Router` and
`Worker`, and the durations, in 0.3 s. After the split they were 276, 173, 144 and 610. It counts each `Duration` constant and each literal `Duration::from_…`, outside tests and
test tools. It uses regular expressions on formatted source: a parser would be exact, but needs a build, and its counts of the methods equal those of the design review.
It does not see a duration that is an integer of milliseconds.
