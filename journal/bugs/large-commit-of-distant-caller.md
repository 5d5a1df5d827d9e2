# A large commit failed for a gRPC caller with a round trip above 1 s

**Found by** a model's independent test of the clients. It was a regression of the [keep-alives](transaction-over-many-regions.md).

**How it showed.** A commit in 3,000 regions, from a Python client 1.3 s away, ended with `outcome_unknown` after 36 s.

**Cause.** Each keep-alive followed an answered HTTP/2 PING, so their interval was the caller's round trip. The coordinator gives up after 1 s.

**Fix.** A connection remembers how long its last PING took, up to 5 s. The keep-alives pause only while the current PING has taken 50 ms longer than that.
If the first answer takes about 2 s or more, one attempt is lost, and the next has the measurement.

**An option that lost.** Overlapping PINGs need no measurement, but `h2` allows one at a time.

**Cost.** The pause of a distant caller is noticed up to one of its round trips later.

**Test.** `tests/processes/clients/large_commit_of_distant_caller.py`.
