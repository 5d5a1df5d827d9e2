# One store with a slow link held the resolved timestamp back for 10 to 17 s

**Found by** a model's independent test of the day's fixes. It was a regression of [this fix](large-transaction-on-slow-peer-link.md), and was never released.

**How it showed.** One store sent at 8 Mbit/s. A commit of 5 MB stalled one of its regions, which moved away in 1.6 s. A second such commit within 5 s, to another region that it led, stalled that
region for the whole transfer.

**Cause.** A large entry got the time for its transfer at any store on probation, on the assumption that such a store leads only while no other is fitter. That holds only for the region that has stalled.

**Fix.** The entry gets that time only if every healthy voter of its region is on probation after a stall. That is judged at the append, since the others' probations end during the transfer.

| Option | Why not |
| --- | --- |
| Grant the time without a faster majority | Beside a voter that is down, the slow store would keep the region, although the third could lead it |
| Grant it in a term that was won on probation | A hibernated leader does not remember that |

**Cost.** If all links are slow, a large commit can need more tries. The runs vary more than the two versions differ:

| 2.1 MB in one region, on a busy machine | Before, s | After, s |
| --- | --- | --- |
| 20 Mbit/s for all stores | 13 | 13, 13 |
| 10 Mbit/s | 9, 16, 28 | 15, 15, 34, 34 |
| 4 Mbit/s | 17, 67, 67, over 100 | 17, 84, 86, 96 |

**Test.** `large_entry_leaves_a_store_that_has_stalled_in_another_region`, whose lag was 10 s. The finder's script on processes now has 1.5 s.
