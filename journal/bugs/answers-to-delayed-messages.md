# A store answered messages that had been delayed for seconds

**Found by** the simulator's seed 4101400, and 1107. **Fixed.**

**How it showed.** Held appends or pre-votes reached a store whose own messages were lost. It answered them, although the region had long been idle.

**Cause.** Only outdated terms and outdated pre-votes counted as delayed.

**Fix.** Once a neighbor has been suspected for 750 ms, a worker defers its Raft messages, offers and election lists. It handles them if the neighbor
answers within 750 ms, and drops them otherwise.

**What failed.** The first version also deferred outdated pre-votes. After the neighbor's return they looked current, and two scripts failed. They are dropped.
Seed 1107 then still failed: a returning store refused a deferred pre-vote for a term that it had already entered. Those are dropped too.

**Option.** Dropping every such message at once would cost a retry after a partition, since one end sees the other's return first.

**Cost.** A link whose checks stay unanswered for over 1.5 s carries no entries. Its leader had already paused that follower.

**Tests.** `store_that_cannot_send_does_not_answer_delayed_appends` and `..._pre_votes`. Both fail without the fix, and so does
`returning_store_does_not_refuse_a_delayed_pre_vote`.
