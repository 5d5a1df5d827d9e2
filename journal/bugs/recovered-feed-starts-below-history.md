# A recovered feed started below the history

**Found by** a model's independent test of the operator's tools.

**Symptom.** After `recover --placement` with a survivor that had been down for longer than the retention, an up-to-date consumer got `too_old`.

**Cause.** The survivor's stored position was below what the stores had collected.

**Fix.** The recovery raises it to the collection point of the feed's keys. The stores collect only what a feed has released, so that skips nothing,
unless the shard had failed at its `max_hold`. A shard whose stale position is beyond that limit therefore stays, and fails.

**Test.** `recovery_raises_a_stale_position_unless_its_shard_may_have_failed`.
