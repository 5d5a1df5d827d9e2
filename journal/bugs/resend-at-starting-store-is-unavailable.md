# A resend got a definite error before it reached a handler

**Found by** a model's record of clients' requests under faults.

**How it showed.** A starting store answered attempt 2 of a committed put with `unavailable`. A caller that takes that as definite writes twice.

**Cause.** Only the handlers and the refusals for memory read the attempt number. Four earlier refusals did not: the startup phase, a placement member's
redirection, the check of `torpor-cluster-id`, and the check of the caller's role.

**Fix.** They all read the attempt from the discarded body, through `refuse_request` or `read_try_kind`. A member still names the stores in its trailer.

**Test.** `limits/resend_is_refused_before_its_handler`.
