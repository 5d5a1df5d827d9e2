# Leadership returned to a slow disk after a few prompt probes

**Found by** `idle_region_stays_silent_while_its_preferred_store_has_a_slow_disk`, when a change to the placement service drew other delays.

**Symptom.** An idle region was handed over 0.92 s after the repair of a slow disk, where the silence checker requires 1 s. With two other seeds, the disk was still slow.

**Cause.** A disk counted as slow for 1.5 s after a late probe. With a random latency of up to 300 ms, several probes in a row can be prompt.

**Fix.** It counts as slow for 2 s. Of 600 values of `TORPOR_SCRIPT_SEED`, 6 failed before and none after. A longer series of prompt probes is still possible.

**Cost.** Idle leaderships return half a second later after a slow disk.
