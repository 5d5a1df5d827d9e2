# An abandoned new member blocked the finalization

## Found

By a model's independent test of the operator's tools. A new placement member joined, could not reach the others, and was deleted. It stayed
listed, `status` stayed `degraded`, and `upgrade finalize` asked to start or remove it. `node remove` refused every member.

## Cause

Only the join of a further member canceled a replacement, so the operator had to replace a healthy member.

## Fix

`node remove` cancels a replacement whose new member is still a learner. It proposes the `SetMembership` entry with which a join cancels one, so
it needs no new encoding, and works before the finalization once the leader runs this release. A learner is part of no majority, so it may be
running. A repeated request succeeds. In later phases the replacement needs no new member to complete, and a lost one is then replaced like any voter.

A cancellation after the store down timeout was rejected without a trial. If the old member is lost, it would refuse a new member that returns
late, and leave two voters. If the old member runs, it would undo an operator's request without telling anyone.

## Test

`removal_of_an_abandoned_new_member_permits_the_finalization` in `crates/torpor-placement/tests/service/upgrades.rs`.
