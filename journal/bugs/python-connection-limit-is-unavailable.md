# A new Python client reported a connection limit as `unavailable`

**Found by.** A model's independent test of the clients.

**How it showed.** With every endpoint at its connection limit, a client without `cluster_id` raised `UnavailableError`, and one with it `OverloadedError`.

**Cause.** The discovery of the cluster gave every failure the same class.

**Fix.** If every probe fails and one was refused as overloaded, that is the error, as in the Rust client. It is still retried.

**Test.** `test_new_client_retries_and_reports_a_connection_limit`.
