# A running Rust client kept the prefixes of its old certificate

**Found by.** A model's independent test of the clients.

**How it showed.** After a renewal with another prefix, writes to that prefix still gave `permission_denied`.

**Cause.** A node authorizes a request by the certificate of its connection, which lasted until that certificate expired.

**Fix.** After a reload that changes the prefixes or feeds, each link dials a new connection. The old one serves until then, and completes its calls.
A plain renewal dials nothing.

**Test.** `running_client_takes_the_prefixes_of_a_renewed_certificate`.
