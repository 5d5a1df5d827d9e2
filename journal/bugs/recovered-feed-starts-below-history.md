# A recovered feed started below the history

**Found by** a model's independent test of the operator's tools.

**Symptom.** After `recover --placement` with a survivor that had been down for longer than the retention, an up-to-date consumer got `too_old`.

**Cause.** The survivor's stored position was below what the stores had collected.

**Fix.** The recovery takes each shard's position from the excerpt that the stores save. The first fix raised the position to the collection point instead, and
[skipped changes](recovery-moves-feed-forward.md).

**Test.** `stale_feed_moves_only_to_what_the_excerpt_shows_and_a_change_log_is_kept`.
