# A large gap blocked every recovery of the placement service

**Found by** a model's independent test of [the fix for large recoveries](large-recovery-aborts.md).

**Symptom.** After `recover --lost` for 9,000 regions with keys of 4 KB, `recover --placement` failed after it had fenced the stores, in 3 of 3 runs. With 1,300 such regions it passed,
but each store's file `losses` had 198 MB, and a start then took 271 MB of memory.

**Cause.** It gave every store all gaps in one request, which exceeded the limit of 64 MiB.

**Fix.** The stores' record widens large gaps by the same rule as a reply does: above 256 KiB of boundaries, each gap becomes one span.

With the replies' limit of 4 MiB the file could still reach about 80 MB.

We first sent the exact record in pages, and discarded that. The file is JSON with a line for each byte of a key, and a store reads it at every start.

**Cost.** With such gaps, a transaction that had read between two spans before the recovery gets `conflict`, and after the loss of all members a feed rescans those keys. A large file that
release 0.3.0 has written shrinks only at the next recovery.

**Test.** `tests/processes/operations/large_gap_blocks_placement_recovery.py`.
