# An added store took only half of a full store's replicas

**Found by** a model's independent test of the runbook, as a lead, and reproduced on processes with 16 regions.

Another program had filled the disk. The new store took 8 replicas, and the other 8 regions refused writes for the 60 s observed. After
`node drain`, all 16 took writes.

**Cause.** Balancing evens out replica counts and bytes, and knows no capacities. The runbook named only the new store.

**First answer.** The runbook got the drain. The scheduler stayed unchanged, because no small rule works. A store that sheds replicas while it is full falls
below the mean, so balancing fills it again, without end. One that sheds all of them can fill the rest of a nearly full zone. It would take
balancing by free space, which the stores did not report.

**Fix.** They now do, and [balancing divides by capacity](../disk-capacity.md) (47b8717b).

**Test.** `added_store_takes_every_replica_of_a_store_that_stays_full`, which was an expected failure.
