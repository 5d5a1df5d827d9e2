# A raised retry window stopped the collection of all keys

**Found by** a model's independent test of the placement service.

**Symptom.** Beside one feed that did not acknowledge, `settings --retry-window 7days` kept the history of every other key.

**Cause.** Members published and sent the range safe points only when the GC safe point had changed. The feed held one of its fields, and the raised
window the other. The turns in which many stores get many points also followed that second field.

**Fix.** Every collection publishes the points, with the bound of the timestamps as their time. Sending and the turns follow that time.

**Test.** `keys_outside_a_stalled_feed_are_collected_after_the_retry_window_is_raised`.
