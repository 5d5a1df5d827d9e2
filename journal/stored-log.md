# Raft entries on disk

**Problem.** A leader dropped its entries when it hibernated, so 300 missed puts made the sources read 4.0 GB. A log-only replica
held its entries in memory, and stalled its region at 64 MiB. An offer with 256 MB of locks exceeded the frame limit.

| Option | Verdict |
| --- | --- |
| Keep the write-ahead log's segments, with an index | Not built. One entry of an idle region would pin every region's entries in its segment |
| Write every entry to RocksDB | Not built. It doubles the engine's writes, and almost no entry is read again |
| Write pages to the engine only when needed entries leave memory | Chosen. It costs nothing while followers are current, and checkpoints and seals already cover the engine |

A log-only replica applies its stored entries to the offered state, as the last step of its pull. So no complete replica has an
unapplied entry on disk, and the code that searches unapplied entries for changes needs no read.

Beyond the log, the source finds the missed versions in the change index. It still scans a region if the receiver's last commit and
resolved timestamp are both below the collection point. That holds for an idle region after the receiver's restart, once its leader has
changed or restarted too.

An offer carries one chunk's worth of locks. The receiver pulls the others by attempt, so the source keeps no state.

## Measurements

A store missed one put in each of 300 regions, with 93 MB of tables per store and `--memory 256MB`. Each figure is one run's `rchar` of
both sources. The run with ten times the data, and that of the old binary, met a full disk. So growth with the data is not measured.

| Case | Bytes read |
| --- | --- |
| The leaders kept running | 0, so nothing came from a file |
| Both sources had restarted, and used the change index | 0.51 MB |

## What failed

A former leader lacks the empty entry of an election that woke no replica, so it is just before the new leader's log. An offer now lets
it skip such entries. At first it acknowledged them like a snapshot, and a script with a slow link sent 20% more than was written.
Ignoring repeated offers changed nothing. The overhead ended when the follower stopped acknowledging the skip. Probably the
rejections of earlier probes had followed that acknowledgement, and restarted the entries in flight.
