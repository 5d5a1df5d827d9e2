# Catching up

## A slow link

A store that had missed 50 MB and returned over 20 Mbit/s had received 815 MB after 330 s, and was still behind. The
simulator's messages had no size, so it first needed a bandwidth limit. Its scripts miss 50 MB, return over 10 Mbit/s for
each connection, and go on writing 0.75 MB/s. On the old code none of the four caught up in 90 s, and the two whose counts
were kept had sent 475 and 498 MB. Now all take 19 to 44 s, and send at most 5% more than was written.

| Cause | Change | With only this one missing |
| --- | --- | --- |
| A chunk was requested again after at most 3.2 s, and the late answer was dropped. The window of 16 chunks takes longer | A late request is probed. The reply follows the chunk on its connection, so it arrives first only if the chunk is lost | Not measured |
| A chunk was dropped if the collection point had risen in transit, so one that was slower than that interval never counted | It is written unless the point has passed the offer's complete timestamp and the engine can hold newer versions. Below that, the chunk has every deletion that hides its versions | Three scripts never catch up: 190 to 319 MB |
| A leader sent up to 1 MB of entries again after every 300 ms without progress | Above 1 KB it sends an empty append, which is rejected only if entries are lost | Three never catch up: 1.2 to 6.2 GB queued |
| The export had no upper timestamp, so the log repeated the newer versions | The offer's newest commit is the bound | 3 to 19% more bytes |
| After an install, the leader went on offering newer snapshots, and probed with new entries | It resumes the log at once | 19% overhead in the worst script |

The second and third causes were not among the suspects. One suspect was innocent: with an upper timestamp, a leader that
drops its log costs another incremental pull of the same bytes. With no log at all, the overhead is below 1%.

A pull also ended with one late check of its source, which a saturated link can cause. One that has received data now
waits 10 s, unless another source offers or a snapshot needs a range. That change was made by argument.

One run on real processes, on a busy machine: `tc` limited a store's peer port to 20 Mbit/s, and the store returned after a
preload of 50 MB, under 1,000 operations/s. It had every replica after 40 s and 96 MB, TCP included. The cluster ended with
76 MB of rows, and `torpor verify` found the replicas equal. The old binary was not run in this setup.

Rejected: a timeout that adapts to the measured rate. It needs an estimate for each source, shared by the workers, and
still cannot tell a lost chunk from a slow one.

## A majority that needs the receiver

A leader failed while one follower pulled, and the region stalled for the whole transfer. The simulator's chunks had been
enlarged to hide that.

| Option | Verdict |
| --- | --- |
| Advance the resolved timestamp without commits | One uncommitted write or lock stops it |
| Take the state first, apply the log, and fill in the older data | The replica collects a deletion that only it and the leader have. If the leader's disk is lost, the third voter's data brings the key back |
| Take the state first, and keep the log unapplied | Chosen. The engine sees the same order as before, chunks and then entries, so every rule for deleted keys stands. It costs memory |

It is used only when the offer is urgent, so an ordinary catch-up is unchanged.

### Why it is safe

Call the log-only replica W, its leader L, the third voter X, and the position of W's state its base.

- **Votes.** W has an ordinary log and hard state. It drops its old log only for a committed base that this log lacks.
- **Durability.** W lacked the base, so L and X committed it, and hold everything up to there. Each later entry that W
  acknowledges stays in its log. After the loss of L, X's data and W's log give the whole state.
- **X must keep its data.** A replica that is behind may be dropped, "because the two others have everything". That is now
  false, and X cannot know it: it was absent. Only L sees W's acknowledgements, so they have their own message, L logs the
  fact before it counts one, and its offers carry it. This also allows at most one log-only voter. A later leader is complete
  and has all of L's commits, so the record need not be replicated.
- **Deleted keys.** W applies nothing, so no chunk can follow a deletion from its log. If it missed a collected deletion,
  it drops its data and keeps its log.
- **Changes.** W accepts no split, no commit of a merge and no change of the voters. So no child inherits its gap, and a
  holder that is dropped for a split still leaves two complete copies. It reports nothing for a merge, which rolls back.
- **Restart.** The state is a new variant of the log item and of the engine's record. Recovery applies none of its entries,
  and defers its chunks as for a tombstone, since its state covers no version.
- **Another source.** Any replica's state from the base on completes W, and the entries after it stay. A pull that began
  before the base only raises the timestamp of W's data.

### Results

With the small chunks and large bursts restored, seeds 0 to 399 had 2 failures without log-only replicas and none with
them. Seeds 0 to 2,999 took a state before its data 6,644 times, and violated no safety property. Four failed otherwise, none at a log-only
replica: two in the final overload, one in an election during a move, and one for the messages of a learner's long pull.

