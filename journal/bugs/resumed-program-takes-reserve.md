# A program that resumed its writes took the reserve

**Found by** a model's independent test of the reserve. A program filled the disks, paused for 6 s, and then kept writing. After the next delete it
got every store's reserve, and deletes never freed the disks.

**Cause.** A store checked for such a program only once, when its disk became full. From reading: that check also gave a program that never
stopped 64 KiB every 1.5 s, so all of an idle store's 24 MiB in ten minutes.

**Fix.** The check starts again when the last byte goes while the engine is idle, and neither the log nor the reserve has grown by it.
Starting it at every loss of the last byte would let a store's own deletes keep the reserve from its flush. After 30 s, steps are released only for an engine with work.

**Tests.** Those in `store/release_timer.rs`. In two traced runs of the original script, each store kept 23.5 of its 24 MiB, and writes resumed 11 and 16 s after
the program's end. Two of three other runs still failed. Its pause ends near the stores' first compaction, and it allows 20 s.

**Open.** A program that *begins* during a flush or a compaction gets what has been released, which is all but the emergency part. RocksDB creates and
truncates its own files, so the reserve's blocks cannot be handed to them. Releasing half at a time would help once, and only with a reserve of twice
the size. `other_program_takes_released_reserve.py` now forces that moment, and is expected to fail.

Releasing a step inside each `write` that fails was considered too, since the program now [defines that call](sync-without-space-stops-node.md#a-quota-that-engine-exceeds). It would narrow the race,
but not end it: a file system gives freed blocks to whoever asks next. The other program would also get each compaction's input files, so every compaction would consume reserve that
nothing restores. Only table files that are never freed, but overwritten in place, could outlast such a program, and RocksDB has none.
