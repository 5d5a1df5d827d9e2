# A Feed call at an isolated store stalled for the whole partition

**Found by.** A model's independent test of the clients under partitions.

**Symptom.** The Python feed got no batch and no error for 25 s, while the cluster committed and `torpor feed` lagged by 0.3
s.

**Cause.** The call outlasted every failure, and its store still answered pings, so the client never moved.

**Fix.** After 1 s without an event, the call ends with `unavailable` if none of 16 stores in other zones answers, unless the
placement service confirms that they are down. The first version also required that no timestamp arrives, and so missed a store
that is cut only from the other stores.

**Options.** Ending every stalled call would turn each outage of a region into errors at all stores.

**Cost.** If both other zones fail, calls end with `unavailable` until the placement service confirms that, and consumers reconnect.

**Test.** `tests/processes/limits/feed_call_at_isolated_store.py`.
