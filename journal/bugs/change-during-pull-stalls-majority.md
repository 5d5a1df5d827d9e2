# One failure during a split or a move stalled a region whose voter was pulling

**Found by** the simulator's seed 607076, and by a model's reading of the log-only protocol. It is **fixed for a voter that runs** when the change
begins, within the limits below. It is **open** for one that is absent then.

**How it showed.** Call the leader L, the other complete voter X, and the voter that needs a snapshot W. L appended a split, and L or X failed within its
two round trips. The survivor and W were a running majority, but W accepts no change without its data. Writes and the feed stalled for the whole transfer.

**Cause.** The leader began changes that only two particular voters could commit, although it could see that the third was about to be complete.

**Fix.** The leader postpones a split, and the promotion of a learner, while a reachable voter has an unanswered offer, is log-only, or lacks more than
the entries in memory. It also sends an urgent offer that may not precede its data, which already moves a pull ahead of its store's backlog. So the
change waits for one transfer, and a follower of release 0.3.0 takes part. A merge needs no rule, since it already waits for all three voters.

| Limit | Why |
| --- | --- |
| A split waits at most 30 s | One voter that never catches up must not keep a region from splitting |
| A region of twice the split size does not wait | A bulk load would grow it without bound, and with it the transfer |
| A promotion waits at most 5 s | The scheduler takes a move for stalled after 10 s, and the move may be the remedy for that very voter |

**Wrong guess.** The first version kept its timer only while the leader was awake. An idle leader with a log-only follower hibernates, so each repetition
of the command started the 30 s again. An existing script caught that.

## Why the absent voter stays open

L and X must then decide alone, and whichever hears last is uncertain. Letting the uncertain one finish with W is safe only if the absent one keeps the
child's rows until W has them. That one may hold the split without its confirmation, and today drops those rows for any later offer. None of this was built:

| Option | Why not |
| --- | --- |
| The leader syncs the split before it sends it, so that its holder knows of the commit | The leader is then the uncertain one, and can no longer withdraw. That is the long window, since it lasts until X is suspected |
| A third phase, before which a successor can abort | The absent voter must still learn the outcome, which is the problem of the confirmation one step later |
| W accepts the split, and the survivor keeps the parent's log for the absent voter | W must complete parent and child together, the child must start with a durable record of its log-only voter, and a holder must refuse its eviction. Release 0.3.0 does none of that, and a mistake leaves confirmed rows on one disk |
| An outgoing W accepts a joint configuration | W passes its entries to a candidate without the commit index. That one could win under the old voters, beside a leader of the new ones |
| Begin no change while any voter is absent | Regions could not split during a zone's outage, and no replica could be repaired |

A later review asked whether the [retained copies](catch-up-deletes-last-copy.md), which now outlast every offer, make the third option safe. They do not, and nothing was
built. A copy has no log and no vote, so the loss of the survivor's disk would need a `recover` after a single loss. A store of 0.3.0 or with a full disk still deletes it.
Letting a successor withdraw a split whose confirmation it lacks fails too: the absent leader holds that confirmation, and would apply the split for any offer of a later epoch.
Both need offers that say how a split ended, which is a new encoding.

What remains takes two overlapping failures, of which the second falls within two round trips, or a transfer that outlasts the limits.

**Cost.** While a store catches up, a split or a move of one of its regions starts later by that region's transfer. It was not measured on processes.

**Tests.** `postponed_changes.rs`, and `pull_that_a_postponed_split_waits_for_precedes_the_backlog`. The scripts of withdrawn changes now first outlast the
postponement, and those of blocking pulls disconnect the voter. `feed_stays_fresh_if_only_a_log_only_replica_can_commit_an_inherited_split` now has
an absent voter, and is still an expected failure.
