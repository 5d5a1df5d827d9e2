# A restart after a drain kept the moved data for ever

A model's independent test of the storage layer drained a store and stopped it a second later. It kept 50 MB with no replica.

A range is deleted after the checkpoint that truncates the record of its release, and SIGTERM exits right after that checkpoint. Logging
the release again would have left [interrupted pulls](canceled-pull-leaks-data.md), and what earlier releases have leaked. So each
start now seeks once in every gap between its replicas.

## Why the deletion is safe

- It takes only keys that nothing holds at that moment, under the lock that a pull needs, and holds them until they are deleted. A
  log-only replica with data and a prepared merge are holders.
- Nothing can come to need such rows. A split or a merge takes its keys from a holder, and a pull deletes them before it starts.
- It then takes the path of a removed replica: a checkpoint, the end of earlier tasks, and the seals.
- The previous release could [lose a child's record](store-cannot-restart-after-two-kills.md) on every store, which makes such rows
  the last copy. So they stay unless the directory has a region for them that does not name this store. The store asks again every 30 s at most.

A stop just after the deletion leaked too, since the collector forgot its garbage, and a drained store compacts nothing by itself. The
engine now stores that count with each flush.

The tests are `storage/moved_data_leaks_after_restart.py`, `rows_stay_if_the_directory_names_the_store_or_lacks_their_region` and
`deleted_range_frees_the_disk_after_a_restart`.
