# The simulator, and the bugs that it found

## Problem

Only abstract models backed the design. The real code had to run under faults often enough to reach
rare interleavings: 50,000 simulated minutes in about 10 minutes on 32 cores, or 0.3 CPU-seconds each.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Driver | The server's tokio code on a simulated runtime; a driver of its own | Its own. The cores are free of I/O, so an event queue suffices. The price is that `torpor-server` is not covered |
| Serializability | A search such as Porcupine's; replay by commit timestamp | Replay. A get or a failed condition has no timestamp, so it takes the lowest valid point in real-time order. That is exact, because a lower point never invalidates a later operation |
| Fate of a transaction without an outcome | Send it again; the final feed; the engines | Sending it again would execute it. The final feed served until the retention could be 5 s. Now a wrapper notes every write that reaches an engine |
| P4 | Sampling; intervals | Intervals. For each stall, the checker searches for a 3 s window throughout which one majority was reachable |
| P5 | Message counts in idle phases; a cause for every message | A cause for every message, which also covers idle regions next to busy ones and during faults |
| Changing regions | Follow region IDs; key spans | Spans, cut at every boundary that any region had. The checkers then need no notion of a split |

With fixed regions, 50,000 seeds took 6,217 CPU-seconds, or 0.12 s and 122,000 events each, and 461 s
on 28 threads of a shared, overloaded 32-core machine.

## Bugs

A seed reproduces only at the commit where it failed, so this list names scenarios. Those marked
*script* have a test in `crates/torpor-sim/tests/`. The others are covered only by random seeds.

### Wrong answers, lost replicas and crashes

1. **A feed skipped writes after a split** (P3, 150 of 500 seeds). Until both sides had reported, the
   directory served the parent's old epoch with a clipped range. The consumer took it for a region,
   and published resolved timestamps for keys whose writes it never received. The directory now ends a
   page before such a fragment.

Two more appeared only in a run of 6,000 seeds:

- **A split destroyed a live voter** (1 seed, seen as a failed recovery). A replica that applied a
  split late announced the child to the parent's current leader, whose replica ID came from a later
  move. That store took the higher ID as proof that its own replica of the child had been removed,
  and deleted it for good. The announcement now goes only to a replica of the child.
- **The size estimate overflowed** (5 seeds panicked, and the one traced did so here). Both sides of a split kept
  the whole count of deleted keys, and a merge added them.

With fixed regions, no seed gave a wrong answer.

### Stalls, with fixed regions

2. A leader whose checks flowed, but whose appends or acknowledgements did not, led for ever. It now
   steps down. The first fix required two healthy followers and missed the case with one cut off
   (*script*), and the case of a leader that hears nobody while it is still heard.
3. A store whose decision requests got no answer stayed healthy, so its locks were never pushed.
4. A candidate with a slow disk started a new term before its vote request had left, and each pre-vote
   postponed the healthy voters again. The backoff that fixed it made those voters wait up to 1.5 s, so
   a voter now starts to back off later than a candidate.
5. A candidate hibernated between its request and the votes, and then ignored them (*script*). This
   looked like bug 4 until a trace showed granted votes with no append after them.
6. A voter with a hung disk granted pre-votes, so the other two split their votes repeatedly (*script*).
7. On a lossy link, sessions ended before they had carried all claims, while the leader still answered.
8. A follower that restarted or resumed during an outage of the timestamp service campaigned in every
   region (P5).
9. A lost snapshot chunk was requested again only after 2 s, although the majority needed that replica.
10. The placement leader kept leading over slow or lossy links.
11. The placement leader kept leading with a hung disk if it heard only one follower (*script*).
12. Waiters for a hot key filled a worker, which then refused the lock holder's other lock. The holder
    retried for 3 s with its first lock held. An attempt now ends at its first failed lock.
13. A consumer chose proxies among stores that it could not reach.
14. A consumer cut from the placement members needed 3.5 s for its first routes.

### Stalls, with changing regions

15. A member cut from its leader served the same stale routes for ever (*script*). Route requests now
    start at a random member or relay.
16. The stores that answered feed polls did not count as reachable, so route requests were relayed
    through others.
