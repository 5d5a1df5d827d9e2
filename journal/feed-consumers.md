# Shard modes, sessions and rights of named feeds

## Sharding by key

Shards followed the transaction's smallest key. With a request ID as that key, one row's changes went to different shards, and 85
of 200 keys ended stale in a mirror. Neither mode suits everyone: `key` divides transactions, and `transaction` reorders a key.
So there is no default. `if_not_exists` without a mode accepts an existing feed, which keeps deployed consumers running.

The mode must also be in a checkpoint. Otherwise shard 1 of 4 by transaction could position shard 1 of 4 by key, which is the
obvious migration, and would skip changes. Adding a field needed second copies of the stored definition, feed, table, update,
target and consumer. Instead the mode is bit 16 of the stored shard count, which is at most 256. Old records and checkpoints read
as `transaction`. The placement format became 3 only so that 0.1.0 refuses such a count.

## Sessions

A Python consumer reconnected with its name and checkpoint, which is also how a successor starts. It fenced that successor, or
undid a seek.

| Option | Verdict |
| --- | --- |
| Refuse a checkpoint of a replaced session | A successor that crashes before its first commit restarts from exactly such a checkpoint |
| Acknowledge before reconnecting, as a test | It races with the successor, and acknowledges unprocessed changes |
| A flag that resumes the checkpoint's session | A consumer that has no checkpoint yet still takes over |
| **The first response has the session, and a reconnect names it** | Chosen. Resuming needs no log entry |

That left the calls that fail before any response, which a paused store can run late. We first judged this harmless, since a
late first call only fences its own consumer. But a late `SeekFeed` skipped changes, and a late `DropFeed` or `CreateFeed` undid
a later one. The placement service already ignored late copies by their `request_ts`. The store chose that timestamp, so each gRPC
try was a new request. The caller can now pass it.

## Rights

A certificate names its feeds, as it names its prefixes. An owner stored with the feed would have needed identities, which
certificates do not have. The entry node does not know a feed's keys, so it attaches the caller's ranges to the request, and the
placement leader compares them before it fences anyone. Checking them after the attachment was simpler, but a misconfigured
certificate would have fenced the working consumer.

A consumer can still start ahead of its own feed's checkpoint and acknowledge there. That is the exactly-once pattern, and the
cluster cannot know what a consumer has processed.
