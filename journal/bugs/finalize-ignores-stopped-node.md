# `upgrade finalize` began although a node had just stopped

**Found by** a model's independent test of the operator's tools, in 3 of 3 runs.

**Symptom.** An operator stops a store to roll it back, and `upgrade finalize` runs a second later. The finalization begins, so the store never serves with release 0.3.0.

**Cause.** A node counts as up for 2.5 s after its last report, also if that report says that it is stopping.

**Fix.** The finalization needs a report from every node that has arrived since the request's timestamp, and refuses a node that is stopping. Until then it gives `unavailable`,
which the command retries.

**Cost.** The command takes up to a second longer. A node that stops after that report is not noticed, as before.

**Test.** `finalization_begins_only_once_every_node_has_reported_since_its_request`.
