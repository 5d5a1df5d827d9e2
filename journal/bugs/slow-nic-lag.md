# A leader with limited bandwidth kept its regions

**Found by** a model's independent test of the core, and by the independent audit's `degraded-nodes` scenario.

**How it showed.** With the outbound interface of one store limited to 10 Mbit/s, and 40 Mbit/s of writes to its region, the
resolved timestamp lagged by 4.7 to 7.4 s. The two other replicas had unimpaired links.

**Cause.** Three rules missed the fault.

- Checks have their own connection, so the links stayed good while appends queued for seconds.
- The timer for a step-down restarted at each commit, so one commit a second kept the leader.
- A store that leads nothing sends little and looks healthy, so its leaderships returned after 5 s. In the audit, with 2,000 regions,
  the links did become slow and the store lost all 678 leaderships, but had 561 of them again 6 s later.

**Fix.** A leader also steps down when its oldest uncommitted entry is older than the stall timeout. Slow links now count as a stall
too. From the third stall of a series, the probation doubles, up to 320 s. The script's lag is 1.7 to 1.8 s.

That was not enough for the audit, with 2,000 regions at 4 Mbit/s. Leaders left one by one, and the remaining 550 kept the link saturated and
committed just within the timeout. A lock needs several such commits. Queued appends also arrived after the step-down, and postponed the election by 750 ms.
So a store with eight late leaders in one worker now tells its neighbors, which count their links as slow and take over all its regions. The appends of a
stalled leader postpone nothing. In 110 s of `throttle_store`, on cores that were over 90% busy, the `lag` violations went from 13 to none.

| Option | Verdict |
| --- | --- |
| Step down by the resolved timestamp's age | Rejected by argument: locks and late timestamps raise it too, and another leader inherits those |
| Time one marked entry, and then the next | Rejected by argument: it takes up to twice the timeout, which leaves no time for the election |
| Step down whenever commits are late | Under a load that is too high for every store, leadership would circle. So the two other voters must have a good link and no congestion, and one must not have stalled itself |
| Double from the second stall | Not tried. Two unrelated faults would already delay the return beyond what the silence checker allows |
| Measure the bandwidth before the return | Not built. The needed rate depends on the load, and the probe would saturate the link |

**Cost.** Each return to a store that is still limited delays its regions once more, within the bound. After its repair, such a
store can wait up to 320 s for its leaderships, unless it is restarted.

**Tests.** All of `late_leaders.rs`, beginning with `leader_that_commits_late_is_replaced_and_returns_ever_more_rarely`,
`leader_that_commits_late_stays_if_the_other_voters_are_no_majority` and
`store_whose_links_are_slow_only_while_it_leads_gets_its_leadership_ever_more_rarely`.
