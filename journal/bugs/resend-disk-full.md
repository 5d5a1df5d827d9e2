# The resend of a committed write was refused

**Found by** a model's independent test of the core (`disk_full`), and one of recorded histories (`overloaded`).

**Symptom.** A resend got an error that promises that nothing was written, while its value was readable.

**Cause.** The full-disk guard, admission, load shedding and a key's queue all refuse a request before anything reads
its retry record.

**Fix.** One rule above all of them, `Router::confirm_refusal`: a refused commit whose identity came from its caller
asks the record's leader (`FindOutcome`). That returns the recorded outcome, makes the caller wait while another try is
queued or locked there, or confirms with an empty entry that there is none. If it cannot be reached, the answer is
`outcome_unknown`. Moving the lookup before each guard was rejected, because most guards are not at that leader.

**Cost.** Each refusal of a commit with an identity takes one more request and one empty log entry.

**What seemed to have no fix,** until requests [stated their attempt](../definite-commit-errors.md). A first try can wait in a socket or in the network, and commit after its resend was refused. Take two runs.
In the first, a try is delayed, its resend is refused, and then the delayed try arrives. In the second, a try is refused, and its
caller sends it again, as the manual asks after `overloaded`. The cluster receives the same bytes at the same times in both, from
a caller that still waits. In the second run the last message must commit, so it commits in the first too. The refusal could only
be final, which breaks every program that resends, or always be `outcome_unknown`, which hides `disk_full` and `overloaded` from
every caller with an identity. A refusal before the message is decoded (connection and memory limits) cannot look anything up either.

The caller can tell the runs apart, because its first try has no answer. Within one call, the Rust and Python clients do that, and
report an unknown outcome.

**Tests.** The two `resend_to_a_full_disk_*` scripts, and
`resend_to_an_overloaded_store_returns_the_first_outcome_and_a_new_transaction_is_refused`.
`tests/processes/limits/refused_resend_precedes_delayed_try.py` was an expected failure until then.
