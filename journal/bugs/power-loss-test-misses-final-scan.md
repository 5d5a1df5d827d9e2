# The power-loss test failed without its final scan

**Found by** the run of `make power-loss-test` on the code of 0.4.0, in one of two runs.

**Symptom.** `never_succeeded: final scan`, without any other violation. The end state went unchecked.

**Cause.** A fault of the test. The scan goes to the first store as soon as the faults have ended, and had 20 tries without a delay. If the last fault has just restarted that store, each
try fails at once. A copy of the test that restarts the store there failed in the same way, with all 20 tries refused within 7 ms. The event log of the first failure was not kept, so
it is inferred that the store was restarting then too.

**Fix.** The scan is repeated every 0.1 s, for the 40 s that the test allows for a recovery. It still goes to the first store, and must still succeed.

**Test.** The copy with the forced restart passes with this change.
