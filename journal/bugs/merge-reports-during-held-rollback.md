# A follower reported a merge for as long as its rollback was held

**Found by** the simulator's seed 9400045.

**How it showed.** A voter and the placement service became unreachable during a merge. The other follower sent its leader a report in every round until one of them returned.

**Cause.** The rollback's [commit is held](snapshot-loses-write-that-was-read.md), and a follower reports until it applies that entry.

**Fix.** A follower whose log has an unapplied change relays nothing about a merge. Its leader would ignore that anyway. A later leader commits or overwrites the entry.

**Test.** `follower_stops_its_merge_reports_while_the_rollback_is_held`.
