# A feed that exists only while a change log is behind was not restored

**Found by** a model's independent test of the merge of late catalogs. The bucket was down, a feed was created, a key was put, and the feed was dropped.
A restore to the put's timestamp had no feed, and printed no warning. A setting that is changed and changed back has the same effect.

**Cause.** A segment's catalog is read at its upload. The restore warned only if the catalogs before and after the outage differed, and equal catalogs prove nothing about the time in between.

**First attempt.** The restore warned whenever the catalog was read more than 5 s after its timestamp. The feed was still missing.

**Fix.** From version 6 on, the placement service records the previous state at each drop, seek and change of the settings (`catalog_history.rs`). It keeps
a record for as long as the stores keep the changes of its time, which a log's feed or a backup's hold extends. Each segment and each increment
stores the records of its own interval, and a restore undoes those after its timestamp. So it is also exact within an increment, where it used to take
the state at the end: a restore to the minute before a mistaken `feed drop` lacked that feed.

**Options.** A writer could buffer catalogs during the outage, but would lose them at each takeover, and an outage causes takeovers. A record of each
acknowledgement would grow with the consumers' rate, and a restore needs none: a consumer has processed whatever it acknowledged later.

**What remains.** Version 5 has no record, and the record has at most 4 MiB, so that it fits in one message. A catalog says from when it is complete. Below that, the
backup does not have the answer, so a restore is refused before it writes. It used to merge two catalogs, warn and succeed, which `--accept-uncertain-feeds` still does: after a disaster, an
estimate can be better than no feeds. A catalog of 0.3.0 has no date, and never warned. The bound of its segment, which was requested just after it, now dates it.

An increment ignored from when its catalog is complete, as a model's independent test of the recovery tools found. After the loss of all members, a restore to a time before that had no
feeds, and no warning. The same rule now applies to it (`operations/increment_after_recovery_omits_feeds`).

**Open.** That refusal breaks the promise that `--at` and `--until` restore a timestamp that the backup has. Without it the restored feeds can be wrong, which is worse.
The expected failure is `change_log/restore_refuses_timestamp_of_backup`.

A record in the members' memory alone would need no new log entry. But the request for it is unknown to a member of 0.3.0, and each restart of a rolling upgrade would erase it.

**Cost.** One log entry, one image chunk and one request are new in version 6. Each segment of a log's first shard takes two more requests to the placement service.

**Tests.** `change_log/restore_lacks_feed_within_outage`, `change_log/unfinalized_restore_reports_wrong_feeds`, `timestamp_within_an_increment_has_the_feeds_and_the_settings_of_its_time`, and
`feeds/tests/catalog_history.rs`.
