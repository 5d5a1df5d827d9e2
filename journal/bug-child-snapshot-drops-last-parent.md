# A snapshot displaced the last copy of a region

## Found

By the model that fixed `torpor recover`, which looked for other places that delete a last replica. A store misses a split. The child
then moves one voter, and the parent's two other stores are lost. The store returns, and the recovery refuses the parent.

## Cause

The child needs the returning store for its majority. Its snapshot found the range held by the outdated parent, which was dropped
because two other voters hold everything. Those were the lost ones.

## Fix

An outdated holder is dropped only while a store of another of its replicas answers. The cost is that the child waits for one of
those stores, or for the recovery. Test: `snapshot_of_the_child_does_not_displace_the_last_copy_of_the_parent`.

## Open

In the mirror case, the parent has moved and the child is lost. The parent's snapshot shrinks the replica, and the child's keys, for
which this store never had a replica, are deleted. The plan then refuses the child.
`snapshot_of_the_parent_does_not_release_the_last_copy_of_the_child` expects that failure. Two fixes were designed and not built:

- Refusing that snapshot while no old peer answers blocks a healthy parent for good if both were replaced.
- Keeping the keys needs a replica without a region ID, which no checkpoint, report or election allows.
