# `ok-to-stop` counted a member that was stopping

**Found by** a model's independent test of the operator's tools.

**Symptom.** Behind a load balancer, a member serves for 8 to 95 s after SIGTERM. In that time `ok-to-stop` approved a second member, and `status`
was `healthy`. Both exited, and writes failed.

**Cause.** Only a store reported that it was stopping. A stopping member still synced and answered, which is all the evidence that the check asked for.
Reading showed the same mistake for stores: a stopping one counted as a witness, and as a region's link to the members.

**Fix.** A stopping member lists its own ID in `heard_stores` of each message. The check adds every stopping node to those that it was asked about. It
already needs a round trip after the request, so it cannot miss an earlier signal. The status gives such a member a report with only the health
`Stopping`, which 0.3.0 clients also show.

| Option | Result |
| --- | --- |
| A new field or message in version 6 | No protection before finalization, and a rolling upgrade is when members are restarted in turn |
| A forwarded store report under the member's ID | A 0.3.0 leader would keep it, and take the member for down after its restart |
| A false sync latency | It changes elections, and the status would say `disk_stalled` |
| Its own ID among the heard stores | Chosen. 0.3.0 only records that the node was heard, which is true |

**Limit.** The stopping member and the leader must both run this release.

**Tests.** `stopping_member_does_not_count_toward_the_majority_until_it_has_restarted`, `stopping_stores_are_no_witnesses_for_two_members`.
