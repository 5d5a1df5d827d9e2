# A recovered cluster stayed `degraded`

A model's test saw once that the health was not `healthy` 25 s after `recover --placement`. The feed `placement-recovery` is
acknowledged at the oldest retained history, so it counted as a late consumer until it was dropped, and hid a feed that was really late.

It now counts as a hold, like those of backups. Tests: `hold_is_neither_a_late_nor_a_failed_feed`, and
`operations/abandoned_position_after_loss_of_members`, which waits for `healthy` after a recovery.
