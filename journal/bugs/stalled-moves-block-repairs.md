# Stalled moves kept regions at two copies

**Found by** a model's independent test of the placement service. The last two rows were its leads from reading.

| Symptom | Cause |
| --- | --- |
| 19 of 20 regions had two copies 12 minutes after a store died, beside a working store | The repair took the emptiest store, which reached only the members, and took it again after each timeout |
| 10 of 20 replicas were not rebuilt | Their regions had balancing moves that transferred nothing, and a repair could not cancel those |
| `move --timeout 5s` never ended, nor did a split of that region | Any chunk that the target received counted as progress of every move to it |
| Seven stalled moves of 40 MB stopped other repairs | They counted toward `repair_limit` of every store of their regions |
| A store whose disk hung, or that reached only the members, was never rebuilt | It still reported, so it was up |

**Fix.** A move advances if its target receives chunks and has a link to the voter that should lead. After 10 s without that it is stalled.

- A stalled move limits only further moves to its target. It is canceled if a leaving voter has another target, or if a split or an operator waits.
- The leader remembers for 10 minutes on which links moves have stalled, since stores stop measuring a link once they share no region. A repair takes
  a store without such a record, or else the one with the oldest. So it tries all in turn, also if no report shows a cause.
- A repair cancels any other move of its region that is 10 s old. Progress does not matter here, because the count of chunks can mislead.
- The down timeout also runs for a store that hangs, or that reaches neither other voter of a region while those reach each other.

Each timeout doubles the region's next one, unless no voter reaches the target, so a link whose chunks take over 10 s still finishes.

**Options.** Canceling every stalled move after 10 s was rejected: `broken_link` would vanish from `status`, and the operator would see an empty store in
a healthy cluster. A record for each target, instead of each link, can alternate between two stores that are each cut from other voters. Progress for each
region needs a new report from learners, which would protect nothing before finalization.

**Wrong guess.** The first version still counted stalled moves for their target as a *source*, and its test left 13 regions unrepaired.

**What remained.** A move that stalls without a broken link [counted as advancing](stalled-move-counts-as-advancing.md), and balancing
[refilled a store that is cut off](balancing-refills-cut-off-store.md). Both are fixed.

**Cost.** A partition of one store, or a hung disk, that outlasts the down timeout now moves its data, as a crash does.

**Tests.** `tests/service/stalled_moves.rs` of the placement crate. On real processes, a store that was cut off lost its 20 replicas 6 s after the cut,
at a timeout of 5 s.
