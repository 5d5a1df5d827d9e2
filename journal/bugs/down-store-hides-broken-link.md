# A store that was down hid a broken link from `status`

**Found by** a model's independent test of failures.

**Symptom.** Stores 4 and 5 are cut from each other, and store 6 is down. `status` did not name the link.

**Cause.** A store reported only its silent neighbor with the highest ID, which the member then dropped as down.

**Fix.** A report names up to 16 silent neighbors. A store usually has 14 neighbors.

**Test.** `store_that_is_down_hides_no_broken_link`.
