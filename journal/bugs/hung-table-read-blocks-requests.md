# Hung reads of the engine blocked requests, while the store was healthy

A model's review of the [engine's watchdog](hung-engine-disk-blocks-writes.md) noted that it watched only writes. With every read of a
table file blocked, the store kept its leaderships, and 60 uncached gets through it took over 5 minutes, because each waited for its resend.

The engine now counts the running gets and scans of two alternating periods, and a scan moves on with each row. If one has not advanced for 3 s,
the store is `disk_stalled`, and refuses the reads that need its disk, so routers ask another replica. A limit on a whole task was rejected: a
legal read of many uncached keys would depose a healthy store. A probe read was rejected too, since the page cache would answer it.

A read that has already hung is answered after the router's resend, at 5 s. Reads of the change index and of retry records are not watched.
The test is `recovery/hung_table_read_blocks_requests.py`.
