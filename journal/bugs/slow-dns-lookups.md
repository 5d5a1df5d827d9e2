# Slow name lookups kept the cluster down

**Found by** a model's independent test of the environment, which restated public bug reports of other databases.

**Symptom.** With lookups of 250 ms, no store committed 40 to 60 s after a 10 s network fault had ended.

**Cause.** Every dial ran `getaddrinfo` on a pool of four threads with an unbounded queue. Each link dials four times a second, and
an abandoned dial's lookup still ran. Once the queue was longer than the handshake's 2 s, every dial timed out, and the new dials kept
it that long. The same pool writes the topology file.

**Fix.** `torpor-tls/src/resolver.rs` serves every dial of nodes and clients. A name has at most one lookup in progress, on its own
thread, so one slow name delays no other. Its result outlives the dial that started it. A dial waits 50 ms for a fresh result, and
then uses the previous addresses, as it does after a failed lookup. The handshake refuses another node at an old address.

An asynchronous resolver library was not tried: it would bypass `nsswitch.conf`, and so change which names resolve.

**Cost.** While lookups take over 50 ms, the first dial after an address change goes to the old address.

**Tests.** The unit tests in `resolver.rs`, and `tests/processes/environment/slow_dns_lookups.py`.
