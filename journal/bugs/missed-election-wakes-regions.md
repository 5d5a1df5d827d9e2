# A store that had missed one election woke every region at the next

**Found by** the independent audit's scenario `many-regions`, with 5.3 s, 5.5 s and then 12.0 s of lag.

**How it showed.** Each zone's store is isolated in turn, with 20,000 regions. At the third isolation, almost no request succeeded for six seconds.

**Cause.** The returning store lacked the empty entry of the previous election in half of the regions, and their leader was cut off before its claims
could bring it up to date. A listed election needs equal logs. So about 10,000 regions woke for an ordinary campaign and a snapshot offer.

**Fix.**

- A listed pre-vote carries the candidate's applied position. If that is one index and one term after the voter's, the entry is the first of
  its term, and so is empty. The hibernated voter applies it, and votes in the list.
- If the outdated replica asks first, the other one starts its own listed campaign instead of refusing.
- A former leader that knows only the term of its successor takes the last turn.

No encoding changed. A node of 0.3.0 refuses as before.

**Why it is safe.** The candidate has applied the entry, and a term's first entry commits only once no old disk can lose it. The voter learns what a claim
would have told it. A voter with a later term, or a vote in that term, does not apply it. A disaster recovery also takes one index, but 2^32 terms.

**Not built.** A replica that has missed several elections, or a write, still needs an ordinary campaign. For elections, the pre-vote would have to carry
the number of empty entries, which is a new encoding. `replica_that_missed_two_elections_votes_without_waking` is the expected failure.

**Cost.** If that former leader is the only voter that can win, its campaign starts up to two turns later.

**Result.** The audit with `--faults rotate_isolation --duration 40` gave 1.6 s, on seven cores that were 75% busy. The whole scenario gave 1.9 s, at 96%.

**Tests.** `rotating_isolation_wakes_no_region_that_has_missed_one_election`. `replica_that_missed_a_write_and_an_election_does_not_skip_the_write`
detects the mutation `pre_vote_skips_any_entries`.
