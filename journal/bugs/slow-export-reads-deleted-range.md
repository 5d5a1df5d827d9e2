# A slow export read a range that its store had deleted

A model's independent test of the checkpoint fixes stalled one disk read of a snapshot's export. Meanwhile the region split, and its right
half moved away and was deleted. The receiver installed the unsplit region with 0 of the half's 1,000 rows, and served it. 26897c9 passes.

A deletion waited only for the tasks of the worker that had released the range, and the split had handed the keys to another worker.
Until [checkpoints stopped waiting for tasks](splits-postpone-checkpoint.md), every worker's tasks had held up the deletion through them.

At a checkpoint, each worker now puts the guard of its earlier tasks into a shared list, and a deletion waits for all of those. One shared
guard would be simpler, but every task of every worker would then change one counter. The cost is that a long task delays the deletions of all workers.

The test is `task_of_another_worker_delays_the_deletion`.
