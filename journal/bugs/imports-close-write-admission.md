# A store that was catching up refused small writes

**Found by** repeated runs of `node_with_an_old_disk_sets_it_aside_and_rejoins` on starved cores.

**Symptom.** In 5 of 32 runs, the newest store answered a write of 2 KB with `overloaded`.

**Cause.** A build that put the admission's state into the error failed once in 12 runs, six at a time on two cores. Every window had
room, and the engine's backlog was critical. The member that was killed at that time, the first suspect, had no part in it.

Writes are refused once the buffer behind a flush is an eighth over its size, and snapshot imports waited only once it was full. That
eighth is 0.2 MB with `--memory 64MB`, and 1 MB with 256 MB. Four threads each add a chunk of 1 MB after their wait. So imports closed the
admission for a whole flush, whose thread has a low priority.

**Fix.** Imports stop 8 MiB below the level at which writes are refused, and that level is at least 12 MiB.

A lower limit for imports alone was the first idea. One round of chunks exceeds a small store's whole buffer.

**Cost.** Below about 300 MB of `--memory`, a write buffer can reach 12 MiB before writes are refused. Up to about 1 GB, imports wait
earlier for a flush.

**Tests.** `imports_behind_a_slow_flush_leave_room_for_writes`. The original test passed 40 of 40 runs, eight at a time on two cores.
