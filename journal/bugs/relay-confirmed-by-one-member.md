# A store kept a relay that added no witness

**Found by** a model's independent test of the fixes for old disks.

**Symptom.** In 7 of 8 runs, an old disk served an overwritten value. Its store and its relay had both reached only the same member.

**Cause.** Any relayed confirmation kept the relay, so the store tried no other neighbor.

**Fix.** A relay is kept only if it adds a member. Requiring two members in all was tried first. It gave up the only useful relay in
`store_without_members_reports_through_a_neighbor_that_reaches_one`.

A store still kept a relay that reached one isolated member. [Routes of any length](restarted-store-needs-two-members.md) have
replaced this rule, and require two confirmations.

**Test.** `tests/processes/operations/relay_confirmed_by_one_member.py`.
