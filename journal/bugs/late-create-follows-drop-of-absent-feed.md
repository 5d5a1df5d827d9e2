# A late create followed the drop of an absent feed

**Found by** a model's independent test of the placement service.

**Symptom.** A `CreateFeed` that had timed out created its feed after a later `DropFeed`, and held all history.

**Cause.** The drop of an absent feed left no record.

**Fix.** From cluster version 6 on, that drop is a log entry, and the leader gives the error for an absent feed once it is applied. Members of two
releases would apply a concurrent create differently, so it cannot begin earlier.

**Test.** `create_does_not_follow_a_later_drop_of_the_absent_feed`.
