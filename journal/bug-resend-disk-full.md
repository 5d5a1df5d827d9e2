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

**Still open.** A first try can wait in a socket, for example at a paused store, and commit after its resend was
refused. Both have the same bytes, so the leader cannot tell the delayed try from a further resend, which `overloaded`
and `disk_full` must allow. Only a final refusal would close that, and it would break every program that resends after
`overloaded`. A refusal before the message is decoded (connection and memory limits) cannot look anything up either.
Within one call, the Rust and Python clients remember the unanswered try, and report an unknown outcome.

**Tests.** The two `resend_to_a_full_disk_*` scripts, and
`resend_to_an_overloaded_store_returns_the_first_outcome_and_a_new_transaction_is_refused`.
`tests/processes/limits/refused_resend_precedes_delayed_try.py` is expected to fail.
