# A repeated `merge` removed another boundary

A model's independent test of the operator's tools found it. A second `merge q` removed a second boundary, and a second `move --from` was refused. An operator whose reply was lost could not repeat either.

Each run derived the boundary from the key's present region. The directory now records the range that the first request for a key named, and a
repetition removes only boundaries inside that range. `move --from` accepts a region that is already on the target.

| Option | Why not |
| --- | --- |
| Remove only a boundary at exactly the key | It needs no state, but `merge` accepts any key of the region |
| Remember it in the leader's memory | A failover is the usual reason for a lost reply |
| Forget the record at the next split | A merged region that is too large splits at once, and the repetition would then remove its outer boundary |

To merge further, an operator names another key. The last 1,024 records are kept, and they are part of placement format 4.
Tests: `repeated_merge_removes_no_other_boundary_after_a_restart_or_a_split` and `move_to_an_unreachable_store_always_has_a_blocker`.
