# `recover --restored` lost a write without a gap

## Found

By a model's independent test of the operator's tools. The stores were restored from the same copies a second time, and the members from
copies after the first recovery. No gap was printed, and a feed passed the lost write.

## Cause

The gap was inferred from the number of recoveries in each epoch, and both sides had one. Nothing recorded that a rollback had happened.
For the same reason, a recovery without a surviving member forgot the gaps of earlier recoveries of the placement service.

## Fix

Every store has a file `losses`. Before any store rolls back, all of them record that a gap over every key is due. The rebuild turns
that into a gap, and the stores record the gaps before the new members start. So an interrupted run, a repetition without
`--restored` and a later loss of all members each end with the gap. If there has been a recovery, no store has the file and no member
of that generation survives, the new gap covers every key from timestamp 0.

## Rejected by reasoning

- Passing the option `--restored` to the rebuild: it fails if an interrupted run is repeated as `--placement`.
- A gap over every key in each later recovery without a survivor: every consumer would rescan everything after a mere interruption.

## Cost

Two or three more synced writes on each store in a recovery. A run that is interrupted late can leave two gaps to accept.

## Tests

`recorded_loss_becomes_a_gap_below_the_retained_history_and_outlasts_all_members`; `restored_reports_no_gap.py` and
`restored_after_region_changes.py` in `tests/processes/operations`.
