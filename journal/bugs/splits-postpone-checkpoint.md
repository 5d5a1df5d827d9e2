# Continuous splits postponed a checkpoint without limit

A model's independent test of restarts split 230 regions a second at a store with syncs of 100 ms. It finished no checkpoint in 60 s,
and its log reached 85 MiB instead of 32.

A worker took its records only at a moment when none of its children awaited a sync. It now takes them at once, and writes them when
the children of that moment are durable. Refusing splits meanwhile was no option, since a follower must apply them. The same run now
has a checkpoint every 20 s, and 31 MiB of log. The test is `checkpoint_waits_for_no_split_that_follows_its_records`.

A reading of the code had suggested three more delays:

- A checkpoint waited for every earlier task, such as an abandoned catch-up. Only the deletion of a range needs that, and now only it
  waits (`running_task_delays_the_deletion_and_no_checkpoint`).
- After a crash in a checkpoint, the trigger counted only the newest segment, so an idle store kept the older ones. It now counts all.
- Deleting a range seeks in every group of the change index. That stays: it runs on its own thread, and no request or checkpoint waits for it.
