# One uninformed store confirmed a member's old disk

**Found by** a model's independent test of the detection of old disks.

**Symptom.** Zone c is down while members a and b create a named feed. Both zones lose power. Member a starts from a snapshot together
with zone c, before any other store. It serves, and the feed is gone.

**Cause.** Without both other members, the answer of any one store was enough. That store can have been down with the third member.

**Fix.** The member needs stores of two zones, which include one of any two zones that ran during the write. After 750 ms it also asks
through relays, since a region must advance if only one of its replicas reaches the members.

**Cost.** With a member down, another does not start while only one zone has running stores. No region has a majority then.

**Tests.** `member_does_not_trust_the_store_of_a_zone_that_was_down` and `member_that_reaches_one_store_serves_through_it`.
