# `split` was refused while two stores of its region reached no member

**Found by** a model's independent test of the operator's tools.

**Symptom.** Only one store of a region reaches the placement members. The region serves, but `split` said that it has no majority.

**Cause.** A store sends its reports only to the members, so the service takes the other two for down, and ordered no change of a region without a live majority.

**Fix.** For a split it also trusts a running store whose list of silent neighbors omits another store of the region. That evidence is too weak for moves and removals, but a split changes no
voter, and the region's own log commits it.

**Cost.** A split that cannot commit may wait for its timeout instead of being refused, if the list is outdated or the running store does not lead.

**Test.** `region_splits_while_only_its_leader_reaches_the_members`.

## Open

A move, a merge and a transfer of the leadership are still refused. Commands are not relayed through stores either, so a split needs a leader that reaches a member.

A fix must relay reports and commands through neighbors, and keep a third state beside up and down: a store that is up also counts as a witness and as the target of moves, and one without a link to a
member can be neither. It was not built. Applying the split's rule to a transfer was rejected too: the new leader would get no command, so no later command could move its leadership
back, or split its region. The expected failure is `leadership_moves_to_a_store_that_reaches_no_member`.
