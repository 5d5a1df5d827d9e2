# A backup into a copy ended the original's hold from 26897c9

**Found by.** A model's independent test of the bulk commands.

**How it showed.** After the upgrade, a backup into a copy of a directory made the original's next backup fail with `too_old`.

**Cause.** That release names a hold after the backup's ID, which copies share. Any of them replaced it.

**Fix.** A directory ends only those of these holds that are newer than the directory itself. If the file system records no
creation time, only `--keep-history 0s` ends them.

**Other options.** Always leaving the old hold keeps every version for its whole lease, in every upgraded cluster.

**Test.** `hold_of_an_earlier_release_is_ended_by_its_directory_and_not_by_a_copy`.
