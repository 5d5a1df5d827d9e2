# A deletion removed a hot key that had just been created again

**Found by.** A model's independent test of the fixes for late requests.

**How it showed.** With 140 ms between zones, `DeletePrefix` deleted up to 9 of 40 keys that their writers had deleted
and created again during the call.

**Cause.** The commit for [a hot key](delete-prefix-hangs-at-hot-key.md) counted the writes since the last
examination as overwrites. That was taken for harmless, because the caller still waits.

**Fix.** That commit has a condition that the key has had a value ever since the examined version. The leader walks the
versions in between, about 4,000 at most.

**Test.** `history_condition_fails_after_a_delete`.
