# A light client's scans were refused beside heavy ones

**Found by** the benchmark's `queue-head` load. See [overload-edge.md](../overload-edge.md).

**How it showed.** Up to 21% of a light client's short scans got `overloaded`. That load stopped being heavy once scans [skipped deletions](scan-visits-flushed-deletions.md) again. Of seven
other loads, two still refused a light client: pages of 10,000 rows, and scans of an old snapshot that pass 100,000 later rows. Beside the latter, 16 of 17 and 2 of 7 scans failed.

| Cause | Fix |
| --- | --- |
| Admission cannot know that a scan is slow, so hundreds were admitted. The read threads took them in order, and refused each that had waited for 1 s | The threads take one scan of each client in turn |
| After one refusal of a large request, the gateway limited the large requests of all its connections. A scan with the default limit is one | The limit applies only to the connections that were refused |
| The gateway had one budget for retries | It has 31, by connection |

**Rejected.** Counting the later rows as skipped. It repairs one estimate, and a first burst would pass anyway.

**Cost.** A gateway with many refused connections retries up to 620 requests a second instead of 20, beside one for every ten successes. Connections can share a budget, or one of the 64 bits that mark a refusal.

**Tests.** `limits/light_scans_refused_beside_heavy_ones`, now with the old snapshot, and the unit tests of `read_queue.rs` and `shedding.rs`.
