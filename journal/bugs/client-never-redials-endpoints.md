# A running Rust client never dialed its endpoints again

**Found by** a model's independent test of the operator's tools.

**Symptom.** After `recover --placement`, with the stores at new addresses, `torpor feed` printed nothing and never ended.

**Cause.** Each link expects one node ID at one address, and the endpoints were used only at the start. No known pair was left.

**Fix.** After 2 s of failed requests for the topology, the client asks its endpoints again, with its cluster's ID. It takes the answer
only from a node that is newer than all that it knows: during an outage of the placement service, a stale member would otherwise bring old addresses back.

**Test.** `tests/processes/operations/client_redials_endpoints.py`.
