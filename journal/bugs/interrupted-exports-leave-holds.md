# Interrupted exports left their holds

**Found by.** A model's independent test of the bulk commands.

**How it showed.** After 64 exports that ended on SIGINT, `feed create` was refused.

**Cause.** A signal dropped the export before it released its hold. Expired holds were dropped only after a successful
create, so 64 of them stayed for ever.

**Fix.** A task owns the hold, and releases it when the export is dropped. The command waits up to 5 s for that. Expired
holds are dropped before a create, and holds have a limit of their own, so killed commands cannot block a user's feed.

**Test.** `interrupted_export_releases_its_history` and `holds_and_other_feeds_have_separate_limits`.
