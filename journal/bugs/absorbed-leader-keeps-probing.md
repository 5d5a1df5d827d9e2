# The returning leader of an absorbed region sent appends for 3 s

**Found by** the simulator's seed 172.

**How it showed.** A leader was paused during a move. The others finished the move and merged the region away. On its return it probed them until it asked the directory.

**Cause.** A removed leader learns of that from the rejection of its claim, but no replica was left to reject it.

**Fix.** On a store that has just returned, a leader that retransmits while no follower accepts its claim asks the directory within 200 ms.

**Option.** A tombstone could answer the append. It would also answer delayed ones, which [breaks silence](answers-to-delayed-messages.md).

**Test.** `leader_whose_region_was_absorbed_during_its_pause_becomes_silent`. Two earlier versions passed without the fix, because a leader without a move hibernates.