17. `TooOld` from a replica whose cursor was behind ended a feed whose span was current.
18. A replica that missed a merge's rollback refused every snapshot that had to replace it.
19. A removed leader never asked the directory while its former peers' stores answered (P5).
20. Leadership returned at once to a preferred leader that had just stepped down for bug 2 (*script*).
21. A snapshot pull from a store with a hung disk was never abandoned, and blocked other offers.

### Stalls in elections and missing replicas

These come from about 35 traces of a run of 20,000 seeds. The fixes were measured only together.

22. A store that had discarded its only shared replica closed its session with the leader, so it never
    suspected it, and the third voter found no majority of accusers. A check now returns the receiver's
    suspects that the sender does not know. The cause was inferred from the code and the silent traces.
23. A full disk refused a voter that the majority needed (*script*).
24. A snapshot that waited for a deletion also waited up to 1 s for the next offer, and the candidate then
    waited for its timer. The offer is now retried every round, and a new voter restarts the campaign.
25. A creation kept a slow source although a healthy one offered.
26. Under 60% inbound loss, enough short sessions completed for a leader to count as answering.
27. Leadership returned after 1.2 s to a leader whose appends were held (*script*), and a leader that had
    just withdrawn still ranked first.
28. A follower without timestamps did not replace a leader with a hung disk (*script*).
29. Two simultaneous candidates granted each other's pre-votes, and split the vote. The first fix let the
    lower ID withhold every pre-vote. Three scripts that hold one voter's requests then elected nobody, so
    it now withholds once per term.
30. A candidate on a slow link restarted the healthy voter's timer, rank delay included, with every term.
31. A leader that had stepped down abstained although only it could win.
32. A replica that had missed several moves ignored every pre-vote, probably because it still took itself
    for the leader. A log that ends in a later term now overrides that.
33. A leader hibernated while a paused follower did not hold its claim, and never repeated it. That follower
    campaigned for ever (P5).

| Seeds 0 to 2,999 | Failed | Seeds with a stall above 1.5 s | Above 2 s | Above 2.5 s |
| --- | --- | --- | --- | --- |
| Before | 12 | 254 | 57 | 18 |
| After | 6 | 207 | 32 | 13 |

Seeds 3,000 to 5,999 had 6 failures afterwards. Of the 12 remaining failures, 9 were of P4 and 3 of P5. That
was before the fixes to the consumer's stalls. With those, 3 of seeds 0 to 2,999 fail, all for P4.

## Checks and settings that were wrong

- **Check traffic.** A flat limit of two checks per round failed on the extra rounds after elections and
  resets, which the design requires. It is now 1.2 per round in calm periods, and 10 otherwise.
- **Causes in P5.** Only the last replaced leader counted, and a message that a hung disk had delayed
  had no cause. An election is also allowed when a member is impaired but not absent, or when a
  follower cannot reach its leader during an outage of the timestamp service.
- **Bounded staleness.** When the service's time lags the clock, no timestamp meets the bound. Such a
  read must now be fresh.
- **Clocks in P4.** A dead member's clock counted as a correct one. One wrong and one absent clock can
  be undecidable after a restart. A script keeps the decidable case covered.
- **Backlog in P4.** A consumer that starts a minute in the past cannot be current in 3 s with 500-byte
  frames. It must now advance at least every 3 s.
- **Keys outside a subscription.** P3 failed once in 10,000 seeds, when the value of keys that the
  consumer had not subscribed to fell after a merge and a split. Only subscribed keys count now.
- **Chunk size.** 300-byte chunks at 20 ms each made one snapshot take 2 s, five times as many chunks
  as a full region takes by default. The smallest chunk now grows with the round trip.

### The last failures of the long run

The 44 failing seeds were traced with a new line in `replay --region`: each replica's role, claim, timer and pull, and each
store's view of its neighbors, whenever one changes. Messages alone had not explained the seeds in which a region sent
none. The seeds in brackets are as of commit 330c77f or of the run that found them; each fix shifts some schedules.

34. **A flapping session cancelled every campaign** (105, 19321). The timer fired while the third store was
    unsynchronized. Starting a timer still needs synchronized sessions, but firing it needs only answering ones.
35. **Nobody could campaign** (1933, 15270, 24742, 27869, 37044). Two voters were cut from each other, and the third, which
    alone could tell that neither leads, had missed the split. The first idea, campaigning whenever a majority answers,
    would wake a third of a restarted store's regions under one cut link. A query in the check message wakes none.
