# `backup --keep-history 0s` succeeded without ending the hold

**Found by.** A model's independent test of the bulk commands.

**How it showed.** With a read-only certificate the command exited with 0, and the hold remained.

**Cause.** It used the cleanup of a run's own hold, which ignores errors because the lease ends anyway.

**Fix.** The command fails if a drop fails and that feed still exists.

**Test.** `tests/processes/bulk/keep_history_zero_keeps_hold.py`.
