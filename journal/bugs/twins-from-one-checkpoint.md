# Two feeds that were created at one checkpoint accepted each other's checkpoints

**Found by** a model's independent test of [the fix for twin feeds](twin-feeds-accept-each-others-checkpoints.md).

**Symptom.** `billing` and `audit` were created at the same checkpoint. A consumer of `billing` passed a checkpoint of `audit`, and skipped changes.

**Cause.** Each feed continued the total that its creation had stored. So both had the chain of their predecessor, and each took the other for it.

**Fix.** When a feed stores the checkpoint of another, it adds the hash of that feed's name to the total. A later checkpoint passes only if its own name explains that
offset. A consumer that starts from another feed's checkpoint does not inherit its digest.

**Options.** Mixing the name into an inherited total needs to know whether an acknowledgement has stored it, which the answer to a consumer does not tell. A
reversible mixing that needs no such knowledge cancels out in the check.

**What remains.** Before the finalization, [the rule of 0.3.0 applies](successor-feed-refused-without-total.md) to a feed without a total or an offset.

**Test.** `feeds/twins_from_one_checkpoint_accept_each_other`.
