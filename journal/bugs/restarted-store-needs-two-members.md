# A restarted node waited for witnesses that were two hops away

**Found by** a model's independent test of the fixes for old disks. 26897c9 behaves the same.

**Symptom.** Zone c is down, and the links are a1-b1, b1-pb and pb-pa. The cluster commits until a1 or pa restarts with its current disk.
That node then stays unready.

**Cause.** A start's requests were relayed over one hop. Reports had a second mechanism, in which a member told the others, and which
confirmed nothing. So a store also kept a relay that reached only an isolated member, and its old disk could serve.

**Fix.** A message carries its whole route, and the answer takes the reverse. Each node that has answered extends its own route to
those that have not, so the search covers any number of hops. Reports use the same routes. Until two members confirm, a store tries three
further peers in each probe, and the members that have confirmed. The first version ended there, and found no member behind two stores,
although such a follower commits. The last relay now adds its own route.

| Option | Result |
| --- | --- |
| Flood the request | Not built. Each of 300 neighbors would send it to 300 others, 20 times a second |
| Forget a report's route when a probe expires | Dropped by reading. A probe lasts 100 ms, and a round trip between zones up to 200 ms |

**Cost.** Relays begin after 250 ms instead of 50 ms, so that a start with working links uses none. A silent witness delays the start by
750 ms anyway. Without a placement majority, an idle store sends up to about 50 reports a second.

**Tests.** `report_crosses_several_stores_that_reach_no_member`,
`requests_and_reports_cross_any_number_of_relays`, `store_searches_on_while_its_relay_reaches_only_an_isolated_member`, and
the process tests `restarted_store_needs_two_members` and `restarted_member_needs_two_zones`.
