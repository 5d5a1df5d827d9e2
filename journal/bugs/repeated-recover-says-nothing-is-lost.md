# A repeated `recover --lost` said that nothing was lost

## Found

By a model's independent test of the operator's tools. The first run was interrupted after it had acted, and neither run printed the gap.

## Cause

A run printed only the gaps that it had recorded itself, and only after complete success. Runs also failed without an interruption,
since [applying a survivor's log](recover-refuses-region-after-acting.md) could end its epoch.

## Fix

A run removes the stores before it records a gap. So if a named store is removed, every run prints all recorded gaps: the plan, a
failed run, a repetition, and `Admin.RecoverRegions`.

## Rejected by reasoning

Recording the stores with each gap would omit unrelated gaps, but gaps of earlier versions lack them, and the members' format would change.

## Cost

A repetition also prints the gaps of unrelated, earlier recoveries.

## Tests

`tests/processes/operations/repeated_recover_says_nothing_is_lost.py`. Every script in `hazards/disasters.rs` repeats its recovery and
compares the reports.
