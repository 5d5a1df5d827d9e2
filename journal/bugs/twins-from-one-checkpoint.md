# Two feeds that were created at one checkpoint accepted each other's checkpoints

**Found by** a model's independent test of [the fix for twin feeds](twin-feeds-accept-each-others-checkpoints.md).

**Symptom.** `billing` and `audit` were created at the same checkpoint. A consumer of `billing` passed a checkpoint of `audit`, and skipped changes.

**Cause.** Each feed continued the total that its creation had stored. So both had the chain of their predecessor, and each took the other for it.

**Fix.** When a feed stores the checkpoint of another, it adds the hash of that feed's name to the total. A later checkpoint passes only if its own name explains that
offset. A consumer that starts from another feed's checkpoint does not inherit its digest.

**Options.** Mixing the name into an inherited total needs to know whether an acknowledgement has stored it, which the answer to a consumer does not tell. A
reversible mixing that needs no such knowledge cancels out in the check.

**Before the finalization,** [the rule of 0.3.0](successor-feed-refused-without-total.md) applied to every feed without a total, and so to each one that was created or moved at a plain
timestamp. Such a create or seek now stores a total of its own, derived from the name and the `request_ts`, which matches no other chain. The log entry exists in version 5.
`feeds/unfinalized_feed_accepts_checkpoint_of_twin` failed without that, for both.

**What remains.** A command or a member of 0.3.0 has handled the create or the seek, or it has stored a checkpoint of 0.3.0. The state is then the same for a successor and for a twin, so
refusing the twin would refuse the documented change of a definition. The finalization ends this rule: with two twins whose totals the binary of 0.3.0 had stored, a later checkpoint of one then continued that feed, and not the other. `feeds/feed_of_old_release_accepts_checkpoint_of_twin` is expected to fail.

**Test.** `feeds/twins_from_one_checkpoint_accept_each_other`.
