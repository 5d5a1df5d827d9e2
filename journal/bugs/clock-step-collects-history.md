# A leader change after a clock step collected recent history

**Found by** a model's independent test of recorded histories.

**Symptom.** After two members had stepped ahead by 2 hours, a later leader released history that was 25 s old.

**Cause.** A new leader took the higher of the times that the two stored collection points imply, and the retry point
follows a step after 10 minutes. All steps also shared the first one's timer.

**Fix.** History and retry records each have their own filter, which starts from its own stored point and ignores each
step for a whole retention. If named feeds hold every key at the stored point, that point shows nothing, and the retry
point still stands in for it.

**Tests.** `leader_change_after_the_retry_window_still_ignores_a_step_for_history`.
