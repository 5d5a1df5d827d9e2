# A store on an old copy never rejoined if `engine/` was a mount point

**Found by** a model's independent test of the fixes for old disks.

**Symptom.** Every start exits with "cannot move files to set-aside-...: Device or resource busy".

**Cause.** The node renamed `log/` and `engine/`, which Linux refuses for a mount point. Three more steps took them for plain
directories. A symbolic link was itself moved, so the new engine was created on the wrong file system. A new node refused an empty
`log/` or `engine/`. And a recovery of the placement service renamed the new member's log to `log/`.

**Fix.** The old files of a volume move to a subdirectory of that volume, to which `set-aside-*` links. A directory with only such
subdirectories and `lost+found` counts as empty. A new member's log is copied into the volume.

Copying the old files to the data directory's own file system was the other option. It is usually far too small for an engine.

A copy was recognized by the creation time of `log/`, which a mount point keeps. A zone that was restored into such volumes so looked like
a restart. The time of a marker file within it counts now.

**Tests.** `copy_into_the_existing_log_directory_is_recognized`,
`old_files_stay_on_their_volume_which_then_takes_the_log_of_a_successor`, and the process test `old_disk_with_mounted_engine`.
