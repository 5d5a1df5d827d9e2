# A recovery fails if a member retires while it runs

**Open.**

**Found by** the process tests `restored_reports_no_gap` and `restored_gap_starts_too_late`, beside the fault suite on one disk. Under that load, 10 of 36 runs of the first failed, with 70d16637 too. Without it, 40 of 40 passed.

**Symptom.** `recover --restored` fences and rolls back the stores, waits for its `--timeout`, and exits with "the placement member belongs to no cluster". Once it ended with "the node has restarted or changed its identity".
The cluster serves nothing until the command is repeated, which then succeeded in 3 of 3 runs.

**Cause.** The members' snapshots are from different moments, so the other two find that one is an old copy. About 3 s after its start it sets its files aside, and becomes blank. The survey has listed it as a survivor before that,
and `fetch_images` repeats its request for that member's state until the timeout.

**No fix was tried.** `fetch_images` could skip a survivor that has become blank, since it retires only if another member has a later log. The adoption must then accept its new token.

**No expected failure.** A script copied one member before a change of the settings, began the recovery at its line "is an old copy", and paused a store until its line "the old files are in".
It showed the symptom in only 3 of 10 runs, and its control did not complete, so it was not kept.
