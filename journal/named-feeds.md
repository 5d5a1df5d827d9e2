# Named feeds

## Problem

Billing must see every write exactly once across its own outages. An unnamed feed can resume only within the history
retention, has one consumer, and gives neither the rows that already exist nor the value that a write replaced.

## Where the checkpoints live

| Option | Verdict |
| --- | --- |
| Hidden keys in an ordinary region | The collection point is decided by the placement service, so creating a feed would need a protocol between two Raft groups. Not built. |
| The placement state, validated by the leader before it proposes, like a directory change | One entry in flight at a time, shared with splits and joins. A collection point in flight must also block it. Not built. |
| The placement state, validated when the entry is applied | Chosen. The point is lowered to the feeds when it is applied, so both orders of the two entries are right, and acknowledgements pipeline. |

## Holding only a feed's own keys

At first the collection point was one value, so a stalled feed on one prefix kept the history of every key.

| Option | Verdict |
| --- | --- |
| A point for each replica, carried through splits, merges and snapshots | The engine's keys have no region, so the compaction filter would need a table of all regions, and each move of the point would visit idle ones. Not built. |
| Replace the point with a function of the key | Three rules rest on collected deletions: discarding a replica that missed one, repeating a chunk, and the conflict of an old read set. Each would need a range. Not built. |
| Keep the point, and add *span points* that drop only overwritten versions | Chosen. Those three rules are unchanged. The cost is that deletion markers wait for the oldest feed. |

Span points are a step function with two steps for each range of a feed. They merge by the maximum, so their order of arrival
does not matter. A snapshot chunk carries the sender's, and the receiver logs them before the chunk. Otherwise a moved replica
could serve a history with holes. The log has a new command for them: replaying an old `Collect` entry with the new rule would
refuse a later `Create` that had succeeded.

The collector does not know the keys of its garbage, so it counts a flush twice: when the highest span point passes it, and when the
collection point does. In the engine's test, 10 MB of history of which a feed holds 2% falls below 0.9 MB. `retained_bytes` still
counts every key, because a group of the change index has one size.

## Fencing

A consumer's session is a timestamp that it takes before it attaches. A counter in the state would need a separate token to
recognize a retry, and a delayed copy of an old attach would fence the live consumer. The first draft gave a seek the session
`max + 1`, which a later request's timestamp can equal. A flag now says whether the session belongs to a consumer.

The session and the shard are inside the checkpoint. So `feed ack NAME CHECKPOINT` is fenced too, and one shard's checkpoint cannot
skip another's changes. The cost is that an operator cannot acknowledge a checkpoint of a replaced consumer, and must seek.

One timestamp for each shard, `retained_ts`, covers `--retain`, a consumer that starts behind the checkpoint, and a seek.
`--max-hold` is measured from it. Measured from the acknowledged timestamp, it would fail a feed at once after a seek within
`--retain`.

## Shards, old values and status

- The change index now holds each version's partition hash, 4 bytes, so a shard's catch-up reads only its own versions. The
  initial scan uses a get per row instead, because a hash in every scanned version would also enlarge the row cache.
- Old values are read when the feed asks for them. Recording them at commit would make applying an entry read the engine.
- The status subscribes with a filter that selects nothing. Showing the consumer's own frontier would say nothing once the consumer
  is down, which is when it is needed.
- Retained bytes come from one size record for each group of the change index, which expires with the group.

## Catch-up

All figures are from a 32-core machine with a load average of 50 to 140 from other work, so the CPU times say more than the rates.

| Replay of the Remora mix, 550 bytes per transaction | Store CPU per transaction |
| --- | --- |
| From the write buffer (`perf`, 113,000 transactions) | 8 µs |
| From table files (`perf`, 86,000 transactions, `--memory 128MB`) | 19 µs |
| `feed-throughput` right after an overload, 2 MiB per task: the Rust client, then four `Feed` calls | 119 µs, then 55 µs |
| The same with 512 KiB per task | 152 µs, then 31 µs |
| `feed-throughput` without an overload, 512 KiB per task | 22 µs, then 24 µs |

