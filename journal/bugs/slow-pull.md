# One pull took a round trip and a sync for each small chunk

**Found by** the simulator's recovery check, in several long runs (seed 2018645 at 26897c9).

**How it showed.** With chunks of 300 bytes, a replica that had missed 1,600 writes refused reads for 46 s after the last repair. With the
default of 1 MiB, the same limit is 5 MB/s at a round trip of 200 ms, by calculation.

**Cause.** Each request needs the previous chunk's cursor. A worker allows 16 chunks in flight, but one region could use only one of them.

**Fix.** A pull doubles its chunks while one takes at most twice as long as its fastest, plus 50 ms, and halves them otherwise. The pulls of
a worker divide its 16 chunks among them, so many pulls at once behave as before. A voter's chunk has at most 4 MiB, and a learner's still 256 KiB.

[Overlapping the steps](../catch-up.md#a-slow-pull) had been estimated to gain a factor of three, which is too little. A fixed larger chunk would
fill a slow link's queue for seconds.

**Cost and limit.** A single catch-up can log records of 4 MiB instead of 1 MiB; the effect on other regions' latency is not measured.
The gain is at most a factor of 16, and of 4 with the defaults, so a large enough backlog still exceeds any fixed time. Random seeds have fewer long
pulls than before. The scripts that need a pull of 46 s now start with chunks of 19 bytes.

**Tests.** `replica_that_pulls_400_writes_in_chunks_of_300_bytes_passes_the_recovery_check` and the same for 1,600, which were expected failures.
