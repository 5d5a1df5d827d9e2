# A zone's last active store could be removed

A model's independent test of the operator's tools saw it once. A removal or a drain needed a target only if the store itself had replicas. A new store
has none yet, so it could leave while it was the only target of another removal, whose store then stayed a voter. An older simulator failure, in which
the only repair target was draining, fits that too.

A zone now always keeps one active store. Test: `last_active_store_of_a_zone_stays_although_it_has_no_replica_yet`.
