# A replaced restore moved a live feed back

**Found by** a model's independent test of the backup tools.

**Symptom.** A run that was suspended while it created feeds sought them again after its successor had succeeded, so acknowledged transactions were
delivered again.

**Cause.** It checked the marker once, and then took a fresh `request_ts` for each request.

**Fix.** `send_fenced_request` takes the timestamp, then confirms that the run still has the marker, and dates the drop, create, seek or change of
settings with it. The rules for late requests do the rest.

**Test.** `replaced_run_changes_no_feed_and_no_setting`.
