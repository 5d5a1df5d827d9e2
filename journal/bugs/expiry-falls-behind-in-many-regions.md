# Expiry fell behind beside many regions with a deadline

**Found by.** A model's test of situations from other systems' bug reports.

**How it showed.** With 1,000 leaders that had a deadline at one worker, a region expired about 125 keys a second. At 300 a second,
keys were 28 s overdue after 45 s, on idle cores.

**Cause.** Every schedule had an equal share of the worker's memory, here 60 keys. Any listed key, even one that was far from due,
delayed the next scan by 500 ms.

**Fix.** Only a deletion in progress delays a scan. Regions that need two scans within 30 s share a second budget of 8 MiB, whatever
the idle ones hold.

**Other options.** Dividing the memory by actual use would pass with one deadline in each idle region, but not with many distant ones.

**Test.** `listed_key_that_is_not_due_delays_no_scan`, and `busy_region_gets_its_memory_beside_many_idle_ones_until_it_is_idle`.
