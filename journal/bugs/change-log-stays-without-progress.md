# A change log stayed at a writer that made no progress

**Found by** models' independent tests of the backup tools and of situations from other systems' bug reports.

**Symptom.** With puts of 1.1 s, the log was 41 s behind after 45 s. A writer whose bucket did not answer was replaced after 130 s. One that was cut
from the other stores was never replaced.

**Cause.** If a segment took the whole interval, the next one ended at the first buffered resolved timestamp, 0.1 s later. And a writer's feed reported
to the placement service in the background, whatever the writer did, so no store found the shard neglected.

**Fix.** After each segment the writer reads for at least 250 ms. It gives the shard up if its feed is silent for 8 s, or a segment takes 5 s. A late upload
continues, since the conditional put decides between it and a successor's. Both timeouts grow to twice the store's latest duration, so a bucket
or a subscription that is slow everywhere still advances. A store that has failed leaves the shard to the others for 10 s.

Canceling a late upload would have made a slow link start again for ever. Taking over by the acknowledged timestamp alone would have fenced a healthy writer
at each slow segment, and needs every store to run the new release.

A job of a full backup had a similar fault, found by reading: four hung stores could use up its timeout. It now tries each store once while the cluster answers. That has no test.

**Tests.** `log_keeps_up_with_slow_bucket.py` and `log_leaves_store_without_progress.py` in `tests/processes/change_log`.

## Open

The promise is a takeover after about 10 s, and the manual had added the slower cases to it. A writer that is cut from the other stores waits 8 s for its feed. The others then take over
once its last report is 5 s old or it has detached, and they list the feeds every 4 s. That took 12.7 to 15.6 s in 20 runs of the expected failure `log_leaves_cut_store_late.py`, and 5.7 s in one
run with a killed writer. A shorter timeout was not tried. The longer wait after a slow segment follows from the fix above, and has no test.
