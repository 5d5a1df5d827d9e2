# A refused `split`, `move` or `transfer-leader` took effect seconds later

**Found by** a model's independent test of [the refusal of delayed copies](refused-finalization-takes-effect.md). In its runs, 24 of 27 refused moves completed.

**Symptom.** A store that the change needs is paused just before the command, which fails after about 2 s with `invalid_argument`, since that store is down. The store resumes, and the change completes.

**Cause.** The first poll starts the operation, while the store still counts as up. A later poll repeats the checks for a start, in `scheduler/region_requests.rs`, and reports their failure as a refusal.
The learner, the preferred leader or the split's log entry remains. By reading, `merge` has the same checks.

**Fix.** A change that may have begun gets `outcome_unknown` with the same reason, instead of a refusal.

- The leader remembers the last 4,096 changes that it has begun, which covers a lost reply. It counts each request that an earlier leader has accepted as begun.
- The caller remembers that one of its polls for a region was accepted. That covers a new timestamp after a failover, a later command that supersedes it, and a leader of 0.3.0.
- `recover` does the same once it has removed a store, or has begun to write to the stores.

**The reverse, found by reading.** A drain or a removal is recorded while it waits for evidence, and can be refused later. The next leader knew only the record, so a delayed copy could still begin it.
Such a request now expires at a failover, and a caller that still waits repeats it.

| Option | Result |
| --- | --- |
| Report a blocker, as `plan_removal` does | Not built: commands would wait instead of failing, and a gRPC stream would not end while the store is down |
| Only the caller decides, and counts each unanswered try as begun | Rejected: every refusal beside a paused member would become `outcome_unknown` |
| The leader answers `outcome_unknown` to a superseded request that it has begun | Rejected: the documented answer to a late copy of a completed call is `invalid_argument` |

**Cost.** An invalid change of a region can get `outcome_unknown` during a failover. A gRPC drain or removal that has not begun gets `conflict` after one.

**What keeps `invalid_argument`.** A superseded drain or setting, as documented, although it has acted before the later one. So does a superseded change of a region whose only accepted poll has lost its reply.

**Feed commands, by reading.** A resent create, seek or drop that has taken effect succeeds, unless a later request contradicts it. But a create can be refused for a reason that ends: the limit of the feeds,
or the hold of a recovery. A delayed copy then created the feed. The leader now remembers the last 4,096 such refusals, and `copy_of_a_refused_create_creates_no_feed` tests that. Its successor did not know them, so a copy that
was delayed across a failover could still create the feed, for 10 minutes. Refusing every create from before the term would give `conflict` to callers whose retries are documented to succeed. Recording the refusal as a drop
would also refuse the earlier, valid creates of other callers.

Version 7 replicates the refusal of a create or a seek before it answers, whatever the reason, since "already exists" and "no such feed" can end too. That costs a log entry for each refusal. The table keeps 256, and a request
that is not newer than an evicted one gets `conflict`, so an eviction revives nothing. `copy_of_a_refused_create_stays_refused_after_a_failover` tests the failover.

**Tests.** `operations/refused_region_change_takes_effect`, `region_change_that_has_begun_is_never_refused`, `superseded_move_that_has_begun_has_an_unknown_outcome`,
`evacuation_that_is_refused_after_its_wait_does_not_begin_under_a_later_leader`.

**An unexplained observation.** Once, the target of a move stayed down for 25 s after it had resumed. No logs were kept, and 230 further rounds did not repeat it.
