# The Python client tried each hung endpoint in turn

**Found by** a model's review of the clients.

**Symptom.** With four hung endpoints in a row, as when a list is sorted by zone, a request used up its 10 s beside healthy stores.

**Cause.** After a failure the client took the next endpoint, and each hung one cost 3 s.

**Fix.** After an attempt without an answer, the client sends the next endpoint a health check. If that is silent for 250 ms, it probes all others at once, and takes the first in
the list's order that answers. If none answers within 1 s, it takes the next one as before.

**Options that lost.** The fastest answer could lead back and forth between two stores that answer only health checks. Probing all endpoints at once
would make every client of a failed store dial every store.

**Cost.** Up to 1.25 s for each attempt while no endpoint answers.

**Test.** `test_consecutive_hung_endpoints_cost_one_attempt`.
