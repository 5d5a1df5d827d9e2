# A Feed call hung at a store that was cut off together with another zone

**Found by** a model's independent test of the [previous fix](feed-call-stalls-in-two-store-minority.md).

**How it showed.** With six stores, the call got neither an event nor an error for a whole partition of 20 s. Its store was cut off with all of
another zone, or with one other store from the stores only.

**Cause.** One complete zone, or with timestamps one answer, counted as proof that the store was not isolated. Its own zone was never probed.

**Fix.** A stalled call ends if stores of two zones, its own included, do not answer a ping. Those that the placement service confirms to be down do not count.
A region has one replica in each zone, so any other store reaches a replica of each working majority. The lags were 2.1 and 2.0 s, in one run each.

**Cost.** During such a partition, a call that waits for a region without a majority also ends with `unavailable` on the larger side. Eight stores of each zone are probed,
the suspected ones first.

**Test.** `store_is_isolated_if_running_stores_of_two_zones_are_silent`.
