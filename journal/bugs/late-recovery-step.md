# A step of an abandoned recovery removed stores

A lead from the model that gave the other operator requests a deadline. In the simulator, the request that removes the lost stores was
held until `recover --lost` had failed. It then removed them for good, although the operator could have decided to start them instead.
An import's split could likewise add a boundary after the import had ended.

Both now carry a timestamp and a deadline, like every other command. Test: `delayed_step_of_an_abandoned_recovery_removes_no_store`.
The import's split uses the same call, and has no test of its own.

The steps of `--placement` and `--restored` run without timestamps. By reading, a late one does no more than the interrupted run could
have done: a fence is refused below the store's generation, a rollback and a new log need their staged bytes, and a late record of losses
reaches one store, while the next run merges those of all.
