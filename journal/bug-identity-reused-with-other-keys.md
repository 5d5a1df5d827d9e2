# An identity that is reused with another smallest key is applied (open)

**Found by** a model's review of the retry records.

**Symptom.** The second commit is executed as a new transaction. With the same smallest key it gets `invalid_argument`.

**Cause.** The retry record lies beside the smallest written key, so that a commit in one region needs one log entry.

**Fix.** None. To meet, two commits that share only their identity must both write to a region that the identity alone
selects. That makes every one-key write a transaction across regions: two locks, a decision and two resolutions instead
of one entry. It was not built. No write is lost, and each of the two transactions still has one outcome.

**Tests.** `tests/processes/limits/identity_reused_with_other_keys.py` is expected to fail.
