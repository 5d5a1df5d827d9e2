# Billing refused an unstarted shard in a database of 26897c9

**Found by.** A model's independent test of the clients.

**How it showed.** That shard exited at every start with "the totals of an earlier feed".

**Cause.** Such a database has no scan timestamp, and one was recorded only while no shard had a checkpoint.

**Fix.** The first scan records it. For such a database nothing tells an earlier feed from this one.

**Test.** `test_database_without_a_scan_timestamp_accepts_the_scan_of_another_shard`.
