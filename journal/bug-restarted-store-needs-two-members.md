# A restarted store waits for two placement members (open)

**Found by** a model's independent test of the fixes for old disks. 26897c9 behaves the same.

**Symptom.** A store with its current disk stays unready while the placement service lacks a majority, which stops its regions' gets.
It also waits while the second member is two hops away.

**Cause.** A start needs the answers of two members, and its requests are relayed over one hop only.

**Fix.** None was tried. Untried: accept the answers of all neighbors instead, and let members forward the request.

**Tests.** `store_restart_without_placement_majority.py` and `restarted_store_needs_two_members.py` in `tests/processes/operations` are
expected to fail.

A member has the same limit of one hop toward the stores of two zones (`restarted_member_needs_two_zones.py`, also expected to fail).
