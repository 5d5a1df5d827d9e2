# One rule for uncertified stamps

Every review of the protocol for old disks had found another statement that outlived the stamp on which it rested. The latest found five.

**Nothing that rests on another node's uncertified stamp leaves a node, unless it stays true when that stamp is lost.** The node itself may
rely on the stamp, since the loss supersedes it.

## What follows from it

| Statement | Rule | Where |
| --- | --- | --- |
| "Every voter has it" | It makes nothing safe below the term's first entry | `get_safe_index` |
| The leader's commit index | It is safe, or includes the term's first entry. So any replica's commit position is safe or of the committing term, and may be passed to a voter | `withhold_unsafe_commit` |
| The commit index of an append | It is at most the safe index, unless the receiver is a voter and the append ends in the leader's term | `restrict_message` |
| A notice, a read index or an offer to a learner | It is safe. An offer waits | `restrict_body` |
| A committed suffix from a log-only voter | It ends in the committing term, or in an irreplaceable entry, which was safe when it committed | `restrict_body` |
| An offer that lets the third voter drop its data | The completion of a log-only follower is certified. Otherwise a restore left only the superseded leader with the data, which needs an operator | `is_data_needed` |
| The placement log during a replacement | It commits only safe entries | `update_commit_hold` |
| A member's snapshot | It does not start while the applied entry is of an earlier term than the committed one | `drain_raft_messages` |
| `CommitMerge` | It is proposed after the [certification of the reports](bugs/merge-absorbs-stale-source.md) | `commit_certified_merge` |

`restrict_message`, `restrict_body` and the members' `is_replication` match every kind of message, so a new one does not compile until it is classified.

## Options and wrong guesses

| Option | Result |
| --- | --- |
| Hold every commit of a region that has a learner | Not built. Holding first entries had given [a lag of 3.2 s](uncertified-terms.md#a-terms-first-entry) between distant zones, and a move can take minutes |
| Drop an unsafe offer, and let the retransmission try again | Rejected by argument: the applied state of a busy region is never safe. The first offer is kept instead |
| Only limit the commit index that each member gets | Rejected by argument. In a joint configuration no follower is in every election, and a demoted leader must report its commit or nobody can win. The members' outputs wait for the safe index anyway |
| Hold the placement log's commits, and change nothing else | Built. 11 of 400 seeds and three scripts failed. A member sent each position to the witnesses once, "since the log grows ten times a second", and a leader that holds its first entry appends nothing. It now repeats after 150 ms. A model's independent test then showed the same stall with a follower of release 0.3.0, so the leader also appends an empty entry every 200 ms |
| Tell a candidate that a suffix is committed only within the committing term | Rejected: it would keep a stored log of earlier terms in memory |

## Cost

Over the same 1,000 seeds, against release 0.3.0 and before the rule for log-only replicas. The schedules diverge, so differences of about 2% are noise.
Latency was not measured on processes. A write takes the same steps as before.

| Count | Before | After |
| --- | --- | --- |
| Certification requests | 396,846 | 413,794 |
| Merges | 64,051 | 62,749 |
| Merges that were rolled back | 1,146 | 1,312 |
| Moves | 27,517 | 27,996 |
| Region messages | 10,078,144 | 10,106,513 |

Of 1,000 new seeds, 2 failed before and 3 afterwards, none in a safety property. Over all 2,400 seeds, 6 failed the silence check, and none did
with release 0.3.0. [One was fixed](bugs/delayed-append-answered-without-replica.md). The four others that were traced are answers to delayed messages, and late
returns of leadership. No link to this rule was found, and none was excluded.

## What the models find

`torpor-model/src/uncertified_stamps.rs` has three voters, a learner of a region or of the placement log, a merge, listed elections, appends of any
length, and lost or overtaken requests, with up to 3.5 million states. It has no joint configuration and no log-only replica. Each case of release 0.3.0
has a rule whose omission gives a counterexample. The random schedules are not relied on for these.

| Case | Model | Rule |
| --- | --- | --- |
| A merge absorbs a stale source | `uncertified_stamps` | `MergeAwaitsCertifiedReport` |
| A listed election skips its certification | The same | `RequestKeepsStores` |
| A learner applies uncertified entries | The same | `AppendToLearnerHasSafeCommit`, `OfferToLearnerIsSafe` |
| A voter applies entries of an earlier term | The same | `SafeIndexIncludesFirstEntry`, `CommitIncludesFirstEntry`, `ShortAppendHasSafeCommit` |
| A new member applies uncertified entries | The same | `ReplacementCommitsSafeEntries` |
| Removed witnesses confirm an old disk | `witness_sets`, `member_replacement` | `StartAsksMember`, `MembersSyncJointEpoch` |
| A replaced member resumes beside an old disk | `member_replacement` | `PhaseAwaitsSafeEntry` |

The first version lacked the new member and the replaced one, and had one request at a time. It also took a request's stamps when it was answered instead
of when it was sent, so an answer certified too much. The corrected model has no violation either.

## The second defense

A follower compares the last position of an append or a snapshot, up to its commit index, with its own commit position. Notices, claims and
read indexes are compared with the applied position. A message that contradicts them is dropped. A leader ignores an acceptance above its last index.

At first a contradiction stopped the node at once. In one of 1,400 seeds that stopped a current store: it got a delayed append of a superseded leader,
from a term that the old disk had forgotten. So the node now sends its lineages to the sender, and stops only if that still serves afterwards, which takes
up to 2 s. The reason is `Diverged`, which release 0.3.0 can read. The node then waits for an operator, since it may hold the only copy of a write.

An append that ends below the commit index cannot be compared, since the follower may have discarded that entry. If the leader is of a later
term than the commit, the follower accepts only up to the append's end, which commits nothing. The leader then resends entries that the follower has.

One of 400 seeds stopped a member this way. It had seen a lost stamp, and a lossy link had dropped the announcement that should have
superseded it. Before, it would have acknowledged entries that it lacked. The simulator at first accepted this stop from a partner of the
latest restore, which a review found too lax. The answer to the probe now carries the lineages, so such a node is superseded and rebuilt, and the simulator accepts no such stop.
