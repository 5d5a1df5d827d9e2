# The successor of a member vouched for an old disk

**Found by** a model's independent test of the operator's tools.

**Symptom.** Zones a and b acknowledge writes while zone c is down, and their stores stop. Member a is replaced. With zone b down, store a
starts on an earlier copy, and serves the old value with store c.

**Cause.** A store starts on the answers of any two members, which is safe only if two know its position. A successor knew nothing.

**Fix.** A member's answer to another carries all the stamps that it remembers. A successor needs two such answers before it serves or
vouches for a store, and any two of the three earlier members include one that knew. Members also exchange the stamps of silent stores
once a second, for a store that fails during the replacement. A member adopts no stamp that contradicts its own, or a misled one could
erase the proof against an old disk.

Keeping the stamps in the replicated state was considered. A starting store would then need a placement leader, and a starting member
needs the stores' answers.

**Cost.** A successor waits for two members, where one store was enough. It also inherits removed nodes, and waits 750 ms for them at a
restart, as the founders do.

**Tests.** `successor_of_a_member_vouches_for_a_store_only_with_the_stamps_of_two_members`, and the process test
`replaced_member_forgets_old_disk`.
