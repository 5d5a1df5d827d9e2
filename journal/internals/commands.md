# Details of the commands and the nodes

These timings and special cases supplement the manual.

## Feeds

- `feed status` subscribes to the feed's regions once, so its cost follows their number, and it takes about 4 s if one has stalled.
  It compares up to 16 stalled regions. `resolved_ts` is null if no replica of the blocking region answers. A consumer reports its
  progress twice a second, and a new placement leader starts without reports.
- A store that is cut off from running stores of two zones ends its `Feed` calls. It refuses new calls and acknowledgements at once
  if it has also had no timestamp for 2 s.
- A feed beyond a store's limit uses other replicas. It ends with `overloaded` if every replica of a region refuses it for 2.5 s.
- The stores select a shard's changes, so N shards together transfer one feed. Each shard still polls every store, and its initial
  scan visits every row.
- A consumer holds about 128 MiB to restore the commit order. The Rust client keeps polling while the application is busy, up to 64 MiB more.
- A drop or a seek that follows a later acknowledgement takes effect only if its caller still waits. The shards' acknowledgements
  and new consumers wait for its repetition, for at most 2 s.

## Bulk commands

- An import or a restore stops waiting for a store that is down, or stays behind for 10 s, for the next 30 s.
- An import counts as suspended after a pause of 0.5 s.
- An import or a deletion reserves hot keys 64 at a time. If its round trip outlasts the reservation, the next one lasts twice as
  long, up to 8 s. A command that needs longer fails with `conflict`.
- Memory does not grow with the data, except for the route cache and a backup's list of chunks. A chunk has up to about 50 MB of records.
- A restore starts over from a copy of the backup that has other chunks.
- For the rate of `verify`, a key costs 32 bytes beyond its size, and a region at least 1,000 bytes. Canceling `VerifyReplicas` ends the comparison.

## Status

- The list of contended keys is incomplete if a store with conflicts has not answered within 400 ms.
- The status page shows `No data` after 2.5 s without an answer. Its map has at most 1,024 cells, and locates up to 8,192 awake leaders per store.
- A node drops new log lines beyond 8,192 unwritten ones.
- `Admin` streams report their progress ten times a second.

## Nodes

- A store counts for `ok-to-stop` once it has been healthy for 2 s, no replica lags by over 2 s or waits for a snapshot, and its disk
  has room for deletes. The target of a move in progress counts as a voter. Before a member stops, a store of each region must reach another member.
- While a name lookup is slow or fails, nodes and clients dial the name's previous addresses.
- A feed subscription and a transaction's recorded outcome are protected by their random IDs, of 64 and 128 bits.
- `checkpoint_bytes` defaults to at most a 32nd of the log's file system. A log above 1 MiB also starts a checkpoint every 20 s, and after 2 s without writes.

## Memory

| Part | Share of `memory` |
| --- | --- |
| The engine's buffers and caches, and recent writes, in the ratio 5:1 | Three quarters less 112 MiB, and at least one quarter |
| The queues of the workers and of the log | Up to one eighth, and at least 16 MiB each. A store refuses requests when one is half full |
| [Clients' requests and responses](flow-control.md#memory) | One eighth, and at least 80 MiB |
| Replicas | About 600 bytes each, and 3 KB more while awake |

Under large writes, a write buffer can reach 40 MiB on any store, and each worker keeps up to one queue's size for live feeds.

## The disk reserve

The reserve has the size of the store's data plus 4 MiB, up to that of two compactions. It is at most 64 MiB while the data takes
under a 32nd of the file system. Each separate mount has its own.

A store is full once its free space, with the reserve, is less than the log plus the data up to `--memory`, or 1.5 reserves if that
is more. A store that catches up pauses its snapshots when only the space for one compaction is left. If a store has had no space
at all for 10 s, deletes continue without it.

## JSON output

`status`:

```json
{"cluster_id":"…","health":"healthy","problems":[],"confirmed":true,"blocking_region":null,
 "stores":[{"id":4,"zone":"zone-a","address":"…","http_address":"…","state":"up","up":true,"replicas":4,"leaders":2,
            "condition":"up","resolved_lag_ms":210}],
 "placement":[{"id":1,"zone":"zone-a","address":"…","http_address":"…","state":"up","up":true,"leader":true}],
 "regions":{"total":4,"hibernated":3,"active":1,"leaderless":0,"under_replicated":0,"without_majority":0},
 "contended_keys":[],"contended_keys_incomplete":false}
```

These are the JSON results of `node list`, of `ok-to-stop`, and of `drain` or `remove`. `bytes` is an estimate before compression.

```json
{"id":4,"role":"store","zone":"zone-a","address":"…","http_address":"…","state":"up","up":true,"down_ms":null,
 "membership":"active","disk_stalled":false,"disk_full":false,"replicas":4,"leaders":2,"bytes":1200,"writes_per_s":0,
 "neighbors":2,"incoming_moves":0,"outgoing_moves":0}
{"ok":false,"reasons":["…"]}
{"id":4,"complete":true,"remaining_replicas":0,"blocker":null}
```

`split`, `merge`, `move` and `transfer-leader`:

```json
{"region":7,"epoch":3,"start":"a","end":"b","stores":[4,5,6]}
```

`recover --placement` and `--restored`: each line has one of these values of `type`:

- `lost_majority` has a region's `start`, `end` and `region`, and `lost_store` has a store's `id`.
- `placement` has `survivor_ts`, `regions` and `history_ts`.
- `feed` has `name`, `shard` and `acknowledged_ts`.
- `txn` has `id`, `spans` and `commit_ts`, which is null after a rollback.
- `gap` and `earlier_gap` have `from_ts` and `to_ts`.
- `members` has the new `ids`, and names the feed to drop in `hold`.
- `rollback`, only with `--restored`, counts the dropped replicas in `outdated_replicas`.

`verify`:

```text
{"type":"divergence","region":2,"start":"b","end":"c","store_ids":[5],"keys":1,"first_keys":[{"key":"b1","read_ts":"…","versions":[{"store_id":4,"commit_ts":"…","value_hash":"…"}]}]}
{"type":"unchecked","region":3,"start":"c","end":"d","store_id":7,"reason":"the store does not answer"}
{"type":"summary","verified":false,"read_ts":"…","regions":4,"rows":2,"bytes":14,"divergent_regions":1,"unchecked_replicas":1}
```
