# The cost of an idle region

**Problem.** Two million idle regions on 30 stores may take 1 core, 2 MB/s and 1,000 bytes per replica, and a stopped
store may cost 3 s of lag. The figures are in [performance-of-0.1.0.md](performance-of-0.1.0.md#region-count).

Every comparison here is from a shared 32-core machine at load averages of 50 to 200, so only large differences in
time count. Unless stated: 30 stores, 200,000 regions, a feed attached, and for the failover one store stopped under
the default mix. The variants of an idle comparison ran at the same time, three times. Every run is shown.

## Round interval

| `round_interval` | Idle cores | KB/s | Idle lag, ms | Failover lag, ms |
| --- | --- | --- | --- | --- |
| 50 ms | 1.23, 1.33, 1.34 | 655-661 | 162-175 | 1,016, 1,098 |
| **100 ms** | 0.82, 0.88, 0.95 | 337-339 | 307-322 | 942, 1,073 |
| 200 ms | 0.56, 0.62, 0.67 | 189-193 | 608-611 | 1,204, 1,335 |

An earlier single run at a lower load gave 1.07, 0.58 and 0.48 cores, and failover lags of 872, 881 and 979 ms. One
failover at 50 ms had 112 failed requests, whose codes were not recorded.

The idle lag is three rounds. The suspicion timeout dominates the failover lag. 50 ms exceeds the core and fails over no
sooner. 200 ms saves a third of the CPU time, doubles the idle lag, and uses half of the failover's margin to 1.5 s.

## Copyset width

Commit 363e739 has the switch `EXPERIMENT_LAYER_COUNT`. A layer of copysets gives a store two neighbors.

| Neighbors per store | Idle cores | KB/s | Packets/s per store | Failover lag, ms |
| --- | --- | --- | --- | --- |
| 2 | 0.36, 0.39, 0.42 | 114-119 | 131-139 | 1,327, 1,352 |
| 6 | 0.53, 0.53, 0.57 | 190-193 | 197-198 | |
| **14** | 0.79, 0.79, 0.79 | 341-361 | 320-344 | 942, 1,073 |
| 18 | 0.89, 0.90, 0.94 | 417-425 | 388-403 | |

A neighbor costs each store about 1 ms of CPU time a second. A first comparison, of one run each at different times, had
shown no gain from six neighbors (0.62 against 0.58 cores), and was noise. With two neighbors, two stores hold all of a
failed store's elections, and the lag is 330 ms higher. Fourteen stays: it fits the core, and also spreads a repair over
more sources, which was not measured.

## The form of a hibernated replica

Commit 363e739 has the switch `EXPERIMENT_KEEP_RAFT_GROUPS`, with which a hibernated replica keeps its Raft group, but
has no timer and is not visited. Three stores with 100,000 regions and one worker each. An import wrote every region four
times, 9 s apart, on both variants at once.

| | Stores' CPU time to wake, write and hibernate a region, µs | Resident bytes per replica |
| --- | --- | --- |
| **A plain record, with the Raft group dropped** | 152, 170, 168, 170 | 918 |
| The Raft group kept | 154, 141, 157, 166 | 4,871 |

Both build their groups in the first pass. After it, keeping them saves 9% of the CPU time, for five times the memory.
Not hibernating at all (`hibernation_delay = "1h"`, a third of the regions awake) took 2.57 s of one store's CPU time in
5 s, against 0.05 s.

A packed form, of varints that are decoded at each access, was not built. It would save about 190 of the record's 256
bytes, and is the largest remaining step towards 500 bytes per replica.

## Memory

A replica took 1,230 bytes after every region had been written. I guessed at the caches. jemalloc's heap profile, of six
stores with 200,000 replicas each, showed mostly memory that was no longer needed:

| Change | Gain by itself, per store |
| --- | --- |
| A checkpoint once the log has been idle for 2 s. The write buffer had kept the burst for up to a minute | 1,429 to 1,064 bytes per replica. A killed store served after 1.9 s instead of 5.7 s |
| Freed pages return within 500 ms instead of 10 s, from two arenas | Resident memory had exceeded the active pages by up to 250 MB after a burst. With 1 s: 1,045 to 905 bytes after a restart, together with the next row |
| Inboxes and the worker's vectors shrink after a burst | They had kept 18 MB, or 90 bytes per replica, after a restart |
| The record shrank from 288 to 256 bytes: one word for the locks, 24 bytes for the role | 64 bytes, because its size class was 320 |

What remains per replica: the record 256, the range's keys 70, the coverage map 67, the hash table 26, a leader's links 27
and the sessions' sets 17. The row cache adds 80 after the writes, and the program's own pages 135.

**`--memory 256MB` peaked at 313 to 343 MB** with ten times that data. At most 226 MB was allocated, and 130 MB was
freed pages. With those returned sooner and smaller caches, one run peaked at **547 MB** instead. That peak was not profiled.
The inbox of a follower that waits for a flush could hold 256 MiB, whatever the budget. With the queues sized from the budget
the peak was 272 MB, and with another 32 MiB taken from the caches 216 MB.

Gets that miss the caches also shared four threads with the scans of hot rows, and now have their own pool. Its gain was
not measured by itself.

## Mass elections

A restart of every node took 26 s, and leadership then returned for minutes. An election takes 130 µs of CPU time over its
three replicas, in a flat profile, so two million need 8 s of 32 cores. The rest was waste:

- **A rank's delay of 250 ms is meaningless behind a backlog of seconds.** Whichever voter reached a region first won it.
  On the loaded machine, six stores with 400,000 regions ran 728,624 campaigns for 465,551 elections. Lower ranks now wait while their own
  backlog is long and moving, which needs no message.
- **The bound on campaigns was an open loop.** A campaign expired after 250 ms, and another replaced it, although its messages
  were still queued. After the machine had stalled for 90 s, an idle cluster of two million regions stayed in an election
  storm until I stopped it five minutes later: the queues delayed the rounds, so the stores suspected each other. The
  bound now shrinks when campaigns expire.
- **An awake replica takes 3 KB**, and stayed for a second. A store peaked at 617 MB during a catch-up. One that has no recent
  writes now hibernates after 125 ms while thousands are awake, and the peak was 353 MB.

With the first two changes the six stores ran 403,393 campaigns, and 30 stores on an overloaded machine 1,145,035 for
1,116,914 elections. They were not measured apart, and the stall was not repeated. On a quiet machine, two million
regions then took 2,024,640 campaigns and 18 s, where they had taken 26 s, and no leadership was returning 11 s later. What
fills the 10 s beyond the elections' CPU time was not profiled.

**Failed: pacing the campaigns.** While a zone is stopped, the other regions' p99 is hundreds of milliseconds. I started
one campaign every 150 µs, so that requests would not queue behind them. In two alternating pairs, get p99 went from 414
and 656 ms to 635 and 207 ms, and the lag from 1.7 and 1.9 s to 3.9 and 2.4 s. It was not committed. Pacing cannot be
enough either: a leader confirms a read with one follower, and asks the other only one or two rounds later. So some reads
of every region wait 100 ms or more when a zone stops.

## A consumer's start

It took 4 to 10 s at two million regions. The gigabyte that it seemed to hold was mostly the benchmark's own, so the sweep
now runs consumers as processes. The profile was cache misses on spans, routes and the map from regions to spans.

| `torpor feed` to its first resolved timestamp, alternating | Time, s | Peak memory, MB |
| --- | --- | --- |
| Before | 4.3, 4.1 | 444, 445 |
| Eight consecutive region IDs per map entry, spans in chunks, and lookups in loops of their own so that misses overlap | 3.2, 2.6 | 379, 374 |

On a quiet machine, with 30 stores after a restart, it still took 4.8 s, and 5.2 s for a per-region consumer, against 5 s.
That is twice the consumer's CPU time above. The likely cause, not confirmed, is that the 245 route pages load one after
another, since each starts at the previous one's end, and half of them go through a relaying store.

A per-region consumer's 0.45 core was a symptom of the leadership that was returning: every election causes an extra round,
and every round a frame.

## A failover on written regions with random keys

The fault rows had only been measured on new clusters with generated split keys, so the sweep now ends with a pause of one store. At
2,000,000 regions the lag was 1,422 ms, against 1,491 on a new cluster under a light load. A zone, an isolation and a flapping store are still
measured on new clusters only.

That second quiet sweep also shows the spread between runs. The first had 0.66, 0.64 and 0.64 idle cores, and the second 0.88, 0.71 and 0.65.
The consumers started in 4.8 and 5.2 s, and then in 4.0 and 4.7 s. A restarted store served after 3.3 s, and then after 1.2 s. No change
in between aimed at these, so the goals of 5 s and 3 s are within the spread.