36. **An outdated parent blocked the child** (23438, 31227), and had itself no leader to update it. It is now dropped, if its log
    has no unapplied change. Pulling the child on top of the parent's data was rejected without being built: a late
    entry of the parent could bring back a version whose deletion had been collected. The first version dropped a parent
    in the middle of its own election, and then two stores blocked each other (37264). It now spares an active one; see also bug 50.
37. **A discarded replica refused the only source** (48125, 49424, 49950), which had the floor's entry and did not know that it was
    committed. The tombstone now says so.
38. **A leader with held appends was elected again** (4820, 27107, 36873, 47793), since it had the longest log and the best rank, and
    its abstention was per replica and in memory. The store now tells its neighbors, which remember it for 5 s. Making the
    store suspect itself was rejected: one stalled region would move thousands of leaders.
39. **Endless transfers** (18693, 20894, 23614, 40436, 48557) to a follower that was "caught up" within 64 entries and
    acknowledged nothing, or that was a pre-candidate, to which `raft-rs` gives no transfer. Appends are blocked meanwhile.
40. **A sequence of changes starved a lock** (28652): each new epoch reset the lock's age, and blocked its decision. The general rule,
    no change while the resolved timestamp is late, also bounds bug 39.
41. **An election every 70 ms** (23029). The only voter with timestamps was pulling a snapshot. Its pre-votes forced the other two to
    campaign in turn, and each term restarted its pull.
42. **Releases kept a leader without timestamps ahead** (6398, 11681), so that no follower's log was ever long enough.
43. **Late timestamps** (2639, 13532). A placement leader with a round trip of 500 ms counted as responsive, and then no store was stable
    enough to replace a leader with no timestamps at all. Both rules changed. The first version of the store's rule counted a
    timestamp from before an outage, and caused elections after it in 12 of 18,000 seeds, and in a script.
44. **A commit index that overtook its entry** (39445) was never observed again, since an unchanged claim is not resent. The follower stayed
    one entry behind until the next write. It showed as P5, because that entry was a split.
45. **Opinions from before a pause** started an election after it (35759).
46. **The consumer waited for a poll with a timeout of 4 s** before it hedged a region that was queued behind it (4890).
47. **The lock convoy** (seven recovery failures) was mostly not in the locks. A request that waited longer than 250 ms looked like a silent node.
    The caller suspected the leader, went round the followers and sent duplicates, and its releases queued behind the suspected path.
    A wait is now answered within 150 ms. With that, a coordinator also learns of a wound, and an attempt that validation will refuse
    no longer waits. All seven seeds pass. One more (20271) starved a one-key write, which now goes first. Wait-die and ordered
    locking were considered, and not built once the trace showed the cause.
48. **That fix starved the oldest attempt** (5237). It wounded a holder, was answered `Locked` just before the release, and was absent when the lock
    went to the next one: 57 grants and no commit in a second. An attempt now keeps its turn while its coordinator asks again.
49. **A demoted replica with the longest log** (45022) refused the voters, which did not know that the joint configuration had ended, and could not lead. It
    now tells them its commit index.
50. **The deadlock of bug 36** needed only one failure, as a script of the review showed. The dropped replica lacked the entry that ended its epoch, so both
    other voters have it, and it is committed. The tombstone now keeps the epoch, and tells a source so. That needs no position in the child.
51. **A source was frozen again 60 ms after each rollback** (1522), and **a consumer never asked for new stores** (2265). The second had first been put down to the
    checker; the review showed that the store had joined 4.5 s before the cut.
52. **A follower acknowledged an entry and then discarded itself** for an older offer (4060). Its hibernated leader saw nothing to send.
53. **Every retry of a decision batch went to the dead member** (9376), because each timestamp from the nearest member reset the choice. After 750 ms the store
    suspected itself, and all of its regions elected. It took one failed member and no other fault.
54. **Younger attempts took the oldest one's keys in turn** (19218 and five more in 50,000). It waited for one holder at a time, and wounded only that one, so nothing
    committed for seconds. This was the other half of the convoy. An attempt now wounds every younger holder, and does not pass an older waiter that it conflicts with.
