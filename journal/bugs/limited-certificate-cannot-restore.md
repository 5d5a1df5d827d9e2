# A certificate with a prefix could not restore into that prefix

**Found by** a model's review of the restore, and confirmed by a test.

**Symptom.** `restore --prefix` gave `permission_denied` to a `read-write` certificate that was limited to the target prefix. No document said so.

**Cause.** The command lists the feeds to find the hold of an interrupted run, and a limited client may not list them.

**Fix.** Such a client has no hold, like any other without the `admin` role. It restores, but cannot resume.

**Test.** `bulk/limited_certificate_restores_its_prefix`.
