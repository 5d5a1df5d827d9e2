# A light client's scans are refused beside heavy ones (open)

**Found by** the benchmark's `queue-head` load. See [overload-edge.md](../overload-edge.md).

**How it shows.** 69 of a light client's 2,188 short scans got `overloaded`, in one run on a busy machine, and 470 of 2,217 on shared cores.

**Probable cause,** from the code. All scans share one admission window, which estimates a scan's cost before it knows how many deleted rows that passes. A short scan expires after 500 ms
behind the admitted ones, and its client then refuses four more by itself.

**No fix was tried.** A longer wait or a smaller window changes every overload result, and a higher charge for deleted rows has only reduced the refusals. They are retryable.

**Test.** `tests/processes/limits/light_scans_refused_beside_heavy_ones.py`, an expected failure.