I first blamed the 119 µs on hedging: a frame that takes 500 ms makes the consumer ask the other two replicas for the same changes.
So a task now reads at most 512 KiB. The figure did not fall, because the cause was in the scenario: the requests that the overload had
queued still ran during the first replay. It now waits for their timeout. The smaller task stays, on the weak evidence of the second
replay's two single runs. A read also skips the write buffers that are outside its interval, which was not measured by itself.

From table files, the cost is one RocksDB get per version, and the filters hold rows, so a hot row's get probes every file that has the
row. The next steps are filters on whole keys, or values in the change index, which makes a replay sequential and doubles the
history's disk space. Neither was tried.

### Selecting a page

A bucket of the change index spans 4 s and is in key order, so a page of a hot key's changes is selected from a hundred times as many
entries. Each candidate went into a B-tree of sets, with two allocations, and a row's entries arrive newest first, so none was
skipped. Candidates now go into one vector, which `select_nth_unstable` halves, and versions are read 32 at a time with `MultiGet`.
The two changes were measured together, in one run each, at a load average of 47 to 97.

| Replay | Before | After |
| --- | --- | --- |
| `feed-outage --history 800MB --memory 1GB` | 56,000/s, 22 µs of catch-up CPU each | 136,000/s, 6.4 µs |
| `feed-throughput`, 297,000 transactions, `--memory 512MB`: the Rust client | 189,000/s, 8.8 µs of cluster CPU | 177,000/s, 8.9 µs |
| The same through four `Feed` calls | 310,000/s, 11.5 µs | 297,000/s, 11.8 µs |

So it gains nothing for the Remora mix, whose versions rarely share a block. The table also shows that the earlier
80,000/s came from the machine's load: the old code already passed 150,000/s. Version sizes in the index would allow an exact page
before any lookup, but need a new format, and were not tried.

### At full size

On a quiet machine the Rust client replayed 289,000 transactions/s, four `Feed` calls 684,000, and a resume beside 10 GB 181,000.

The resume's latencies were useless. Only 76,000 of 110,000 operations/s were served, also before the catch-up, and the median was
1.4 s. The cluster saturates at 260,000, so the probable limit is the generator's default of two threads, and the scenarios now use six.
That is unconfirmed: a second run with six threads, at a load average of 58 to 93, was overloaded too, and caught up at only 34,000/s.
A third, at 9,000 transactions/s and a load average of 43 to 55, caught up at 3.6 times the live rate. Its p99 rose by a factor of 1.7 for
transactions and 2.0 for reads, and its medians by 6, all from an already overloaded level. Nothing limits a catch-up's share of the CPU.

Two runs of `feed-outage --history 4GB` at a load average of 70 to 99 were stopped after 240 s, the second during the move. A move
now takes 48 MiB/s, which explains the 54 s at 2 GB. Put latency there rose from 2.7 to 4.6 ms, but from 0.77 to 0.87 and from 1.0 to
1.3 ms in two runs at 800 MB, so some of it may be noise. A scan was 3.3 to 3.9 times slower in all three: it takes 16 steps and a
seek for each row.

## A wrong guess in the outage scenario

Its first version wrote the hot key and one other key in each transaction, and did not write 400 MB in 170 s. The history was not the
cause. The region was split between the two keys, so each transaction then locked the hot key across two regions, at about 490 a second.
With one key per transaction it writes 15,000 a second. A split by load does not consider the transactions that it cuts.

## The resume's load saturates the cluster

The guess was that two load threads had limited the resume benchmark to 19,000 transactions/s. That was wrong. With six, on a quiet
machine and 1 GB, the first second served 29,459 transactions, and the mean then fell to 14,400, at 268 µs of server CPU per operation. There were 127,000
conflicts and 2.7 million `overloaded` refusals in 62 s. The lag reached 3,277 ms before the catch-up began. No answer was wrong.
Contention on the hot keys is a suspect; the run was not profiled.
