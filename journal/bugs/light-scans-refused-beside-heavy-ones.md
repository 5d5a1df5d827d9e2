# A light client's scans are refused beside heavy ones

**Found by** the benchmark's `queue-head` load. See [overload-edge.md](../overload-edge.md).

**How it shows.** 69 of a light client's 2,188 short scans got `overloaded`, in one run on a busy machine, and 470 of 2,217 on shared cores.

**Cause.** All scans share one admission window, which estimates a scan's cost before it knows how many deleted rows that passes. A short scan expires after 500 ms
behind the admitted ones, and its client then refuses four more by itself.

**Fix.** A scan that passes 512 keys leaves that window and its threads, and waits for [those of long scans](../priorities.md#long-scans).

**Test.** `tests/processes/limits/light_scans_refused_beside_heavy_ones.py`, and `pollers_behind_deleted_rows_delay_no_short_scan` in the simulator.
