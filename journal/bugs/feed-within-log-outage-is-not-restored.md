# A feed that exists only while a change log is behind is not restored

**Found by** a model's independent test of the merge of late catalogs. The bucket was down, a feed was created, a key was put, and the feed was dropped.
A restore to the put's timestamp had no feed, and printed no warning. A setting that is changed and changed back has the same effect.

**Cause.** A segment's catalog is read at its upload. The restore warned only if the catalogs before and after the outage differed, and equal catalogs prove nothing about the time in between.

**Fixed:** the restore warns whenever the catalog was read more than 5 s after its timestamp, and says what it cannot know.

**Open:** the feed is still missing. The placement service keeps no history of feeds and settings, and adding one changes its stored state.
A writer could buffer catalogs during the outage, but would lose them at each takeover, and an outage causes takeovers. Neither was built.

`tests/processes/change_log/restore_lacks_feed_within_outage.py` is expected to fail at the feed. It fails unexpectedly without the warning.
