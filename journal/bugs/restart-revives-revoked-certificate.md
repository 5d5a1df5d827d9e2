# A restart revived a revoked certificate

**Found by** a model's review of the [fix for a `ca.crl` without a list](revocation-list-without-issuer.md).

**How it showed.** A store got an older `ca.crl`, or lost the file, and kept refusing a revoked certificate. After its next restart, that certificate wrote again.

**Was it a bug?** The manual said "until it restarts", so no stated promise was broken. But its own renewal copies a whole directory, and one that was issued before a
revocation has the older list. The rights then returned at some later crash, with no warning at that time.

**Cause.** Only the running process remembered the lists.

**Fix.** A node saves the lists in effect, and the authorities that it trusts, in `revocations` in its data directory. At its start it applies them before it accepts a
connection, by the same rule as a reload: a newer list of an issuer replaces an older one, and the list of an authority that has left `ca.crt` ends. A damaged
file refuses the start. Release 0.3.0 ignores the file.

**Rejected.** Writing to the TLS directory, which can be read-only. Saving before a list applies, since a full or hung disk would then delay a revocation.

**Cost.** Deleting `ca.crl` and restarting no longer withdraws a revocation. A list is saved up to 250 ms after it applies, so a crash within that time, together with an
older file, still loses it. A node with an empty directory, and a client, know only their files.

**Test.** `tests/processes/limits/revocation_outlasts_restart.py`.
