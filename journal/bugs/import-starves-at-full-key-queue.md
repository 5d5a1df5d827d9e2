# Bulk commands never got a reservation at a full key queue

**Found by.** A model's independent test of the fixes for late requests.

**How it showed.** Beside 150 reserving clients of one key, `import` hung and `delete --prefix` ended with `conflict`.

**Cause.** A full queue refuses its youngest reservation, and each try had a new identity.

**Fix.** Their reservations count as a minute old. The first fix, [a commit without a reservation](import-never-ends-above-500ms.md), was undone.

**Test.** `tests/processes/bulk/import_starves_at_full_key_queue.py`.
