# A feed waited 10 s at the second store of an isolated zone

**Found by.** A model's independent test of the clients.

**How it showed.** After a partition of one zone, the lag reached 12 s.

**Cause.** Only a running call checked for isolation, and not its start. The Python client also gave one store its whole
timeout for a consumer's timestamp.

**Fix.** The start is checked too, at once if the store has had no timestamp for 2 s. The client fetches the timestamp
with its usual failover.

That left 0.5 s for each isolated store, and 2 s for one that was tried within 2 s of the cut. Now a running call ends after 1.1 s, and a new one after 25 ms if
the store has had no timestamp for 2 s and lacks its neighbors. The first version of that rule missed stores without replicas, which have no neighbors, and lagged by 3.3 s.

A zone that was cut only from the other stores still cost 1.1 s at each of its stores, because every call ran its own check. One
monitor now checks for the whole store, as soon as neighbors of two zones are silent. A feed whose lag is between 0.7 and 3 s
then ends after 25 ms. A feed that still advances, and a replay that the store can serve alone, keep 500 ms for each read.

**Tests.** `python_feed_resumes_in_isolated_zone.py` and `feed_tries_three_stores_cut_from_stores.py` in `tests/processes/limits`.
