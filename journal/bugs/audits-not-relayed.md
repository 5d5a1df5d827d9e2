# One cut link stopped a removal or a recovery

**Found by** a model from reading, and reproduced in the simulator. With the placement leader cut from one store, `node remove` of its
neighbor was refused as `not available`, and `recover` ended with `2 regions have not recovered`.

**Cause.** Such a store gets its timestamps through a follower, but its reports ended there. So the leader counted it as down, and sent
audit requests and recovery orders only on the cut link. [An earlier fix](commands-not-relayed.md) had relayed ordinary commands alone.

**Fix.** One path for all of them, the same as that of timestamps: through one follower, or both (`member/relays.rs`).

- Followers add reports, lists of lagging stores and audits to their next message toward the leader. It then counts the store as up.
- The leader sends audit requests, recovery orders and every repeated command through both followers too. This needs no knowledge of
  which link is cut, so it covers one that has just broken, or only in one direction. It replaces the relay through other stores.

Relaying the two messages alone would not have sufficed: the rule for removals, and every move, also needs the store's health.

A forwarded report must not revive a dead store. So the leader drops one that took over 0.75 s, a follower forwards nothing for that long
after a pause, and a copy of a report that has already arrived is ignored. The proof that a store is *silent* does not use this path.

**Cost.** Each report reaches the leader three times, in messages that are sent anyway. A command for a store behind a cut link takes 0.5 s longer.

**Tests.** `removal_completes_although_*` and `regions_are_recovered_although_the_placement_leader_is_cut_from_the_survivor`.
