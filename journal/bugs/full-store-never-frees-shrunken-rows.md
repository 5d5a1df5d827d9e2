# A full store never frees rows that their region has shrunk

Open. It is a regression of the [pruning pull](catch-up-deletes-last-copy.md#fourth-fix-prune-the-copy-on-a-full-disk).

**Found by** a model's independent test of that fix, on real processes in 2 of 2 runs.

**Symptom.** A store is down while 1,000 values shrink from 100 kB to 10 kB, and misses a collected deletion. Another program fills its disk of 400 MB, and takes 23 of the
25 MB of its reserve. The operator frees 10 MB and starts the store. No data is wrong.

| Case | Result |
| --- | --- |
| That one | After 133 s it has 100 MB of tables for 10 MB of rows. Every put gets `disk_full`, and it sends 65 region messages a second |
| An intact reserve | Puts succeed within 4 s |
| The rows are deleted afterwards | Puts succeed after 16 s |
| Before the pruning pull, which deleted the old rows first | Puts succeed after 6 s |

With an intact reserve and values that shrink to 60 kB, the store was full for 31 s instead of 9 s. With values of 99 kB and a retention of an hour, it grew from 100 to 199 MB
at a capacity of 60 MB, where it had peaked at 191 MB and settled at 139 MB. Those are single runs.

**Cause.** Only a write of its new value frees a shrunken row. `admit_import` refuses every write that would take the space for a compaction, here 12.5 MB. A refused deletion is
removed once it is collected, but a shrunken row stays live. So the pull is repeated every 10 s, and its leader gets no `CreationDeferred`.

None of these options was built:

| Option | Why not |
| --- | --- |
| Admit such a write into the space for a compaction | It frees nothing before a compaction. A disk without that space can then free no deleted row either |
| Admit it into half of that space | That only moves the threshold |
| Remove the old value without the write | A recovery from the copy would lack a key that was never deleted |
| Defer between the retries | An idle region offers nothing again, so a refused deletion would stay too |
| Delete the old rows first again | That loses the last copy, which is worse |

A fix probably writes the rows of one table file at a time, and compacts that file before it admits more.

**Test.** `idle_region_hibernates_although_a_full_store_refuses_its_shrunken_row` is expected to fail. It shows the messages. The simulator does not model the space.