55. **A restarted store walked all of its regions to send no claim** (23640), at the chunk rate, before its neighbors could campaign.
56. **Two errors in the fix for bug 38.** A stalled store that yielded to a shorter log forgot that it had to campaign later (8503), and one that created a missing
    voter campaigned at once (5736).
57. **A placement snapshot had one chunk in flight** (2158), and took 2.2 s with 200-byte chunks while the majority needed it. It has four.
58. **A consumer that reached one node of nine** tried one more every 150 ms, from a sample of five (54597). The number now doubles.
59. **A frozen source's leader heard no `Unfreeze`** (23492), and had nothing to commit, so it never stepped down. On a store known to stall, it now does.
60. **One stuck worker, and a busy region on another** (33719). The store sent no checks, but that leader kept appending, and each append ended the followers' campaign.
    A worker that has had no round for `leader_timeout` now takes no writes.

## Does it catch bugs?

Fourteen rules were removed one at a time, for up to 600 seeds each with fixed regions. Six were caught
at once. Two important ones survived: the follower's term in a read, and the new placement leader's
start above the bound. Each needed two faults in a particular order, so the schedule now has both pairs
as single kinds: a pause with a cut from the peers, and a step of all member clocks with a failover.
They are then caught in 11 of 1,500 and 40 of 179 seeds.

Six survived, and were not examined: no claim indexes before a commit in the term; a commit timestamp
above the round's; a timestamp of the term before a lock; ignoring a late duplicate lock in a read;
refusing a read at an expired lock; and the applied-index check of a snapshot's sender.

## Open failures

The long run is the seeds 0 to 49,999. None of these three runs violated a safety property.

| Commit | P4 | Recovery | P5 | Total |
| --- | --- | --- | --- | --- |
| Fixed regions | 12 | 12 | 3 | 27 |
| eceada6 | 33 | 9 | 2 | 44 |
| bd2c0ed | 6 | 1 | 5 | 12 |

The 44 is a lower bound. That run's P5 checker excused a return of leadership in the first second of its sender's isolation
(commit 9694ca7), without a review, and the exception was removed. The first run with changing regions failed 44 of 10,000 seeds.
The fall to 12 comes from the fixes above and from the reviewed exceptions below; their shares were not measured apart.

These fail at bd2c0ed. Each cause is read from one trace, and none is fixed:

| Checker | Seeds | Cause |
| --- | --- | --- |
| P4 | 28118, 32364, 48112 | A consumer behind partitions is slow to reach the directory or a replica that advances. 28118 stalls for 3.06 s. |
| P4 | 32269 | A replica with a stale descriptor must be discarded before the majority forms: 3.2 s |
| P4 | 49259 | A joint configuration whose leader and departing replica have left it, while the other voters are cut from both |
| P4 | 16899 | Placement members were replaced, and one then crashed or paused: 6.7 s. Not diagnosed. |
| P5 | 1891, 12456 | A store's list of placement members is stale after quick replacements. It gets no timestamps, so its regions elect. |
| P5 | 9546 | A long snapshot is still being pulled after the region should be silent |
| P5 | 42405 | More check rounds than the limit |
| P5 | 48889 | A store has no timestamps while a member restarts |
| Recovery | 36438 | A removed store stays a voter, probably because the only repair target is draining |

Any change to the protocol changes what a seed does, so a seed that stops failing is not thereby fixed. Two causes from earlier
builds remain in the code: a feed replica with a slow disk that advances, but 3 s behind, and a majority that waits for a long snapshot.

One seed between 7300 and 7399 once spent about 100 s in the P4 checker, which scans every region for each span.

Causes seen in the runs up to eceada6:

- **Lock convoy** (recovery). Dozens of cross-region transactions queued on one key and timed out after 3 s.
- **A missing replica that the majority needs** (P4). A store that missed a split first had to delete the range, which took a checkpoint.
- **Flapping sessions without a leader** (P4). A campaign's timer was dropped if it fired while a session was being synchronized.
  Retrying such a timer every round shortened one stall from 9 s to 3.03 s, but the same 3 of 3,000 seeds failed. It was not
  kept, since it polls every leaderless replica while a large store synchronizes.
