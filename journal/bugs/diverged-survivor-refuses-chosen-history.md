# A recovery from a divergence refused the checkpoints of the chosen history

**Found by** a model's independent test of the runbook.

**Symptom.** After the steps for "Diverged", a checkpoint of the stores that had been kept was called abandoned, so its consumer could not accept the gap with it.

**Cause.** The recovery took the list of timelines from the newest member, which was from the other history. There, that checkpoint lay in an outage.

**Fix.** `recover --restored` takes the stores' own list. Its gap covers every key, so a checkpoint of either history must rescan. A first version did so only if
the survivor's list refused the stores' saved timestamp, which missed a history that had ended within a second of the copy.

**Test.** `restored_stores_keep_their_own_history_beside_a_diverged_survivor`.
