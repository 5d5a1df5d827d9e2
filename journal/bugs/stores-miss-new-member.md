# Stores never learned of the only placement member in their reach

**Found by** the simulator's seed 4005451. **Fixed.**

**How it showed.** A member was replaced while the stores were cut from all three. They reached its successor, but had no timestamps until the repair.

**Cause.** A store asked only the nodes that it knew for the topology.

**Fix.** A new member's witness reports to every store. If the sender is still unknown 250 ms later, the store asks it for the topology, on the
connection that it has opened. A member without a leader refuses, and a node of another generation is not asked.

**Option.** A member could send its topology to every silent store. With 1,000 stores and a zone down, that is a list of 1,000 nodes to each of 333.

**Tests.** `stores_find_a_new_member_that_is_the_only_one_in_their_reach` and the process test `stores_reach_only_new_member`. Both fail without the fix.
