# A stalled move counted as advancing, and a canceled one went on

**Found by** a model's review of [stalled moves](stalled-moves-block-repairs.md).

**How it showed.** A move that received nothing never timed out while its target received other regions, and `move --timeout` kept waiting. And the
learner of a canceled move pulled the whole region, held its range meanwhile, and was removed only after its creation.

**Cause.** A store reported one count of chunks for all regions. A source served any pull, whether the receiver was still a member or not.

**Fix.** A learner's pull sends an ordinary region report every 2 s, if it has imported a chunk or waits for its turn. A move that is over 6 s old needs
such a report to count as advancing. An earlier guess was that this needs a new encoding, but the offer's descriptor is a valid report. For a
target of release 0.3.0 the count alone still decides. A source that has applied the offered state, and no longer lists the receiver, refuses its pull.

**Tests.** `move_without_a_broken_link_times_out_while_its_target_receives_other_regions`, `long_transfer_has_no_blocker`,
`learner_reports_its_pull_only_while_that_advances` and `learner_of_a_canceled_move_stops_its_pull`.
