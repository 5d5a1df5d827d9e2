# `node list` showed a stopping node as up

**Found by** the model that taught `ok-to-stop` about [stopping members](stop-check-counts-stopping-member.md), by reading.

**Symptom.** After SIGTERM, `status` showed a node as `stopping`, and `node list` as `up`.

**Cause.** The list had no report for a member, and ignored that health of a store.

**Fix.** It takes the same report as `status`. The JSON line has a new field `stopping`, since programs compare `state` with its three values.

**Test.** `stopping_member_does_not_count_toward_the_majority_until_it_has_restarted`.
