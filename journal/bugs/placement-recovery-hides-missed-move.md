# A placement recovery hid the loss of a region whose last copy had missed a move

## Found

By a model's independent test of disaster recovery. Zone c is down while a replica moves from a1 to a2. Then a2, b1 and two placement
members are lost, and zone c returns. `recover --placement` and `recover --lost` both reported no loss. An acknowledged write was gone
without a gap, and the region never had a leader again. The released binary does the same.

## Cause

The rebuilt directory takes the newest surviving descriptor, which named a1, b1 and c1. Both commands counted a1 as a voter because
its store ran, although it had only a tombstone.

## Fix

The plan of `recover --lost` asks the peers. One does not count if its store has released the keys: it has the tombstone of that
replica, or has applied a split and holds no replica of the other half. The order passes those peers to the placement service.
The report of `recover --placement` lists every key with fewer than two replicas.

Two options were rejected by argument. A corrected voter in the rebuilt directory would be overwritten by the stale copy's next epoch.
Discounting every voter without data would record a gap for a region that only waits for a snapshot, as after each recovery.

The plan now inspects each region with a lost peer, and after a placement recovery every region, with one request for each peer.
That cost was not measured. A region with a nominal majority is inspected only while its other stores are up.

## Tests

`placement_recovery_hides_missed_move.py`, `placement_recovery_hides_two_moves.py` and `placement_recovery_hides_moved_child.py`.
In the last, the copy has also missed a split. The loss is now reported, but the right half is refused, because
[the left half's snapshot releases its last copy](child-snapshot-drops-last-parent.md).
