# Open: an import that is suspended beyond the history retention fails

**Found by** a model's review of [the fix for suspended imports](late-import-overwrites.md).

**Symptom.** The import ends with `conflict` at a key that nobody has ever written. A second run completes.

**Cause.** It must not undo a delete from its suspension. Once that history is collected, a deleted key looks like a new one.

**Not fixed.** Two options were considered, and not built. Writing the key anyway can undo a delete. A hold would keep the history, but
needs the admin role, and would keep every version that a long import overwrites.

**Test.** `tests/processes/bulk/import_suspended_beyond_retention.py` is expected to fail.
