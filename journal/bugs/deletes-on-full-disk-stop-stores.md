# Small rows on a small, full disk stopped stores

A model's independent test of the full-disk guard filled disks of 120 MB with small rows, set a retention of 2 s, and deleted the rows.
All three stores exited with ENOSPC in 3 of 3 runs, and again after a restart. At 500 and 1,000 MB, one store exited in 1 of 6 runs.
Once, puts alone stopped two stores. 0.1.0 fails too.

**Cause.** Every write without space was fatal, and a start needs space too. Compactions were sized by `--memory` alone, so on such a disk
one rewrote all data. And a small row's deletion stores its key three times, and its collection three more, before anything is freed.

**Fix.**

- No write without space is fatal. The log and the small files repeat it, and never a failed sync. The engine waits until RocksDB has resumed.
- Write buffers, files and compactions shrink until one compaction needs a 64th of the file system, or 12 MiB.
- A reserve file holds the space of two compactions. Its last sixteenth goes only to writes that have failed, in steps of 64 KiB.
- Deletes are refused only while the accepted ones need the remaining space, so the refusal ends by itself. The collector writes tombstones
  for a quarter of the free space at a time, and repeats a failed compaction. A snapshot's import leaves a compaction's space.
- A store without any space used to exit, which let the others go on. So after 10 s it no longer holds up their deletes.

| Option | Why not |
| --- | --- |
| Only check the free space before each step | Another program can take it in between |
| Block inside RocksDB's `write` | A compaction would keep its partial output, and wait for itself |
| `paranoid_checks=false`, with which RocksDB ignores the error | It then ignores corruption too |
| An unlinked reserve | A stopped store would have none |

The first attempt repeated a failed flush every 100 ms, and the store never resumed: RocksDB spends 1 s on each refused flush, and resumes
only while idle. It now polls with an empty write. That attempt also released the reserve as soon as space was short. It passed on tmpfs, but on ext4 a
slower program took all of it, and no delete committed. The reserve is now released only while the engine writes, and not in the first 3 s of a full disk.
Keeping room for an unflushed buffer drained it in the same way. The store that had lost it then held back the others' bulk deletes by
its congestion, so a flush that waits for space now counts as stalled.
A program that keeps writing can still take it then, and the store waits until that program's files are removed.

**Cost.** The reserve's space, which at first was twice as large and counted as used, so that an upgrade at 90% would have refused writes; smaller write buffers on a file system below about 30 times `--memory`; one more copy of each 64 KiB batch of a flush.
None of that has been timed. After a failed compaction, flushes can pause for about 5 s. Tables that an earlier release wrote on a small disk keep their size until their first compaction.

**Tests.** In `tests/processes/limits`: `deletes_on_full_disk_stop_stores.py`, and `last_byte_stops_no_store.py` and
`deletes_free_disk_without_space.py`, which force the failure.

**Later finds.** A model's independent test of the reserve found three gaps.

| Gap | Fix |
| --- | --- |
| A program that wrote for 10 s got an idle store's reserve, through the checkpoint of a disk that becomes full | That checkpoint needs a log above 512 KiB. The first release waits until a released step of 64 KiB stays free |
| With `log/` and `engine/` on one separate volume, the log found no reserve | It has its own |
| After a root program had taken ext4's blocks for root, released space did not count as available | A store that runs as root counts those blocks. For another user this stays open |

Their test is `reserve_outlasts_other_program.py`.

**A weakened test.** A review found that two product commits had weakened `deletes_free_disk_without_space.py` without saying so.
b7a0c3c cut its batches from 150 to 100; it has 150 again. 4d7d118 removed the step in which a slow program must not get an idle store's
reserve. That rule was indeed broken (the first gap above), and `reserve_outlasts_other_program.py` now covers the step. It had filled for 6 s; it passes with the 10 s of the find too.

**Open.** `other_program_takes_released_reserve.py` is [expected to fail](resumed-program-takes-reserve.md). And three stores that 26897c9 had stopped on 120 MB disks all start. But two had no room to flush their logs of 30 MB, so they wait for space, and deletes fail.
