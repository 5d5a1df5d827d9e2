# An invalid Python write stayed `outcome_unknown` for ever

**Found by** a model's independent test of the clients.

**Symptom.** If the first endpoint was down, a put of a 4,097-byte key raised `OutcomeUnknownError`, and so did every `resend_commit`.

**Cause.** After an unanswered attempt, every error but a conflict counted as concerning only its own attempt.

**Fix.** A store's `too_large` or `invalid_argument` depends only on the request, so it is final. The exceptions stay unknown: the limit on the region count,
which splits and merges change, a `read_ts` in the future, `permission_denied`, which a new certificate changes, and `UNIMPLEMENTED` from another program.

**Test.** `test_invalid_write_is_refused_after_an_unknown_outcome`.
