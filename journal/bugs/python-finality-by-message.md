# The Python client decided by a message's text whether a refusal is final

**Found by** a model's review of [an earlier fix](python-invalid-write-stays-unknown.md).

**Symptom.** None with today's messages. With a proxy that words one differently, a write that had committed raised `TooLargeError`.

**Cause.** After a lost attempt, every `too_large` and `invalid_argument` was final unless its message had one of two phrases.

**Fix.** A store adds the trailer `torpor-invalid-commit` if its validation of the request alone has failed. Any refusal without it leaves the outcome unknown.

**Tests.** `test_refusal_without_the_trailer_of_an_invalid_commit_is_not_final` and `test_invalid_write_is_refused_after_an_unknown_outcome`.
