# A forked child lost its parent's cluster and certificate

**Found by.** A model's independent test of the clients.

**How it showed.** After an endpoint's address had passed to another cluster, that cluster acknowledged a child's write. During a
renewal of the TLS files, a child raised `ValueError` while its parent worked.

**Cause.** The child built its connection from the original arguments.

**Fix.** It starts from the parent's learned configuration: the cluster ID, every known node as a further endpoint, and the last valid
credentials if the files are invalid.

**Test.** `forked_client_changes_cluster.py` and `forked_client_drops_loaded_certificate.py` in `tests/processes/clients`.
