# One cut link stopped the changes of a store's regions

Found by a model from reading, and reproduced in the simulator. A store that is cut only from the placement leader gets its
timestamps through another member, and keeps its leaderships. The scheduler counted it as down and sent it no command, so none of
those regions split, merged, moved or was repaired.

If another member hears the store, the command now goes through the region's other voters, in the message that already relays
answers. It keeps its deadline. Such a store still receives no replica, and cannot answer an audit, so a removal that needs it waits.

Test: `split_completes_although_the_placement_leader_is_cut_from_the_leader_of_the_region`.
