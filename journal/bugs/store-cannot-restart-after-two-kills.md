# A store never started again after two kills

A model's independent test of the storage layer killed a store during a split's handoff, and again in the next checkpoint. Every start
then failed with "the log names region 17, which the engine does not hold".

A running store logs a child before the parent's record may forget the split. Recovery created the child only in memory. If the child
had logged nothing by the second crash, nothing would even have reported its loss.

Recovery now flushes the first record of each child that no log item creates. Three simpler forms are wrong:

| Option | Why not |
| --- | --- |
| Write the record without a flush | RocksDB can keep the parent's later record without it |
| Write it during the replay | A record implies that the engine has all earlier versions of the log |
| Log the child at its worker | The parent's worker does not wait for that |

It costs one flush, in a start that finds such a child. `child_that_a_restart_created_survives_an_outage_in_the_next_checkpoint` runs
with and without log items of the child. [Directories that are already in this state](no-store-restarts-after-two-outages.md) open too.
