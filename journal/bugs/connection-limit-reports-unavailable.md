# A full node was reported as unavailable

**Found by** a model's independent test, as a lead.

**Cause.** A node at its connection limit answers `overloaded`. The client's discovery kept that text, but classed every failure other than TLS as `unavailable`.

**Fix.** If no endpoint accepts the connection and one of them named its limit, the error is `overloaded`. The client still tries until its timeout. A node that has
no descriptor left even for the refusal closes the socket, which cannot be told from a failure.

**Test.** `idle_connections_are_refused_before_the_store_lacks_descriptors` now checks the code.
