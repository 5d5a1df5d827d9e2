# A backup into a copied directory ended the original's hold

**Found by.** A model's independent test of the bulk commands.

**How it showed.** The original directory's next increment failed with `too_old`.

**Cause.** The hold was named by the manifest's ID, which a copy shares.

**Fix.** The name also depends on the directory's path and inode.

**Other options.** Any file in the directory is copied too. The path alone is often equal on two hosts, and the inode
alone at the roots of two file systems.

**Cost.** After a move of the directory, the previous hold stays until it expires.

**Two regressions,** from a model's independent test of the fix. A job that stages a new copy for each run used up all 64
holds, so only the eight newest copies of one manifest now keep one (`tests/processes/bulk/staged_backups_exhaust_holds.py`).
The previous release's hold never moved, so a successful backup now ends it. [Its test](copy-drops-hold-of-previous-release.md) creates such a hold.

**Test.** `only_a_successful_backup_with_keep_history_changes_the_hold_of_its_directory`.

**Shared holds.** Keeping only the eight newest holds ended the original's at the eighth copy. Nothing shows which copies still exist, so no
hold may end to make room.

| Option | Result |
| --- | --- |
| Refuse the ninth copy | A job that stages its directory fails from then on |
| Merge the two oldest holds | The merged hold keeps the oldest timestamp and gets ever later expiries, so history grows without bound |
| Further copies share holds (chosen) | A copy uses any shared hold that covers its timestamp and duration, and otherwise creates one that is a quarter longer |

With one duration, a backup then has at most 8 + 5 holds. The cost is a quarter more history, and that `--keep-history 0s` ends no shared hold.
The test is `backups_into_many_copies_keep_the_hold_of_the_original`.