The first version refused every change, and a freeze in flight stalled one of 1,200 seeds. Only three kinds need the data.
It also took the receiver's own view of the third voter, which is wrong just after a return.

Another seed lost 6 s of a transfer when its source paused. A cursor is valid at every replica that has applied the pulled
state, so a pull now continues from the next source.

### Disaster recovery and operators

| Case | Finding |
| --- | --- |
| W is the only survivor, and has old data | The gap was right. But the recovered record stood just after the base, below the dropped entries. A crash in the next checkpoint replayed them onto it, and **the replay panicked**. A script reproduced that. The record now follows the last entry |
| W has dropped its data | The region is refused, as a script now checks |
| The placement service is recovered | From reading: a stopped store left W out of its inventory, for the sake of rollbacks. A lock that only W held then expired without a gap, even if another region had committed its part. A running store listed W, so the plan and the run could also disagree. Both now list and mark it, and only a rollback skips it |
| `node remove` and `--replaces` | They counted every running store, so removing X left one disk with the data. Stores now report their log-only voters. One that reaches no other voter is left out, since it would block every replacement after a disaster |
| `ok-to-stop` | It refused through W's lag, once that exceeded 2 s. It now uses the report too |
| Drain, `verify` | Right already: W commits no move, and is reported as unchecked |

