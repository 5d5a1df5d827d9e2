# Two feeds accepted each other's checkpoints

**Found by** a model's review of [the fix for recreated feeds](recreated-feed-accepts-dropped-checkpoint.md).

**Symptom.** A consumer of `billing` passed a checkpoint of `audit`, which had the same keys and sharding. It was accepted, and skipped the changes below
it. A restored feed did the same. In the other direction, a feed that had been created at another's checkpoint refused that feed's later checkpoints once
its consumer had restarted.

**Cause.** A checkpoint named no feed. Its session only showed that it could be from this one.

**Fix.** A checkpoint has the CRC-32 of its feed's name. With the session, which tells a feed from a dropped one of that name, that identifies the feed,
also across a restore. The checkpoint of another name, or of an unnamed feed, passes the stored position only with a proof: a create or a seek has
stored an earlier checkpoint of the same chain, and the two totals differ by the sum of the changes in between, which the start reads again. For that, a
chain's total now continues across every restart of its consumer, and its first value depends on the feed's name.

**Options.**

- A new field would need version 6, and a client of 0.3.0 could not resume from such a checkpoint. So the hash is written as two more skipped origins, of
  which the first is empty. Release 0.3.0 parses them, and the fix needs no finalization.
- The feed's `created_ts` as its ID would take one more request for each start, and is not in the answer to an attachment.
- Accepting any feed whose consumer had started before the stored position was the earlier rule. It fails when the two feeds are created in the other order.
- Storing a feed's predecessor in the placement service would avoid the replay, but needs version 6.

**Checkpoints of 0.3.0** have no name. But no two consumers share a session, so one that is the latest of another feed proves where the checkpoint is from. The start then
treats it as that feed's, unless this feed can be its successor: a create or a seek has stored an earlier position, which that consumer has passed. This takes one listing of the
feeds, and only for such a checkpoint from another than the feed's latest consumer. `feeds/nameless_checkpoint_of_twin_is_accepted` failed without it, for two twins.

**What remains.** The twin has had a further consumer or has been dropped, the caller may not list feeds, or this feed can be its successor. No rule can then be right for every checkpoint. Take two feeds with the same
start, and the sessions 1 to 3. In one history, consumer 1 reads `billing`. In the other, it reads `audit`. In both, consumer 2 then attaches to `billing`, and 3 to `audit`, and none
acknowledges. The checkpoint of consumer 1 and the stored state are the same, but the first history is a consumer that has crashed twice, and must continue. Also considered:

| Option | Why not |
| --- | --- |
| Accept only the latest session | A consumer that restarts twice without storing a checkpoint would be refused |
| Require the chain of totals | Twins with one start have the same chain, and 0.3.0 starts a new one at some restarts, so it refuses valid checkpoints too |
| Refuse a checkpoint from long after its session was replaced | A recovery can move the stored session back, and the limit would depend on clocks |

So 0.5.0 takes every such checkpoint for another feed's, and has deleted the search for its issuer. A consumer that has stored no checkpoint since 0.3.0, and is ahead of its acknowledgement, needs one `feed seek`, which the
error names. Accepting the latest session would still be wrong for two consumers that have shared a `request_ts`. `feeds/nameless_checkpoint_of_replaced_consumer_is_accepted` tests this.

**Cost.** A checkpoint has 12 more characters. A start from the stored position makes one more request, in parallel with another. If the consumer skips origins, and
every node has restarted since its checkpoint, a node or a client of 0.3.0 cannot verify it for an acknowledgement or a seek, and refuses it.

**Tests.** `later_checkpoint_of_another_feed_continues_only_a_feed_that_was_created_from_it`, `feeds/twin_feeds_accept_each_others_checkpoints`, and the tests of `continuity.rs`.
