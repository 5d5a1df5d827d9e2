# Route searches at the stores stalled a failover with two million replicas

**Found by** a model's run of `torpor bench scenario failover --fault pause --regions 2000000`. It was a regression.

**Symptom.** On five cores it served 6.5% of the requests, and held no election. 26897c9 served 95%.

**Cause.** The new fallback for a late directory visits every replica on the workers, and a router sent one every 6 ms.

**Fix.** The interval is at least 10 µs for each replica of an average store. One run on 16 busy cores then served every request, with
6.9 s of lag. An index by key at the stores would remove the cost, and is untried.

**A second bug.** At 20,000 replicas per store, a router then learned only five routes a second without a placement majority.
A model's independent test got answers to 34 of 100 concurrent gets within 10 s, against 100 before the interval and 1 at 26897c9.
One search now carries the keys of all waiting requests, up to 1,024, and a store finds them in one pass over its replicas.

**Tests.** `tests/processes/operations/route_search_rate_fails_gets.py`, and
`interval_between_searches_grows_with_the_nodes_and_the_replicas`.
