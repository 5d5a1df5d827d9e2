# Unnamed feeds locked out the `backup` role

**Found by.** A model's independent test of roles, limits and bad input.

**How it showed.** With the unnamed feeds at their limit, an incremental backup failed with `overloaded`, but not for `admin`.

**Cause.** Only a certificate with a right to a named feed could use the reserved subscriptions, and that role can have none.

**Fix.** The `backup` role may use them too.

**Test.** `backup_role_keeps_its_reserved_subscription` in `access/tests.rs`.
