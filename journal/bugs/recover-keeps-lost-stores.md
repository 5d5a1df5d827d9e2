# `recover --lost --yes` kept the stores if no region was lost

A lead from a model's test of the recovery, reproduced in the simulator. The manual says that the command removes the stores, but it
returned before that step if its plan was empty. Their regions then had two replicas until `--store-down-timeout`.

It now removes them by the rule of `node remove`, and waits for the rebuild. The recovery's own removal needs no evidence, and so could
give up one of two copies while a third store is down. The cost is exit status 1, with the reason, if the zone has no other store.

Test: `lost_store_is_removed_although_no_region_needs_a_recovery`.
