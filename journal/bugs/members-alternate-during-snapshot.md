# Two members deposed each other while the third pulled a snapshot

**Found by** seed 44 of the placement service's random faults, after other changes had shifted it.

**Symptom.** No timestamp for over 5 s after every fault had ended. Two members won in turn, each with the vote of a third that was far behind.

**Cause.** A member with a longer log admits only a certified winner, and ends the term after 1 s. Outside a replacement only an entry of the term
was certified. That needed the third member, whose snapshot took longer and started again in each term.

**Fix.** A member that receives a snapshot from a leader without a commit of its term has its vote certified, as behind a closed gate.

**Test.** That seed, in `timestamps_and_decisions_are_consistent_under_random_faults`.
