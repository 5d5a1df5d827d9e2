# A feed waited 10 s at the second store of an isolated zone

**Found by.** A model's independent test of the clients.

**How it showed.** After a partition of one zone, the lag reached 12 s.

**Cause.** Only a running call checked for isolation, and not its start. The Python client also gave one store its whole
timeout for a consumer's timestamp.

**Fix.** The start is checked too, at once if the store has had no timestamp for 2 s. The client fetches the timestamp
with its usual failover.

**Limit.** Each isolated store that a consumer tries still costs about 0.5 s.

**Test.** `tests/processes/limits/python_feed_resumes_in_isolated_zone.py`.

That test allows 6 s, for busy cores. So it shows the stall, and does not check the bound of 3 s.
