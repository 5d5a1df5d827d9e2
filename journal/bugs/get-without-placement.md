# A get failed without the placement service

**Found by** a model's independent test of the core.

**How it showed.** With all members down, a get failed at each store that had not cached the key's route, although it held a replica.

**Cause.** Routes came only from the directory. With one surviving member that had missed a split, the get also failed, on the same stale route at every try.

**Fix.** If the directory gives no route for 1 s, or only a stale one, the router asks every store for its replica of the key, and caches the
highest epoch. That is safe because a route is a hint. Asking only the store's own replicas would have passed the script, but fails with more than three stores.

**Cost.** During such an outage, the first get of a region takes 1 s at each router. A store answers by visiting all of its replicas, so a router sends at most 1,000
such requests a second. With 300 stores it thus learns only three regions a second. An index of each worker's ranges would lift that limit, and was not built.

**Tests.** `get_finds_its_region_without_a_placement_majority`, `tests/processes/core/get_without_placement.py`.
