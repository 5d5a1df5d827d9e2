# Drained and stopped stores could stall the placement service

Fixed by [witness sets](../registration-and-witness-sets.md). This entry records the earlier attempts.

**Found by** a model's independent test of the fixes for old disks. It is a regression of 366dd9e.

**Symptom.** Two zones have six stores each, of which five are drained and stopped. `ok-to-stop` approves the stop of a member, and then nothing commits.

**Cause,** by reading. `set_zones` in `member_certification.rs` counts drained stores, so such a zone needs two running stores to certify. `ok-to-stop` now refuses such a stop.
A stopped, drained store also counts as silent at a member's start, and in a small zone prevents it while another zone is down.

**Tried, and undone.** ce2cc85 counted at most two drained stores in a zone's size, and began a drain only once the previous one was certified. A model's
independent review found that this can lose a placement write. An entry is certified once a majority has it, so the third member's disk can lack any number of
drains. In zones of eight with five drained, one store of each of two zones certified that member, while its snapshot tolerated one silent store in each. A witness
scenario confirmed it: the member served although both certifying stores were down. The stall loses nothing and ends when the drained stores are started, so it is the lesser bug.

**Rejected, by argument.**

- Beginning a drain only once every member has the previous one: a snapshot from before the drains is still undetected if no store has logged a later position.
- Counting no drained store: a zone of eight with one drained and stopped would no longer confirm a start.
- Ignoring drained stores like removed ones: a drain can be undone. The store then certifies entries, and a copy from before the undo would not wait for it.
  A removal is safe, because a removed store never answers, so an old disk counts it as silent.

**Tests.** The witness sets replaced the two expected failures, `last_active_stores_of_each_zone_certify_a_member` and `member_starts_while_a_zone_and_a_drained_store_are_down`.
