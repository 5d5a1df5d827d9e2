# Route searches at the stores stalled a failover with two million replicas

**Found by** a model's run of `torpor bench scenario failover --fault pause --regions 2000000`. It was a regression.

**Symptom.** On five cores it served 6.5% of the requests, and held no election. 26897c9 served 95%.

**Cause.** The new fallback for a late directory visits every replica on the workers, and a router sent one every 6 ms.

**Fix.** The interval is at least 10 µs for each replica of an average store. One run on 16 busy cores then served every request, with
6.9 s of lag. An index by key at the stores would remove the cost, and is untried.

**Cost.** Without a placement majority, a router learns five routes a second at 20,000 replicas per store.

**Test.** Only that benchmark.

**Still open.** A model's independent test measured that cost: 34 of 100 concurrent gets were answered within 10 s, against 100 before
this fix and 1 at 26897c9. `tests/processes/operations/route_search_rate_fails_gets.py` is expected to fail.
