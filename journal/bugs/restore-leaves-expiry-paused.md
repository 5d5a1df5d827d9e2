# Expiry stayed paused without a restore

**Found by** a model's independent test of the backup tools, and of users' reports about other systems.

**Symptom.** No key expired for 30 days, while `status` was `healthy`: after a restore whose link stalled at its end, after an abandoned restore, and
after a `backup` certificate created a feed with the name of a restore's hold.

**Cause.** The name of a feed was the only flag, and its release ignored errors.

**Fix.** A store pauses expiry only while both the hold and the marker key exist, and only an `admin` can change that hold. A restore succeeds only
once the holds of all restores are gone, and it abandons no renewal that could create one later. A run that finds its predecessor complete ignores the
expiries since then. `status` has the problem `restore_unfinished`.

**Test.** `hold_of_an_abandoned_restore_is_reported_pauses_no_expiry_and_ends_with_the_next`, `restore_fails_if_it_cannot_release_its_hold` and
`only_an_admin_changes_the_hold_that_pauses_expiry`.
