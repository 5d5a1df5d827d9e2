# A placement recovery restarted every TTL, undid a seek, and left no room for the last feed

**Found by** two models' independent tests of the operator's tools.

| Symptom | Cause |
| --- | --- |
| Without a survivor, a TTL of 60 s lasted 112 s after an outage of 5 s | Only the members had the record of elapsed time, and the recovery restarts every store |
| A survivor had missed a backward seek, and the feed skipped 3 of 3 transactions | No store knew of the seek |
| The 64th of 64 lost feeds could not be created again | The recovery's hold counted as a user's feed |

**Fix.** The stores take turns in saving a `PlacementExcerpt`, about one a second in the whole cluster. It has the record of elapsed time and the shards
that a seek has moved. The recovery adopts the newest record, and each seek that the survivor lacks. An old record only underestimates ages, and the new
timestamps start above it, so no key expires early. A seek also asks one store of each zone to save at once, and waits for two. The hold has no count.
The TTL of 60 s now lasted 64 s.

| Option | Why not |
| --- | --- |
| Trust the wall clocks after a recovery | A step of the clocks would delete keys early |
| Each store saves its own measurements | A new store has none. Joining two stores' records can count an interval twice, since one may see a timestamp late |
| Move every checkpoint back to the oldest history | It delivers changes from before a feed's start, so billing would count twice |
| Do that only for an outdated survivor | Its bound leads the timestamps, so a seek in its last moments is not detectable |
| Fail a seek that no store saves | A seek is the remedy when a feed has filled the disks. It waits for at most 2 s instead |

**Wrong guess.** The first version replaced the file by a rename. That path releases the reserve of a full disk, and its temporary file can fail a
concurrent `cp -a`. The file is now overwritten in place, with a checksum.

**What remains.** All three fixes need version 6: the first two add requests, and the third changes how members apply an entry. A seek of a 0.3.0 client,
or one that no store confirmed in time, is saved only with the next turn. A feed that was dropped and created again has [its own entry](placement-recovery-revives-recreated-feed.md).

**Cost.** One small request and one sync a second in the cluster. A seek takes a status request and one sync longer.

**Tests.** `newer_excerpt_supplies_the_elapsed_time_and_the_seeks`, `seek_that_the_survivor_has_missed_is_kept`,
`holds_and_other_feeds_have_separate_limits`, `operations/placement_recovery_keeps_ttl`.
