# A member that was cut from its leader served only timestamps

**Found by** a model's independent test of the core, whose audit met it under random cuts.

**How it showed.** Two stores used a member that was cut from the placement leader. They committed a split, the directory never learned of
it, the feed stalled and writes to the right half failed.

**Cause.** The member relayed timestamps and decisions through the third member, and nothing else. Since it served timestamps, the stores
kept it. The same mistake had four more forms: the member's routes stayed stale, history checks and operator requests failed at it, the leader
did not learn which stores it heard, and a store that reached the service only through a neighbor could not report.

**Fix.** Whatever path serves timestamps serves the rest.

- Every batch is relayed through the third member.
- A member whose state is over 750 ms old has a peer answer its reads of routes and of the topology. The age is measured from the member's own
  probe that the leader's heartbeat echoes, so delayed heartbeats do not look fresh.
- The list of heard stores travels toward the leader. `recover --lost` relies on it: before, it accepted a store that still had timestamps.
- A descriptor report's retry also goes through the store's relays.

Rotating the reporter's retries over the members would have passed the script, but not where the stores reach only the cut member, and it
would triple the leader's work under a backlog of reports. It was not built.

**Not relayed:** the scheduler's commands, which go from the placement leader to a region's leader. Splits and moves there wait for the link.

**Cost.** While a member has no answering leader, it sends each batch to both peers. Its reads take one more round trip.

**Tests.** `split_is_reported_and_routed_through_a_member_that_is_cut_from_its_leader` (over 6 s of lag before),
`store_that_reaches_only_a_member_cut_from_the_leader_is_not_declared_lost`, `unanswered_descriptor_report_also_goes_through_the_relays`,
and `tests/processes/core/split_not_reported.py` (0.4 s of lag).
