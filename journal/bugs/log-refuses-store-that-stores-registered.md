# The placement log refused a store that every store had registered

**Found by** the model that wrote the registration, by argument. It was a known issue without a test.

**Symptom.** A store's stamp reaches the placement log, but no other store. The members fail, and the store starts from a snapshot without that
stamp. Every store registers it. When the members return, it stops as `diverged` and waits for an operator. A leader that has counted its
acknowledgements gets no certification any more, in any region of that worker, until it restarts.

**Cause.** A certification needs the log and another store, and sends to both at once. The log took its half for the whole.

**Fix.** Such a stamp can never be certified, since every store has registered an incarnation without it. So the store, or a leader that knows its
serving lineage, names the refused stamp as the end of that incarnation in its next request, and the log accepts the lineage.

| Option | Result |
| --- | --- |
| Ask the log only after another store has synced the stamp | Rejected: one more round trip for each degraded write |
| Let the log accept any serving lineage | It changes how an entry is applied, so it would need a finalization |
| Keep the stop, and restart the stalled leaders | Rejected: they would restart in a loop while that store runs and reaches no member |

**Cost.** The stop was also an alarm outside the assumptions. If two zones start from old disks without a placement majority, and no answering
member remembers a later stamp, the log no longer exposes them afterwards. A stamp of an incarnation that the disk lacks entirely still stops the store,
since that can be a second copy which runs.

**Tests.** `store_that_the_stores_have_registered_continues_without_an_uncertified_stamp_of_the_log` and
`leader_certifies_a_failed_follower_that_the_stores_have_registered`.