- **Routes after a split, chains of elections, a slow placement service** and **one-way cuts** (P4).
- **Answers to held messages** (P5). A replica answered an old leader's released messages.

## Independent review of the changed checks

A model that wrote none of these changes read each against its promise. It judged from the code, and did not
replay the seeds that prompted them. None hides a wrong answer or lost data. Three narrow what is checked, as noted.

| Change | Verdict |
| --- | --- |
| Check traffic | Corrects the test. Calm periods became stricter (1.2 against 2 per round), and the limit does not grow with the regions. The limit of 10 during faults is loose, and would miss a fivefold rise there |
| Causes in P5 | Corrects the test: each new cause is an election that the design requires, or a message that was already due. Reads, a lost follower and the sender's isolation still are no cause. Weak spot: an impaired member excuses every message of the regions whose leader it cannot reach |
| Bounded staleness | Corrects the test, and narrows the promise. The exception needs a wrong clock or disconnected members, and such a read is then checked as fresh, which is stricter about its data. `docs/guarantees.md` now states it |
| Clocks in P4 | Corrects the test: one wrong and one absent clock have no majority, and the promise assumes two correct ones. It also excuses the decidable case in random seeds, which only `clock_of_a_dead_member_still_outvotes_a_wrong_one` covers |
| Backlog in P4 | Corrects the test, and narrows it. The exception ends at the subscription's own start time, so it cannot excuse a live stall. But a consumer that advanced every 3 s and never caught up would pass P4 |
| Keys outside a subscription | Corrects the test. The minimum and every subscribed span are still checked. A per-region line does print its region's whole range, so a consumer must clip it to its own keys |
| Chunk size | A change of the workload, not of a checker. It removes an unrealistic setting, but also a real limit: a majority that needs a long snapshot breaks the 3 s. `docs/guarantees.md` now lists that under its known gaps |
| `interrupted_backups_are_refused_and_resume_at_their_timestamp` | As strict as before. Both assertions remain. The first backup is not polled between the two steps, so it still holds the directory for the refusal and still meets the obstacle. The refusal is now tested without the obstacle as a second possible cause |
| `sender_that_restarts_behind_its_offer_gives_no_incomplete_snapshot` | Corrects the set-up. Hibernation now logs the commit index, so the sender no longer restarted behind its offer. The script still asserts that situation, and then that no chunk is sent. The first delay of an hour broke the fixture, which expects a hibernated region; 4.5 s lies between the script's 3 s and the fixture's 5 s |

The same review read the store's core, and found two bugs that random seeds had not:

- **A read outlived its replica** (P2, *script*). A read that waited for a lock's decision was no task yet, so a
  checkpoint did not wait for it. If the replica moved away and its data was deleted within those 500 ms, an existing
  key read as absent.
  The read now checks its replica again.
- **A stale pull could discard a replica during a merge** (not reproduced). A pull outlives a catch-up through the log.
  Its late chunk then discarded the replica on the strength of the old offer, which bypassed the rule that keeps a
  prepared merge's data. An offer that is not ahead of the replica now discards nothing.

### Four exceptions from the long run

A second reviewer, who wrote none of them, read these exceptions and replayed seeds 6472, 30122, 2265 and 33599, one for
each. Each old check was too strict, but each new one excused more than necessary, and was
narrowed. `checker/tests.rs` has a test for each, with cases on both sides of its limits.

| Exception | Was the old check wrong? | What the exception hid, and how it was narrowed |
| --- | --- | --- |
| P5, the first 300 ms of an isolation | Yes, it demanded the impossible. In seed 6472 a store answered a transfer in the instant of its crash. No store can tell that from being connected until checks are missing, which takes two rounds and some scheduling | It excused the preferred leader, which never begins a return, with no message to answer. It also counted messages that were sent after the isolation began, and so could not have arrived. Both are violations again. Still loose, as before: a replica that is awake on an isolated store may send any number of messages |
| P5, a broken connection ends a calm period | Yes, it demanded something unpromised: reconnections add rounds, and every other fault already ended the period | A break at a placement member counted too, although it resets no check session. Only one between stores does now. The limit of 10 checks per round still applies |
| P4, a store that the consumer cannot know | Yes, it demanded the impossible, for a store that joined after the consumer was cut from every other node | It also excused a store that had joined before the cut and became a voter after it, and one that the consumer could have learned of through another new store. A consumer now counts as knowing every node that ran for 500 ms while it reached one that it knew. Seed 2265 then failed again: its store had joined 4.5 s before the cut. A feed now asks for new nodes |
| P4, a joint configuration until a second voter has left it | Unpromised, but not impossible. In seed 33599 two of the region's four replicas were cut off, so no majority of them was reachable. Yet a configuration that takes effect on append, as in the Raft thesis, would have elected a leader. This is a real limit, and `docs/guarantees.md` states it | It held even if the voter that had left was in the connected majority, and could tell the other. And the second voter's exit began no new interval, so a stall that started before it stayed excused until the next fault or change. Both are violations again |

