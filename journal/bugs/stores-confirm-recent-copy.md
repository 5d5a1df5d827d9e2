# The answers of all stores confirmed an old disk

**Found by** a model's independent test of [that rule](store-restart-without-placement-majority.md), of which it was a regression.

**Symptom.** A and its leader B acknowledge a write and crash, and later so do the members that logged A's position. A starts from a copy,
on the answers of B and C. It overwrites the entry with C.

**Cause.** The rule assumed that the receiver of an acknowledgement remembers its stamp. A leader logs it only with its next batch, up to
a second later.

**Fix.** A store whose stamp of the starting one comes only from its log does not count for that rule.

Having the region's stores sync each other's stamps before each reply was the other option. It was not built, since it adds a sync and a
message for each of them to every write with a voter down.

**Cost.** Two neighbors that restart together wait for a placement majority, as in 26897c9.

**A second case.** A leader sends its append before its own sync, so it could reply and crash before any store had seen its last position.
If the placement majority then failed too, the stores confirmed a copy that lacked that write. The leader now sends its position to the region's
stores together with the members, and also waits for one of them. That store needs no sync, by the rule above. It costs one small message each way
for each of those stores, in parallel with the members' round trip. In the first version it waited behind appends on a saturated link, which
failed `leader_that_commits_late_stays_if_the_other_voters_are_no_majority`. After 100 ms the members now relay it too.

**Tests.** `store_that_has_restarted_since_the_write_does_not_stand_in_for_the_members` and
`stores_do_not_confirm_a_copy_whose_last_write_none_of_them_has_seen`. The second now waits for the acknowledgement, and failed so without the fix.
