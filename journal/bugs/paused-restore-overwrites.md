# A replaced restore overwrote the application's writes

**Found by.** A model's independent test of the bulk commands.

**How it showed.** Run 1 was paused during its verification. Run 2 completed, and the application wrote 100 keys. Run 1
then overwrote all of them, and left its marker and a hold of 30 days.

**Cause.** The first marker write required only an absent marker, which holds again after another run. Batches were
validated from that write's timestamp, whether or not the feed of other writers had reached it.

**Fix.** The cluster is examined after the verification. The first marker write has a read set, which a completed run
violates. A batch is validated from a timestamp up to which the feed shows no other writer, and after a conflict it
waits for the feed before it is repeated. That also keeps a run that nobody has replaced from overwriting another writer
before it stops. A run that ends without a marker in the cluster releases the hold.

**Other options.** Waiting for the feed only after the first marker write would leave that marker behind, and not cover
a later pause.

**Cost.** A chunk that overlaps the previous layer's recent writes waits for one resolved timestamp. The cluster is
examined twice.

**Test.** `restore_that_is_replaced_during_its_verification_writes_nothing`.
