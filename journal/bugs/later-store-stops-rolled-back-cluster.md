# A store of an abandoned history stopped a rolled-back cluster

**Found by** a model's independent test of the operator's tools.

**Symptom.** Every node is rolled back to a copy, and the cluster serves. A store that joined after the copy then starts once. All other
nodes find their disks old, and stay down after it has stopped.

**Cause.** The objection of any node counted, even of one that the cluster had never listed.

**Fix.** A node that serves ignores the objection of a node that its topology neither lists nor has removed, and refreshes the topology.
A real newcomer objects again once it is listed. No required answer is affected, since those precede serving.

That alone failed 20 of 20 runs. A store that the topology lacks asked whether it was removed by sending a join, and so joined the new
history, under the same ID. That join now names the store's own ID as the one to replace, which a directory without it refuses.

**Outside the promise,** which assumes that every node is rolled back: a node that *starts* beside that store believes it. It must: an old disk has an old topology, and the only store that
knows better can be missing from it. The objection also counts once the new history has reused or passed the store's ID.

**Test.** The process test `later_store_stops_rolled_back_cluster`.
