# A dropped request waited for 5 s

**Found by** a model's independent test of the core, and by the simulator (seed 2012434 at 26897c9, and probably 640988 at f2be05f).

**How it showed.** The first reads at a restarted store took 5 s. In the simulator, two coordinators' lock requests reached a store and were
never handled, so a write failed after the last repair.

**Cause.** A node dropped a peer's request silently in two cases: while it was starting, and while its witness had not verified the
sender's new incarnation. A client that cannot connect to a starting store has another store forward its request. By the time of its ping,
125 ms later, the store served and answered it, so the router kept waiting until its loss timeout.

The store's own waits, for a leader and for a read index, were suspected first. Each ends after 1 s.

**Fix.** No call is dropped silently: both cases answer `Unavailable`. The simulator's node had always answered while it was starting,
which is why it never showed the first case. A shorter loss timeout was rejected, since a request can legally wait seconds for a key.

**Cost.** One small reply for each such request. The script's slowest read fell from 5 s to 0.5 s.

**Tests.** `starting_store_refuses_a_forwarded_request`, `request_of_an_unverified_store_is_refused_and_sent_again` (on the simulator's node), and
`tests/processes/core/read_at_restarted_store_waits_5s.py`.