`node remove` and `--replaces` also counted a running store whose voter was merely behind, as a script confirmed. They now
wait until no leader reports that store as lagging. Its own lag counts only if it comes from applying, because a refused
region lags for ever. The wait was first an `unavailable` error, but a store that relays the request retries it, so the
operator saw only "the node did not answer". It is now a blocker in the progress. The automatic retirement of a store that
is down [waits too](retiring-old-disks.md#a-live-voter-can-be-behind).

### The stalls that were left

The first version listed four, all from reading. Each now has a script. Two remain in part.

**Only W reaches the consumer.** This was wrong: the script passed without a change. W's gateway forwards the polls to L.

**W fails after it has counted, and X returns.** X may neither drop its data nor become log-only. So the region stalled for
X's transfer, which the list had missed, and waited for W if X needed a rebuild.

| Option | Verdict |
| --- | --- |
| Let X drop its data, or become log-only too | Acknowledged writes would be on one disk |
| Rebuild X in place, chunk by chunk | It needs a new engine operation, and a recovery from half-replaced data |
| L keeps the entries that X lacks | Chosen. X has the log up to W's base, and W's limit of 64 MB bounds the rest |

L does not hibernate while it holds such entries. A checkpoint logs them again, since an operator is likely to restart the
last running replica. That costs L what it already cost W, and was not measured. One case remains, by argument: X led before,
committed through its two followers, and lost those entries in a power loss. L may have discarded them before it learns of W.

**W must commit a split or a move.** The long window is the detection of X's failure, during which L still proposes.

| Option | Verdict |
| --- | --- |
| Begin no change while any follower pulls | One slow follower would keep a region from splitting. It does not help if W returns later |
| Advance the resolved timestamp below the change | Writes still wait, and one lock stops it |
| Let W accept the split | W's log of the parent would be the child's second copy, and completing the parent drops it |
| L drops the entry and steps down | Chosen |

L drops only its last entry, of its own term, that it has not committed. A later leader counts L's copy only after L has
acknowledged it in that later term. So this equals a crash before L's sync, which the protocol already allows. If X holds the
entry and wins, it commits. Nothing is logged: until the entry is overwritten, a restart brings it back like a delayed append.
W now answers a blocked append every 300 ms, since L learns of the block from that answer. Seeds 0 to 999 withdrew five changes.

An entry that may be committed cannot be dropped: an inherited change, a split with its confirmation, or a joint configuration.
**Those still stall**, if X fails within these round trips. No argument shows that every protocol must.

**Only W reaches the timestamp service.** W's store could relay L's timestamps and decisions. Under its own
name that is unsafe: a store that was declared lost would get timestamps again, and with them commits and reads in all its regions. So the
members must see the origin and answer through the relay, which is a new path in the wire protocol. L uses it only for a repeated
batch, and only through the stores of its log-only followers. Relaying for every store would keep leaderships on one with a slow path.

## A slow pull

Seed 305 failed the recovery check, whose limit was a fixed 5 s, while a replica pulled chunks of 300 bytes. Its script misses 1,600 writes of 300 bytes,
and a task or a sync takes up to 15 ms.

| Chunk size | Chunks | Simulated time |
| --- | --- | --- |
| 300 bytes | 1,867 | 46.5 s |
| 3,000 bytes | 261 | 6.5 s |
| 1 MiB, the default | 2 | 0.03 s |

Each chunk takes a round trip, an export, an import and a sync. Overlapping them would gain a factor of about three, by estimate,
and the script needs six. Several chunks for one request are a larger chunk, which that configuration exists to avoid. With
any bounded window, some backlog exceeds a fixed deadline, so the pull was left as it is. P4 does not depend on it: a script
loses the third voter during this pull, and the lag stays below 1.5 s.

The measurement found another fault. The leader repeated a probe and an offer every 300 ms throughout, which broke P5. It now
omits them while the pull advances, the region is idle and the offer is not urgent. Omitting them under writes too sent 10.5% more
than was written in a script with a slow link, for a reason that was not examined.

## A consumer and a new store

A consumer accepts no connections, and can dial only an address that it was given or told. If it is cut from every node that it
knows, it receives the same messages, none, whatever address a new store takes. So no protocol connects the two. The same
holds if the cut precedes the news, which takes some time in any protocol. The 500 ms are Torpor's own bound for that time.

## The end of a joint configuration

P4 had an exception. If the leader applied the exit and failed while the replaced voter was down, the two new voters still
needed an old majority, because a configuration takes effect on apply. No protocol needs that: a committed exit is in the
log of one of the two.

Letting that one campaign among the new voters alone is unsafe by itself. The joint entry commits under the old
configuration, so two old voters can hold it, not know that it is committed, and elect a leader beside the two new ones.
Taking every configuration on append, as in the Raft thesis, needs a rollback whenever an entry is overwritten, which
`raft-rs` does not offer.

So the leader first commits an empty entry in the joint configuration. It carries the commit index, and no replica without
it can win an old majority. From then on every quorum includes a majority of the new voters, and holding the exit proves
that. It stays true if the exit is overwritten, so nothing is rolled back. A move confirms no read for one more round trip.

No protocol can move a voter so that any two of three suffice at every moment. From ABC to ABD, one step of one node would pass the
authority from BC to AD. These are disjoint, so one of them lacks that node, cannot tell whether the step has happened, and acts
beside the other. But P4 needs no condition for it: the region then has four voters, and any three include two old and two new
ones. A script fails each of the four, and lets only the incoming voter reach the consumer and the timestamp service if it runs.

A configuration that is still joint needs both majorities, as in every Raft. They must also reach each other, which the
checker does not require: it reports a cut between the two halves that lasts 3 s. No protocol survives that cut at every
moment, since one side gives up its authority before the other can know. No random seed has met it.

## A split that was logged and not applied

A follower acknowledged a split, missed its commit, and then installed a later snapshot of the parent, which released the
child's keys. The third voter had missed the split and was still pulling the child. A script confirmed that only the leader's
disk held an acknowledged write, and that the child stalled when the leader failed.

The follower must apply its entry first, but only if that very entry committed.

| Option | Verdict |
| --- | --- |
| Infer it from the offer's range, or from the child's existence | Wrong. The next leader can commit a write and then an equal split |
| Compare the offer's position with the log | Proves it only if no election followed the split |
| Refuse the offer until the child has two other copies | The parent stalls when the leader fails, and nothing tells the follower when to stop |
| Keep the position of every split in the state | Complete, but a replica has 4 spare bytes, and its next size class adds 64 |
| Keep the term of the latest change of the range | Built in 2ec9452, and removed. It fails if the parent splits again in a later term, or moves away from the follower |
| Begin no further change until the child has two copies | The next leader can be the voter without the child, which cannot tell a missing child from one that moved. It needs a query across stores and workers |
| Take the proof from the child's offers | Only the failed leader may have the child, so the parent would wait for it |
| Commit a split only with an empty entry after it | Chosen. It needs no new state, message or format |

The leader appends that entry, the confirmation, once a majority holds the split, and keeps its commit index below the split
until a majority holds both. A new leader that inherits a split confirms its own first entry likewise. So two consecutive
entries of one term, from the split on, prove its commit, and before any replica applies a split, two complete replicas
have that proof on disk. They use it before a snapshot of a later epoch, and before their removal. If the follower fails
without the confirmation, the split is not applied, so the third voter pulls the whole range and applies it from its log.

Delaying only the leader's apply is not enough: a follower would apply the split, and a restarted leader could lack the proof.

The cost is one more round trip and sync for each split, during which the region appends nothing. It was not measured. A
split that a leader of release 0.1.0 committed has no confirmation until its next entry.

Seeds 0 to 399 violated no safety property. One failed the recovery check during a pull of 300-byte chunks, as in `known_gaps.rs`.

## Returning leaderships starved catch-up

Each listed election restarted a delay of 500 ms for all of the winner's lagging regions at both neighbors, and a return wins some in every
round. So a restarted store installed no snapshot for 27 s. The delay now belongs to the elected region alone.
In `leader_return_starves_catch_up`, the store is current after 1.9 s instead of 18 s. That is one run on a shared machine.
