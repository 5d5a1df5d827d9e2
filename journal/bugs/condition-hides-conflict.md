# A failed condition hid a conflict across regions

**Found by** a model's independent test of the core.

**Symptom.** A commit whose read set had changed, and whose condition failed in another region, got a final failed
condition in 20 of 20 tries. In one region it got `conflict`. A later test of recorded histories found that a failed
condition also hid a future `read_ts`.

**Cause.** The coordinator ranked a conflict after every failed condition, and preferred a failed condition to a part
that had ended with an error.

**Fix.** A failed condition is final only if the read set was unchanged when it failed. A conflict in any part wins, and
an error in any part abandons the attempt. Reordering alone was not enough: a part that fails a condition of its own, or
whose lock has timed out, holds nothing, so its read keys can change before another part's condition fails. The
coordinator therefore validates the read set again afterwards.

**Cost.** One more round of replication for a commit that has a read set and fails a condition.

**Tests.** The first two scripts in `hazards/commit_outcomes.rs`, and
`failed_condition_is_not_final_while_the_read_set_cannot_be_validated`. The simulator and the fault suite now send such
commits, and require a failed condition to fit a point before the read set changed.

A model's independent test of the fix found no violation in about 8,000 such commits. It noted that the reported condition need not be the
first that failed at that moment, since regions are validated at different times. It did fail, with the reported value, as promised.
