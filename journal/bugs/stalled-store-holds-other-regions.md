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

**Cost.** None was measured.

**Test.** `large_entry_leaves_a_store_that_has_stalled_in_another_region`, whose lag was 10 s.
