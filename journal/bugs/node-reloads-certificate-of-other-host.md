# A node reloaded another host's certificate

**Found by** a model's independent test of the clients.

**Symptom.** Every new connection to the node failed, and its log had no warning.

**Cause.** Only the start checked the certificate against the advertised addresses.

**Fix.** The credentials remember those addresses, and a reload that fails one keeps the previous files and logs why.

**Tests.** `tests/processes/limits/node_reloads_certificate_of_other_host.py`.
