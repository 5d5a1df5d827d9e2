# The audit log and revocation

## Problem

Denied calls, a backup, `delete --prefix` and `feed drop` left no log line. A leaked certificate stayed valid until its authority was replaced.

## The log

Every denial of a node is created by `Caller::deny_action`, which also logs it, so a new rule cannot forget the line. The
alternative was to log each `PermissionDenied` response. It misses the operations of a `Batch` stream, and resent writes, whose
denial becomes `outcome_unknown`.

The lines share standard error with the others. A file of their own would need rotation, and a choice between blocking a call
and losing its line on a full disk. Callers below `admin` have a rate limit, so that they cannot displace other lines from the
log's queue.

Bulk commands run in the client as ordinary scans and commits, which a store cannot tell from an application's. So the client
announces them. Logging every scan would be the only way to see a client that does not.

## Revocation

`ca.crl` is a standard revocation list beside `ca.crt`, which rustls checks at the handshake and after each reload. A list in the
placement state would need no copying. But a node would then depend on the placement service to refuse a peer, and an
administrator's stolen certificate could revoke all the others. A list's expiry is not enforced, because a forgotten renewal would stop the cluster.

## Roles

`backup` breaks the linear order of the roles: a writer must not hold history, and a backup job must not write. `monitor` is a
principal with no key range, so the masks for prefixes already hide every key from it.

## A mistake

The LUKS commands were first in `docs/deployment.md`, every shell block of which a test runs. Only the absence of `cryptsetup`
stopped that test. They are now in `docs/packaging.md`, and nothing has run them.
