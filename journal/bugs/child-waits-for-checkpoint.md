# A split's child had no majority until a returning store had finished a checkpoint

**Found by** a model's independent audit on processes: a zone that had missed splits returned as another was cut off, and the children had no leader for 3.4 s.
**Fixed** in the simulator. That audit was not run again.

**Cause.** The parent's rows in the child's range are deleted only after a checkpoint, and the child's voter was created only in a vacant range. A checkpoint
flushes the engine. The simulator's takes milliseconds, so it showed the stall only with a late worker: 5.3 s for a checkpoint of 5 s.

**Fix.** The voter becomes log-only as soon as the release of its start key is durable. No replica holds the key at which a split would create it, and
no crash brings one back. Only its pull waits for the deletion. The script's lag is 0.6 to 1.1 s.

**Test.** `child_that_needs_a_returning_voter_does_not_wait_for_its_checkpoint`, which fails without the fix.
