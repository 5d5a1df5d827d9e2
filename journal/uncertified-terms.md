# One gate for uncertified terms

A voter whose old disk lacks its vote can elect a second leader of one term. [The first fix](bugs/forgotten-vote.md) checked appends,
offers and claims separately. It missed commit notices, listed appends, a candidate that holds a claim, and members in a joint configuration.

## The rules

1. **Entry.** Everything from a winner carries its vote request. A receiver casts a free vote for it, and ends its own candidacy. One that
   has won, or has voted for a rival, ends the term. One whose log is longer than the candidate's was waits for the certification.
2. **Exit.** Until its voters' stamps are certified, a leader sends only votes to a follower, unless both are voters of every half.
3. **A win is durable before a follower has an entry of it.** A store waits for that sync. A member treats a candidacy that a crash has interrupted as won.
4. **A joint configuration is left only after an entry of it is safe.** An old disk could otherwise form a majority of the old voters.

An ordinary election needs no certification and no placement leader. A store's awake winner waits for one more local sync, and a hibernated
third voter logs one more item. Neither cost was measured on processes.

A placement leader that is elected during a replacement sends only heartbeats without a commit, until a quorum's votes are certified or every
voter has synced its vote. Other members report their commit only while the voters change, since a former leader's report bypassed the gate.
If the predecessor is down, and no certification arrives for 3 s, rule 4 takes the replacement as the declaration that it is lost.

## Options and wrong guesses

| Option | Result |
| --- | --- |
| Only the sender checks, and exempts those that voted for it | Unsound, by argument: the voter that has forgotten its vote is still exempt. It also needs a certification for every election |
| A joint leader of both halves sends to everyone, as in 0.2.0 | The model has a counterexample: a rival that has not applied the joint configuration needs only the old half |
| The receiver casts its vote without comparing logs | Built and landed, and every test passed. The model then lost an acknowledged write in 16 steps: the voter forgets a term, accepts a write of the earlier leader, and a late append of the forgotten term replaces it |
| A receiver with a longer log ends the term | Not built: each return of a failed leader would cost an election. A member does so only after 1 s without a certification |
| A receiver that refuses a leader does not record it | A request that waited there was redirected 0.7 s later |
| Members also wait for the sync of the win | With two hung disks the follower had nothing to sync, so it looked fast and the leader resigned |
| Stores also treat an interrupted candidacy as won | Not built: a crash during a listed election could wake thousands of regions |

The changed timing showed that a demoted leader could hand over to a voter that does not reach the incoming one. It now prefers another.

## A term's first entry

Restore seed 2683 found a wrong answer that the gate does not prevent. Leader A is cut off with an uncommitted write. B wins with C's vote,
commits its empty entry, and answers a fresh get. C is restored and forgets that term, so A wins again and commits its write below the get.
By argument, the write can also fall below a resolved timestamp. We had taken an empty entry for replaceable, but it is what discards A's write.

So a leader confirms no read and no timestamp until its first entry is certified, or every voter has it.

| Option | Result |
| --- | --- |
| Certify the vote, in parallel with the append | Unsound, by argument: C can remember its vote, forget the entry, and elect A in the next term |
| Hold the commit of every first entry | 600 seeds passed, 2683 among them. But queries for inherited locks began later, and a zone failure at a round trip of 196 ms gave a lag of 3.2 s |
| Chosen: an awake leader commits, and withholds only claims and read indexes. A listed winner has no locks, so it holds the commit | The scripts for distant zones stay below 3 s |

The cost is a certification in each failover, shared by all regions of a list. Without a placement majority, a region whose leader has
failed now answers no fresh get. The model has no reads, so it does not cover this rule.

## The gate must withdraw a claim

We had argued that the gate equals a loss in the network. That is false for claims, since a session loses none, and a claim stands until
the next one. In seed 31006954, one of 10,000 and with no restore at that time, a listed winner queued its claim, and a follower's refusal then closed the
gate. The update after a write was dropped, so the follower resolved a timestamp above that write. The gate now sends a withdrawal instead.

That fix caused a wrong answer of its own, which a review found. The follower dropped the withdrawn claim without a verdict, as it does when a
leader steps down. This leader still led, and kept counting the follower's rounds, even after the follower had voted for a successor. A follower now
rejects every claim that it drops. Ignoring a gated follower at the leader would not do: its first verdict can arrive after the gate has opened again.

A leader could also hibernate behind a closed gate, and then ignored the certification. The follower refused every read until the region's next write.
That matches the one failure of the fault suite's `region-changes`: "no leader answers" for 60 s, after a restart of every process. That run's
files are lost, so the link is an inference. `gated_followers.rs` has a script for each of the three bugs.

## The model

`torpor-model/src/election.rs` has one log index and one old disk. Omitting any of its 12 rules gives a counterexample. Its tests took 6 s on four cores.

| Nodes | Terms | Campaigns | Crashes | States |
| --- | --- | --- | --- | --- |
| 3 | 1 | 3 | 1 | 11,988 |
| 3 | 2 | 2 | 1 | 347,332 |
| 4, each joint or not | 1 | 2 | 0 | 840,240 |

It also showed that a restored node must drop the frames of a peer that remembers its lost stamp. Queued votes and acceptances would count twice.

The first version did not finish two terms in 120 s. Symmetry and the removal of obsolete messages fixed that. One removal was wrong, and hid
an execution: the test that each rule is necessary caught it. Rule 4, snapshots and the members' reports of commits are not modeled.
