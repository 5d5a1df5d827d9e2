# A Feed call at an isolated store stalled for the whole partition

**Found by.** A model's independent test of the clients under partitions.

**Symptom.** The Python feed got no batch and no error for 25 s, while the cluster committed and `torpor feed` lagged by 0.3
s.

**Cause.** The call outlasted every failure, and its store still answered pings, so the client never moved.

**Fix.** After 1 s without an event, the call ends with `unavailable` if its store reaches neither the timestamp service nor
any of 16 stores in other zones. The lag is 2.1 to 2.2 s.

**Options.** Ending every stalled call would turn each outage of a region into errors at all stores. A store that reaches the
placement service but no other store cannot tell a partition from their failure, and keeps its calls.

**Test.** `tests/processes/limits/feed_call_at_isolated_store.py`.
