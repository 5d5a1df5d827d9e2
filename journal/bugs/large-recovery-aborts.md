# A recovery of many regions with long keys aborted

**Found by** a model's independent test of the operator's tools, once. We reproduced it with 9,000 regions whose keys have 4 KB, on three cores.

**Symptom.** `recover --lost --yes` ended after 90 s with "no store in zone "a" can take the replicas", although that zone had a store. The repetition timed out.

**Cause.** A page of lost regions was bounded only by their number, so it had 33 MB, and the list of gaps grew toward 74 MB, which is above the limit of a reply. Meanwhile the placement
service lost its leader, and the stores their timestamps. We infer that those replies did that. An unhealthy store takes no replica, and the order then failed for good.

**Fix.**

- A page ends at 2 MiB of keys, as one of routes does.
- If the gaps of a reply have over 4 MiB of boundaries, each becomes one span, from its first key to its last. A feed then rescans more keys. Paging would need a new request, and each feed would
  load megabytes with every recovered route.
- A zone whose store is only unhealthy, or has not reported to a new leader, gives `unavailable`, which the command retries.

The same run then completed in about 65 s. The command still plans again after each gap, so its time grows with the square of their number.

**Tests.** `crates/torpor-placement/tests/service/large_recoveries.rs`.
