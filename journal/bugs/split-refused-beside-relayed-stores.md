# Open: `split` is refused while two stores of its region reach no member

**Found by** a model's independent test of the operator's tools.

**Symptom.** Only one store of a region reaches the placement members. The region serves, but `split` says that it has no majority.

**Cause.** A store sends its reports only to the members, so the service takes the other two for down, and orders no change of a region without a live majority.

**Options.** None was built.

| Option | Obstacle |
| --- | --- |
| Relay the reports through neighbors | A store that is up also counts as a witness and as the target of moves, and needs the commands relayed too |
| Trust the running store's list of silent neighbors | The service could order the split, but the same evidence decides about moves and removals, for which it is too weak |

**Test.** `region_splits_while_only_its_leader_reaches_the_members`, an expected failure.
