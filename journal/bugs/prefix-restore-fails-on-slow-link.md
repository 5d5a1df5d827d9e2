# A prefix restore failed if its first row needed 5 s to reach the cluster

**Found by** a model's independent test of [the deadline of unfenced rows](delayed-prefix-restore-writes-into-another.md).

**Symptom.** With rows of 1 MB, 1.5 Mbit/s and a prefix of two regions, every run failed without a row, and blamed the resolved lag.

**Cause.** The upload counts toward the deadline of 5 s.

**Fix.** If a try has outlasted the deadline, or the tries have outlasted the timeout, the row commits with a read of the whole prefix. That conflicts with every other restore, so it needs no deadline.
A later test found that this read [began too early](prefix-fallback-keeps-old-read-ts.md).

**Options.** A longer deadline for a large row is unsafe, since the other restore does not know how long to wait. A small placeholder would show a value that the backup does not have.

**Cost.** Such a row is uploaded twice. On such a link the restore still fails in a prefix of over 20,000 regions, or one that an application writes to during every upload.

**Test.** `operations/prefix_restore_fails_on_slow_link`.
