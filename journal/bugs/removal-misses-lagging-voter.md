# A removal gave up one of two copies

The project had recorded the case, and a model's independent test of the operator's tools turned it into a loss. Store C was cut off,
and A and B acknowledged a write. A died and was replaced with `--replaces`. When B then lost its disk, A's intact disk was refused.

## Cause

`node remove`, `--replaces`, the automatic retirement and `ok-to-stop` had three rules, and a drain had none. Each rule trusted the absence of a
complaint. But nobody reports the lagging voter of a region without a leader, and a store's own lag comes from a sample of its replicas.

## Fix

One rule, in `scheduler/majority.rs`. A resolved timestamp T proves that a replica holds every commit up to T. The placement leader takes T when the
request begins, and asks the store's neighbors for an *audit*. For each copyset, that gives the replica count, the lowest resolved timestamp, and the newest
round that each other voter has acknowledged. Both remaining voters need every replica that the directory lists, and both timestamps at T or later.

No evidence covers what a running store acknowledges afterwards. So `--replaces` at another address now keeps the old store, as `node remove`
does, until Raft has moved each replica, and such a store may restart until then. Only a store that has been silent for 2.5 s is given up at once,
and T is taken after that silence.

| Option | Result |
| --- | --- |
| Refuse at any lag above 2 s, as the retirement did | Not chosen. It misses faults younger than a report, and replicas outside the sample. A region that `recover` had refused also blocked every neighbor for ever, which a rule per copyset does not |
| Audit continuously | Not built. It would visit idle replicas all the time |
| Compare key coverage instead of counts | Not built. The directory has no such sum, and two stores rarely agree during moves. With counts, a split in the few milliseconds around an audit can hide a missing replica, so the leaders' reports of lagging voters still count too |

A drain was safe by itself, since each move commits on two of the new voters. It follows the rule so that all four ways to give up a store behave alike.

## Cost

A drain, a removal or a replacement begins at least 0.2 s later, and a drain no longer begins while another store of its regions is down. An audit visits
every replica of a store, twice a second during a long wait.

## Tests

`failed_leader_is_not_given_up_while_*` in the simulator, `replaced_store_can_restart_until_no_region_names_it`, and the process test
`operations/removal_misses_lagging_voter`. The original script kept the partition to its end, so that no majority could answer its last read. The
process test ends the partition if the old store has restarted, and also requires that no replacement happened during it.

The target of a joint move has no audit of its own, which a later review took for a gap. It needs none: a joint region confirms no
timestamp, so the audit of its old voters fails until the exit, and from then on the target is audited as a voter.
`stop_is_refused_during_a_joint_move_whose_target_reaches_only_the_leader` passes without a change.
