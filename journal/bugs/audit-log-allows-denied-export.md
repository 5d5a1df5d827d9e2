# The audit log called a denied export allowed

**Found by.** A model's independent test of roles, limits and bad input.

**How it showed.** An export outside the certificate's prefixes was logged with `result="allowed"`.

**Cause.** Its announcement checked only the role.

**Fix.** An export, a backup and a deletion by prefix share one check of the role and the range. An import and a restore have no range
at that time.

**Test.** `administrative_and_denied_calls_are_logged_with_their_caller_and_no_value`.
