# An independent check of the promises

The fault suite and the simulator share their authors, and so their assumptions, with the code. This check uses a separate
recorder and checker, in Python on generated gRPC stubs. A model that wrote none of the code wrote them, from the
documentation and the `.proto` files. They are not in the repository.

**It found no wrong answer, no lost write and no lag above 3 s.**

## Promises

| Promise | What the history must satisfy |
| --- | --- |
| Durability | After a SIGKILL of every process, each replica returns each key's last commit. A replay of the feed has every acknowledged commit. |
| Fresh reads | A get at a named replica is at least as new as every write acknowledged, and every version read, before it began |
| Strict serializability | Every snapshot get, multi-key get and paged scan equals the commits replayed to its timestamp. Read sets, ranges and conditions hold at the commit timestamp. Timestamps follow real time. Eight accounts keep their total. |
| One outcome | Concurrent duplicates, retries, late resends and all feeds agree on each transaction's outcome and timestamp |
| An exact feed | Ordered, per-region and compact consumers, dropped and resumed at random, get each change once, in order, with its old value |
| Resolved timestamp safety | No resolved timestamp of a stream, region or group decreases or overtakes a change |
| Named feeds | Each of two shards has exactly its transactions. The stored checkpoint lies between the confirmed and the sent acknowledgements. A replaced consumer cannot acknowledge. |
| Resolved timestamp freshness | An ordered consumer in each zone lags by at most 3 s. After a lost majority or a fault of its own store, that counts from when the nodes are ready again. |
| Silence | For 4 s of reads and feeds without writes, with all stores up and with one down, the stores' metrics show no region message and no wake-up |

Not checked: network partitions, loss of unsynced writes, old or damaged disks, bulk commands, disaster recovery, initial
scans, `Batch` and the Rust client.

## Method

Between 56 and 80 clients use 42 keys in at least about eight regions of a local cluster. They run transfers, blind writes
to four keys across regions, conditional commits, write-skew and phantom transactions, and single-key snapshot reads beside
writes to other keys of the region. Regions split and merge during the faults, and with six stores they also move.

| Scenario | Stores | Faults |
| --- | --- | --- |
| Mixed | 6 | SIGKILL, SIGSTOP or SIGTERM of a store. SIGKILL or SIGSTOP of a zone, a placement member or four random nodes. SIGKILL of every node. |
| Locks | 6 | One member, usually the leader, is down for 8 s and a store for 3 s, while 32 clients write the four keys |
| Missed splits | 3 or 6 | A store misses splits, and returns just before or after a store of another zone fails. One variant adds missed merges, a 64 KB checkpoint interval and a restart of the third store. |

The cluster and the recorder shared four cores of a busy 32-core machine, so the load was light: about 400 to 1,600
requests a second. Each run injects faults for 45 to 150 s.

To show that each check can fail, a history was corrupted in 26 ways, one at a time: a snapshot read that is one version
old, a missing row, a duplicate feed event and so on. The intended check rejected each of them.

## Counts

| | Before the last fixes | After them |
| --- | --- | --- |
| Runs | 10 | 3 |
| Commits | 240,076 | 47,576 |
| Transactions whose outcome was returned more than once | 57,007 | 11,479 |
| Commits known only from the feed | 590 | 114 |
| Reads | 912,097 | 192,102 |
| Single-key snapshot reads among them | 512,571 | 108,110 |
| Feed changes compared | 1,829,690 | 364,935 |
| Faults | 209 | 41 |
| Completed splits, merges, moves and leader transfers | 672, 541, 322, 182 | 126, 94, 63, 43 |
| Largest lag | 1.57 s | 1.37 s |
| Load average | 27 to 109 | 9 to 29 |
| Violations | 0 | 0 |

## Findings

- **Discarding a replica is barely covered.** Sampled metrics show 1.4 million lock waits and 1,081 installed snapshots, but
  one discarded replica. Kills and pauses rarely reach that path, so the evidence for it is the simulator's.
- **A store that resumes from a pause can close a client's connection** with GOAWAY `too_many_resets`. The HTTP/2 library
  allows 20 streams that were cancelled before it accepted them, and calls that timed out during the pause exceed that. The
  other calls on the connection fail and must be resent. No answer was wrong. The limit was then raised to the connection's
  1,024 streams; the check was not repeated for that.
- **A read at a named store fails with `invalid_argument` once that replica has moved.** That is documented as "or fails", but
  the code otherwise means a malformed request, and this one succeeds after the client looks up the region again.
- One final read was not made, because the recorder had not yet reconnected to a restarted store. The key's other two
  replicas were read.

## Repeated at commit 190c305

Another model that wrote none of the code wrote a new recorder and checker. **At this commit it found no violation** of the
promises above.

**Method.** Six stores with default settings and 600 initial regions ran under faults for 240 s. The load was contended
transfers and phantom transactions through the Python runner, blind and conditional writes, `Batch`, resent commits, and
fresh, past and bounded-staleness reads and scans at every store. Ordered, per-region, initial-scan and two-shard named feeds
ran beside two `torpor feed` processes. The ordered and named gRPC feeds resumed from checkpoints. A store, the placement
leader or a zone was killed or paused, or a store was stopped, one fault at a time. Once, every node was killed. The checker
compares a final replay of the feed with the requests and their outcomes, and then every read and feed with that replay.
The history was also corrupted in 14 ways, and the intended check rejected each.

| | |
| --- | --- |
| Commits | 88,832, with 4,500 transfers and 776 known only from the feed |
| Transactions whose outcome was returned more than once | 7,255 |
| Reads | 104,298 |
| Ordered feed transactions compared | 1,011,538, in 322 subscriptions |
| Acknowledgements of a replaced consumer | 112, all fenced |
| Faults | 39 |
| Completed splits, merges, moves and leader transfers | 132, 105, 81, 71 |
| Largest lag at eight consumers, counted as above | 1.16 s |
| Region messages and wake-ups in 5 s without writes, with all stores up and with one down | 0 |
| `torpor verify` | 623 regions, none divergent or unchecked |
| Load average, with cluster and recorder on four of 32 cores | 24 to 56 |

**Findings.** Three runs on an earlier build, with 179,755 commits, had no wrong answer either. Two of them failed the lag
check, with 4.3 and 5.7 s at the Python consumers, while `torpor feed` stayed below 1.3 s. The second of those timed the
recorder's garbage collections, and each stall coincided with one. The final run disabled that collector, and kept the
limit and the workload.

**Not covered:** network partitions, overlapping faults in several zones, loss of unsynced writes, old or damaged disks, clock
steps, TLS, bulk commands, disaster recovery, compact delivery, sharding by transaction, the Rust transaction runner, and
overload or scale. The load was about 800 successful operations a second.

## Commit 931780e

A new recorder and checker, on generated gRPC stubs, ran six stores for 185 s. The load stressed the rewritten validation of read
ranges: transactions scanned a range in a busy region, waited up to 3 s, and committed, beside inserts and deletes in those ranges.
It found no violation, and rejected 13 corrupted histories.

| | |
| --- | --- |
| Commits, reads, resends | 80,896, 62,126, 4,723 |
| Range transactions that committed, and that conflicted | 13,361, 5,698 |
| Kills, pauses, crashes of every node | 13, 13, 1 |
| Splits, merges, moves | 41, 31, 31 |
| Largest lag under minority faults | 1.02 s |
| Largest lag before any fault, probably a consumer's start | 2.10 s |

Another 65 s with ranges of 4,700 rows passed too. **Not covered:** partitions, power loss, disk and clock faults, history
collection, reservations, named feeds, bulk commands, disaster recovery and scale.
