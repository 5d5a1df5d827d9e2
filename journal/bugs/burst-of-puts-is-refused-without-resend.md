# A burst of large puts was refused at once

**Found by.** A model's independent test of the clients.

**How it showed.** Of 100 concurrent puts of 1 MiB, about 60 raised `OverloadedError` within milliseconds, and the message blamed a
store.

**Cause.** The client's own full send queue gave the error of an overloaded store, so the router shed the later requests.

**Fix.** That refusal is `CallError::SendQueueFull`. The call backs off and tries again until its timeout, without counting against the
store or the retry budget.

**Test.** `test_full_send_queue_fails_no_write_before_its_timeout`. A test with running stores failed 1 of 20 times on
saturated cores, where a store itself refused 25 of the puts after 371 ms. The client sheds those by design.
