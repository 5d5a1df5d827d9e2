# Drained and stopped stores stalled the placement service

**Found by** a model's independent test of the fixes for old disks. It is a regression of 366dd9e.

**Symptom.** Two zones have six stores each, of which five are drained and stopped. `ok-to-stop` approves the stop of a member, and then nothing commits.

**Cause,** by reading. `set_zones` in `member_certification.rs` counts drained stores, so such a zone needs two running stores to certify. `ok-to-stop` lacks that rule.

**Fix.** `compute_zone_sizes` counts at most two drained stores of a zone. The certification, a member's start and `ok-to-stop` all use it, so
the start tolerates fewer silent stores where fewer certify. The two sets intersect if the member's disk lists a zone at most two stores larger.
A drain therefore begins only once the previous change of a node record is safe: an undetected disk has that entry, and the commit of the one before.

**Rejected, by argument.**

- Counting no drained store: a zone of eight with one drained and stopped would no longer confirm a start.
- Ignoring drained stores like removed ones: a drain can be undone. The store then certifies entries, and a copy from before the undo would not
  wait for it. So a stopped, drained store still counts as silent, and in a small zone keeps a member from starting while another zone is down.

**Cost.** A zone with three or more drained stores can tolerate fewer silent ones at a start, as it will after their removal.

**Test.** `last_active_stores_of_two_zones_certify_a_member_whose_start_then_needs_one_of_them`. The wait between two drains has none.
`member_starts_while_a_zone_and_a_drained_store_are_down` is expected to fail.
