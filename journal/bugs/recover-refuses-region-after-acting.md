# `recover --lost` made a region unrecoverable

## Found

By a model's independent test of the operator's tools. A merge began as two stores hung. The plan accepted the region, the run removed the
stores and failed, and each repetition refused it. Reading the code also suggested that an uncommitted split could delete the right half.

## Cause

The plan read the survivor's applied state, and the run applied its whole log first. That could prepare a merge, or apply a split that
never committed, whose child the newer directory then proved removed. Separately, a survivor that was in a merge or had missed a
change was refused although it had its data.

## Fix

A recovery applies no change of the region. The directory gives the ranges, and the most recent replica that has a range's keys gives the data.

| The survivor | The recovery |
| --- | --- |
| Has an unapplied change in its log | Drops it. No write follows such an entry |
| Is in a merge that the directory does not show | Abandons the merge on both sides |
| Has missed a merge | Extends the target. The commit needed this store's report that it has the source's data |
| Has missed splits | Creates each child that has no majority, and shrinks the parent when they are durable. A child that never reported gets a new ID |
| Has been moved away, and all three voters are lost | Continues from it. The directory now withholds a removal while those keys have no live majority |

Found on the way: the survivor reported its new descriptor before its sync. After a power loss the directory showed a recovered
region that no store had, and no repetition listed it. Reports and offers now wait for the sync.

## Rejected by reasoning

- Planning on the state after the whole log: the plan would be true, but would refuse more, and apply splits that never committed.
- One command that creates all children and shrinks the parent: they are on different workers, so a crash could release a child's keys first.
- A new region ID in each repeated order: two orders would create two regions with the same keys.

## Cost

A removed replica keeps its disk space while a region of its keys has no majority. A plan with a refused region asks every running store for it.

## Tests

`crates/torpor-sim/tests/hazards/disasters.rs` loses two stores at 32 moments each of a split, a merge and a move, and has a script for
each row above.
