# A prefix restore kept the whole snapshot in memory

**Found by** a model's independent test of the backup tools.

**Symptom.** Restoring 40 kB of surviving rows from a snapshot of 953 MiB took 1,130 MiB.

**Cause.** Each value was a slice of its decoded chunk, and a window counted only the slices.

**Fix.** The window holds copies.

**Test.** `renamed_row_does_not_keep_its_chunk`.
