# Replicas diverged silently after an old disk had served

**Found by** a model's independent test of the operator's tools.

**Symptom.** A serves from an old disk with C, while B holds the writes that A forgot. When B returns, A is replaced automatically.
B and C then serve different values, and `status` is `healthy`.

**Cause.** Raft never compares committed entries, and nothing distinguished an old disk that had served from one that had not.

**Fix.** Witnesses remember the lineage of each serving incarnation: where its log says that its last 16 predecessors ended. A lineage
that does not cover a stamp proves that an old disk has served. B gets that proof from A, or from a member if A is gone, and stops for
good. So does A. Neither is replaced automatically, and both tell every member, so that `status` shows `diverged` even without a
placement leader. `recover --restored` never takes their replicas for equal to another.

The first version logged a neighbor's stamps once a second, so a B that crashed had committed entries without the stamps that prove
their loss. Each log batch now ends with the changed stamps.

A check in each replica was the first idea, since it would stop only the affected regions. Log positions cannot decide it. In the usual
case the new leader is ahead and sends a snapshot, which says nothing of earlier terms. And A has forgotten its votes, so both histories
can have different entries with one index and term.

**Cost.** The whole node stops, even if the forgotten records held no write. B at first [got the proof late](diverged-store-serves-nothing.md).
A batch grows by about 5 bytes for each peer that
has synced since the last. The lineages raise the data directory's format to 3.

**Tests.** `divergence.rs` of `torpor-witness`, and the process test `diverged_store_stops`, which also follows the runbook.