Eleven of the new liveness rules got a script and a mutation (`rules/liveness.toml`). Each script passes with 30 other
script seeds, and fails without its rule with all of 10. The script for flapping sessions at first passed without its rule
too: a broken connection resets a session only if it loses a check, and a small session is synchronized again within milliseconds.

The review of the rules themselves found no wrong answer and no lost write, and two bugs:

- **A stored format changed.** `Tombstone::Discarded` gained a field, so an older store's tombstone no longer decoded. The
  upgrade fixture holds none. The check message also gained two fields under the same protocol version. The tombstone now has
  new variants instead, and the protocol version is 2.
- **Dropping an outdated parent could leave it without a leader** (P4, *script*) until a failed store returned. It needs no
  restart: the leader alone applies a split, its child displaces the parent on the store that missed the split, and the
  leader fails. The third store can offer only the parent from before the split, which overlaps that child. The tombstone
  now tells it that the split is committed.

### Later changes of the checks

A third reviewer, who wrote none of them, read these and replayed seeds 282 and 2864 on the builds in which they failed.
The mutations that name the four scripts were not run again.

| Change | Verdict |
| --- | --- |
| P5, a short absence before a return of leadership | Corrects the test. In seed 282 the preferred store had been back for 1.06 s, with a pause of 156 ms, which no leader can notice within `leader_timeout`. The rule is unchanged, but simpler, and has cases on both sides of its limits |
| P5, a return of leadership ends a calm period | Corrects the test. In seed 2864 the returns came 5 s after the last repair, and added nine rounds at one of their voters. But a return excused every pair of stores. It now excuses only a pair that includes a voter of that region |
| Recovery settles again after the writes | Corrects the test: a write can commit a change that removes the replica about to be read. But the second wait had 30 s of its own, and the resulting regions got no write. Both waits now share 30 s, and the writes are repeated. No case in `checker/tests.rs` covers this |
| P4 and P5 follow the placement members | As strict: with the three initial members every predicate is the old one. During a replacement, P4 needs both the member and its successor, or the other two zones. Recovery bounds that state, unless the successor has lost its disk |
| `list_polled_stores` ignores `GetTopologyAbove` | Corrects the test, which is about polls. Every other request still counts. No test bounds the rate of the ignored one, five per second and router |
| `read_does_not_take_an_expired_attempt_for_an_aborted_one` | Stricter. Exactly one refusal must follow the decision within 20 ms, where a timeout passed before |
| `leader_that_commits_nothing_resolves_nothing` | Stricter. It keeps its assertions, and adds a refused read at a replica that has applied only some of the entries |
| `demoted_voter_confirms_no_read_of_a_deposed_leader` | Stricter. It asserts that the replica is awake, so hibernation cannot be the cause of the refusal |
| `follower_that_voted_stops_confirming_rounds_although_its_session_continues` | Stricter by one assertion. The followers' roles are swapped, but each script runs with both orders |
| The fault suite, the other tests and the scenario | No assertion is removed and no limit relaxed. Runs now also replace members, which includes 80% of those that lose their disk. The benchmark's `--partition-feed` skips the sum of each transfer and new versions of other partitions' rows; it is off by default |

A reading of the lock queue in `txn/locks.rs` found no wrong answer and no lasting cycle. Every lock is checked against the holders in
the step that appends it, and a waiter's blocker is older, or wounded by it or by the older waiter ahead. An answered attempt
no longer counts as a pending request, so only its five rounds bound the queue, and a release takes time quadratic in its length.
