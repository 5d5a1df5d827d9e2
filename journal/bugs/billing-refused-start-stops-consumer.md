# A refused billing start fenced the running process

**Found by.** A model's independent test of the clients.

**How it showed.** With a read-only certificate, a second process with an empty database exited, and so did the first.

**Cause.** It learned from the first response that the scan was acknowledged. The call had fenced by then.

**Fix.** The request field `needs_full_scan` replaces that response field, so the call is refused before it fences.

**Test.** `test_refused_start_without_the_right_to_create_fences_nobody`.
