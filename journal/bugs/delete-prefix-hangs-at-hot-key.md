# A deletion or an import never passed a hot key

**Found by.** A model's independent test of the bulk commands, and a test of `DeletePrefix` with 180 ms between zones.

**How it showed.** With 60 ms between the command and the cluster, and one key written every 10 ms, `delete --prefix` had no
result after 45 s. An import did the same at 300 ms.

**Cause.** Both reserved the key, and then needed a timestamp, reads and a commit. That outlasted the reservation's 0.5 s, so
a waiting writer came first every time.

**Fix.** After such a failure they use a commit that the leader refuses unless its reservation still holds. It needs no read:
it replaces only writes that arrived before the grant, when the caller was still there. For a deletion, the leader also
[examines the last writes](delete-prefix-deletes-recreated-key.md).

**Options that failed.** With 180 ms between zones, a reserved read took 0.55 s at every store, and a timestamp up to 0.8 s. A
reservation followed by a timestamp for a read set succeeded at one store of three. The first version of the check also ran at
followers, which answered `conflict` instead of naming the leader. Under load, a resent commit found its reservation used up,
and the deleted key was not counted. The router now looks the outcome up.

**Limit.** One round trip to the leader, and for gRPC one to the caller, must fit in the reservation. Otherwise
[the reservation is lengthened](import-never-ends-above-500ms.md).

**Test.** `tests/processes/timing/delete_prefix_with_zone_delay.py` and `tests/processes/bulk/distant_import_of_hot_key.py`.
