# Details of the architecture

These details complete [the manual's overview](../../docs/architecture.md), in its order. The code has the current constants.

- **The timestamp leader.** A killed leader is replaced at once, a silent one after 300 ms, and one with slow links or a slow disk within 3 s.
- **Relays.** A relay keeps no timestamps, and its failure costs one retry of 150 ms.
- **Validation.** A worker thread never reads the disk. If validation needs a row that is not in memory, another thread reads it, and the leader completes that result with the writes that have followed.
- **Resolving locks.** In a busy region, a resolution's entry shares the append of the next one, unless a transaction needs the key or a round begins first. A reserved read that has waited for the lock gets the new value at once.
- **Add locks.** The leader turns a committed add into a put once no other lock can commit below it, so each version is the sum up to its timestamp. A get that meets add locks becomes a snapshot read.
- **Expiry.** Each region's state has a time before which none of its keys is due, and each worker indexes its leaders by that time. So a region with nothing due has no timer. A leader keeps its earliest deadlines in memory, and refills them by a scan of the region. It deletes a due key through the log, so replicas and feeds agree on the moment.
- **The log.** The store flushes RocksDB periodically and truncates the log, so a restart replays at most about 20 s of writes.
- **Balancing.** The scheduler rebalances a store that is more than 8% from its share. Busy replicas report the CPU cost of their reads and writes, and a store with 25% more than the mean sheds hot replicas or leaders. With four or more stores in each zone, the scheduler also gathers each store's hot regions on four of its neighbors, so that more messages share a packet.
- **Catching up.** A leader moves the entries that an absent follower lacks to RocksDB, within 1% of the disk, and reads them back when the follower returns. A replica that is too far behind for that log pulls only the versions that it lacks, which the source finds in the feed's index. If the majority needs that replica, it votes and acknowledges new entries while the data is still arriving. A new replica's range is empty, so its store collects the data in one table file, ingests that, and only then logs the replica.
- **Two steps of an upgrade.** A finalization first prepares and then activates a version. With one step, a follower could log a new kind of entry and then be downgraded.
- **The tick.** The tick is 0 to 4 ms. It follows the number of busy connections, the measured CPU cost of a packet, and the machine's load.

## Garbage

A store estimates each table file's garbage, and compacts the worst files first, at up to 32 MB/s:

| The store | Compacts a file once its uncompressed garbage exceeds |
| --- | --- |
| Was written within the retention | A quarter of the file's size |
| Was not | A 32nd of it |
| Has a full disk | Zero, without a rate limit |

Every file is also rewritten after 30 days.

## Disk capacity

A store's *capacity* is what it can hold before it refuses new data. The stores of a zone get equal shares, except that
none is filled beyond half of its capacity. Once the whole zone is over half full, all are filled to the same fraction. So
replicas leave a disk that is small, or that another program fills. Repairs and drains stop at 95% of a target's capacity.

Each store keeps a *reserve* in the file `TORPOR-RESERVE`, of up to a 32nd of the file system or 24 MiB, whichever is more.
The store releases it when needed, so that deletes and compaction work even after another program has filled the disk. The
reserve counts in `df`, but not toward `disk_full_percent`. A store on a small disk can be full below that percentage,
because it keeps room for a compaction.

## Refused starts

A node exits with the reason, and changes nothing, if its port is in use or its certificate is unsuitable. It does the same
if its directory is locked or has another role or zone, or if most of its endpoints answer for another cluster.

## Slow stores

A store is *slow* if its typical delay over 2 s is five times the longer delays of most neighbors, two of which have as much load. It gives
up its leaderships and reads, unless a zone is down. `torpor_slow` is then 1, and `torpor status` names the condition:

| Condition | Least delay | Usual cause |
| --- | --- | --- |
| `slow_cpu` | 45 ms for a round of checks | Another program, a CPU quota or swapping |
| `slow_syncs` | 90 ms for a log record | A failing or shared disk |
| `slow_disk_reads` | 45 ms for a get | The same |
| `slow_network` | 90 ms for every round trip, whatever the load | Its link |

The store takes work again 4 s after the delay ends, or up to 64 s after repeated relapses.

## `torpor top`

The rates are estimates from about 200
samples per second and worker, so small ones are imprecise. They count tries, and a scan's page counts once, at its first key.
A key in a request with more than 8 keys counts less.

## Late requests

After a `conflict` of a drop or a seek, the feed's consumer waits up to 5 s for the repetition. A create gets `conflict` after 10 minutes,
and an `Admin` change after its timeout or a failover.

## Sources of a feed

Recent writes come from memory, and
older ones from a time-ordered index.

## Relays

In a zone of more than 24 stores, requests pass through *relays*: stores that forward the requests of a group in one frame.
A relay keeps no timestamps, so its failure costs only one retry.
