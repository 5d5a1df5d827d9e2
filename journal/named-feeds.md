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

The collection point is one value, so a feed holds every key's history. Holding only its spans needs a point for each replica,
carried through splits, merges and snapshots, and a compaction filter and change index that expire by range.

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

## A wrong guess in the outage scenario

Its first version wrote the hot key and one other key in each transaction, and did not write 400 MB in 170 s. The history was not the
cause. The region was split between the two keys, so each transaction then locked the hot key across two regions, at about 490 a second.
With one key per transaction it writes 15,000 a second. A split by load does not consider the transactions that it cuts.
