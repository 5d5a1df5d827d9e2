# One cut link stopped the changes of a store's regions

Found by a model from reading, and reproduced in the simulator. A store that is cut only from the placement leader gets its
timestamps through another member, and keeps its leaderships. The scheduler counted it as down and sent it no command, so none of
those regions split, merged, moved or was repaired.

The first fix sent the command, with its deadline, through the region's other voters. Such a store still received no replica, and could not
answer an audit. So [the followers now relay](audits-not-relayed.md) everything.

Test: `split_completes_although_the_placement_leader_is_cut_from_the_leader_of_the_region`.
