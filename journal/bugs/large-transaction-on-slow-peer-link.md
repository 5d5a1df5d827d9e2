# A large transaction timed out on slow links between stores (open across regions)

**Found by** a model's work on [slow links](rust-scan-slow-link-livelock.md).

**How it showed.** Where the stores share 4 Mbit/s, a commit of 2 MB in six regions ends with `outcome_unknown`, also with a timeout of 120 s. A later measurement showed
the same in one region, even at 20 Mbit/s. That region was mostly without a leader until the client gave up.

**Cause.** The first guess was only that a store extends no try that holds locks. But the counters showed step-downs. An entry whose copies take over 1.15 s counts as a stall, the
successor lacks it and truncates it, and the client sends it again. That is right if one store's link is slow. If all are, it never ends.

**Fix, for one region.** Once [every voter](stalled-store-holds-other-regions.md) is on probation after a stall, an entry of 32 KiB or more gets 5 s for each MB,
during which the leader counts as making progress. The first try at each store is judged as before, so a store whose links alone are slow still loses its regions in time.

| One run of 2.1 MB in one region, on a busy machine | Before | After |
| --- | --- | --- |
| 20 Mbit/s for all stores | Not within 120 s | 13 s |
| 10 Mbit/s | 9 s | 16 s |
| 4 Mbit/s | Not within 120 s | 67 s |

The commit at 10 Mbit/s before the fix was probably a copy that reached a follower before the election.

**Cost.** The abandoned copies still fill the links, and the region lags meanwhile. A leader on probation that has a hidden fault keeps its region for that entry's time.

| Option | Why not |
| --- | --- |
| Give the time at the first try | One store with a slow link would [keep its regions](slow-nic-lag.md), and break the bound on lag |
| Measure the transfer instead of assuming a rate | The sender's socket buffer hides it, and the receiver would need a new message to report it |

## Open: across regions

Six regions still fail at 20 Mbit/s. An undecided lock is aborted after 2 s, and an attempt can decide only when its last lock is replicated. Each lock carries its values, so
an attempt whose copies take over 2 s cannot commit while that promise holds. The script's take 11 s.

| Option | Why not |
| --- | --- |
| Extend the tries that hold locks | Tried and withdrawn, since the locks hold resolved timestamps back |
| Give such an attempt the lease of [one in many regions](transaction-over-many-regions.md) | It extends that breach of the 2 s to every large transaction. The script would still fail, since the step-downs alone outlast its 25 s |
| Replicate the values before any lock | It keeps the promise, but is another commit protocol: staged values need an encoding, and a place in snapshots, splits, merges and the collection. Not built |

A proxy also still waits only 5 s for a store. Its caller cannot see that transfer, and its pings wait behind it, so a longer wait at the proxy alone changes nothing.

**Tests.** `entry_that_outlasts_the_stall_timeout_on_every_link_commits` and `large_entry_leaves_a_store_whose_links_alone_are_slow`.
`tests/processes/limits/large_transaction_on_slow_peer_link.py` is expected to fail. None covers requests through a proxy.
