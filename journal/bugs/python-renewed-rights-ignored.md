# The Python client ignored a renewed certificate after permission_denied

**Found by.** A model's independent test of the clients.

**How it showed.** A certificate with a further prefix was not used until some other failure.

**Cause.** Only a retryable error read the files again.

**Fix.** `permission_denied` does too.

**Test.** `test_renewed_rights_apply_after_a_refusal_and_invalid_files_are_ignored`.
