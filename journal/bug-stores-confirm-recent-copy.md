# The answers of all stores confirmed an old disk

**Found by** a model's independent test of [that rule](bug-store-restart-without-placement-majority.md), of which it was a regression.

**Symptom.** A and its leader B acknowledge a write and crash, and later so do the members that logged A's position. A starts from a copy,
on the answers of B and C. It overwrites the entry with C.

**Cause.** The rule assumed that the receiver of an acknowledgement remembers its stamp. A leader logs it only with its next batch, up to
a second later.

**Fix.** A store whose stamp of the starting one comes only from its log does not count for that rule.

Having the region's stores sync each other's stamps before each reply was the other option. It was not built, since it adds a sync and a
message for each of them to every write with a voter down.

**Cost.** Two neighbors that restart together wait for a placement majority, as in 26897c9.

**What remains.** A leader can reply and crash before any frame with its last position reaches the follower. If the placement
majority then fails too, the stores confirm a copy that lacks that write.

**Test.** `store_that_has_restarted_since_the_write_does_not_stand_in_for_the_members`.
`stores_do_not_confirm_a_copy_whose_last_write_none_of_them_has_seen` expects its failure.
