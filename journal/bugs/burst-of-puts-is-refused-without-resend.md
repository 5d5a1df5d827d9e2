# A burst of large puts was refused at once

**Found by.** A model's independent test of the clients.

**How it showed.** Of 100 concurrent puts of 1 MiB, about 60 raised `OverloadedError` within milliseconds, and the message blamed a
store.

**Cause.** The client's own full send queue gave the error of an overloaded store, so the router shed the later requests.

**Fix.** That refusal is `CallError::SendQueueFull`. The call backs off and tries again until its timeout, without counting against the
store or the retry budget.

**Test.** `tests/processes/clients/burst_of_puts_is_refused_without_resend.py`.
