# Scans of more than 16 rows visited every deletion

**Found by** a model's independent test of the storage layer.

**Symptom.** A scan behind 600,000 flushed deletions took 500 ms instead of 1.4 ms.

**Cause.** The change that added counters replaced `scan_live_rows` with `scan`, and no test of the store noticed.

**Fix.** The scan skips deletions again, and takes 1.0 ms. Changing only the call would have been wrong: a committed lock's value would show through
a newer deletion that the scan has omitted. So each locked key that the scan does not return is read with a get.

**Tests.** `scan_visits_no_deletion_that_the_engine_can_skip` and `skipped_deletion_hides_the_value_of_an_earlier_lock`.
