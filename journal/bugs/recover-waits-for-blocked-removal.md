# `recover --lost --yes` never exited while a removal was blocked

**Found by** a model's independent test of the operator's tools, in 4 of 4 runs.

**Symptom.** No region has lost its majority, and the store's removal cannot advance. The command prints no reason, and ignores `--timeout`.

**Cause.** It discarded each progress report. Only `node remove` applied the timeout to a blocker.

**Fix.** The recovery fails with the blocker once no replica has moved for `--timeout`, by the same rule.

**Test.** `recovery_fails_with_the_reason_while_a_removal_is_blocked`.
