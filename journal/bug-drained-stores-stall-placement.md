# Open: drained and stopped stores can stall the placement service

**Found by** a model's independent test of the fixes for old disks. It is a regression of 366dd9e.

**Symptom.** Two zones have six stores each, of which five are drained and stopped. `ok-to-stop` approves the stop of a member, and then nothing commits.

**Cause,** by reading. `set_zones` in `member_certification.rs` counts drained stores, so such a zone needs two running stores to certify. `ok-to-stop` lacks that rule.

**Fix and test.** There is none yet.
