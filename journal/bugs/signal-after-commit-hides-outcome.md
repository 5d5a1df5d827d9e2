# A signal just after a commit hid its outcome

**Found by.** A model's independent test of the clients.

**How it showed.** With a SIGALRM timeout near the end of each call, 1.5% of the writes committed and raised the handler's plain
exception.

**Cause.** Only the wait was inside the `try`. The conversion of the result and the exit of the runner's context manager followed it.

**Fix.** Every step after the send is inside one `try`, including the `return`. The native call forgets its request at a definite
failure, so the handler can ask it whether a commit is possible, whatever the exception is. The context manager is gone, since its exit
cannot be inside a `try` of its own.

**Test.** `test_write_that_raises_a_plain_interruption_at_any_step_has_not_committed` raises at each point of a write at which Python
can run a handler.
