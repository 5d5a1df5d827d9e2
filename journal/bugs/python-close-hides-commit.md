# A Python write that close() interrupted committed without saying so

**Found by.** A model's independent test of the clients.

**How it showed.** Up to 48 of 49 writes that raised `ValueError` at a shutdown had committed.

**Cause.** Only a `TorporError` became `OutcomeUnknownError`.

**Fix.** Once a commit has been sent, every exception that is not the store's own answer does, also in `resend_commit`.
`KeyboardInterrupt` and `SystemExit` get it as their `__cause__`, since converting them would let a retry loop swallow
Ctrl-C. In the command, `put`, `delete` and `txn` report `outcome_unknown` at a signal, and say that the write has
committed if only their output fails.

**Test.** `test_interruptions.py` and `write_reports_its_outcome_after_a_signal_or_a_failed_output`.
