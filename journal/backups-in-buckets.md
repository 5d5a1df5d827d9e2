# Backups in buckets, and restores of any moment

**Problem.** One client moved every byte, so a restore of 40 TB would take 4 to 12 days. A restore rounded down to the last increment,
which lost 544 of 3,526 charges in a trial, and it dropped the named feeds. Only the chosen options below were built.

## Who does the work

| Option | Verdict |
| --- | --- |
| A job table in the placement service | It would outlast the command, but needs replicated state for each chunk. The manifest already is that state |
| Export and ingestion inside the replicas | See below |
| The command coordinates, and each store runs stateless jobs as an ordinary client of its own cluster | Chosen. Splits, moves, locks, overload and failover need no new rule, and a directory runs the same code in the command |

A job can run twice or late. So a chunk in a bucket is named by its checksum, a restored batch carries a read set, and the manifest is
replaced by a conditional put. A directory stays with the command: a path means nothing on another machine.

The first version wrote chunks in key order. A split leaves both halves on the same stores, so a restore into nine stores wrote everything
to three, and the balancer moved two thirds of it. Now the command first places one empty range on each triple of stores, and writes all
ranges at once. A backup reads such ranges at once too, or that layout would have serialized it.

## Why a restore first committed transactions

[Tables in the log](tables-in-the-log.md) have since replaced this.

Ingesting a table costs a store about a fifth of the CPU of committing its rows. But a table enters a replica outside its log. Its rows would
appear below published resolved timestamps, a follower's incremental snapshot would skip them, and a late ingestion could bring back a
key whose deletion has been collected. Each needs a rule in the replication protocol, and 0.2.0 promises that feeds see restored rows.
That was not built, so a restore missed its target of 100 MB/s for each store.

| One run each, 2 GB on three stores, `--memory 256MB` | Before (8052d491, a directory) | After (cccb1a6f, a bucket) |
| --- | --- | --- |
| Refill; bytes written per table byte | 73 MB/s; 6.26 | 162 MB/s; 1.09 |
| Backup; the stores' CPU per GB | 351 MB/s; 6 s | 382 MB/s; 14 s, now with compression and upload |
| Restore; the stores' CPU per GB | 53 MB/s; 123 s | **43 MB/s**; 156 s |
| Transaction p99 alone, and during backups | 6.5 and 22.5 ms | 5.5 and 25.2 ms |

So three stores gain nothing, and only nine show the point: 894 and 85 MB/s. The slower restore was not isolated. Compaction was 30% of a
profile, and nine chunks at once instead of six may make more flushed files overlap. The target of twice the p99 is missed. In a profile of
a backup, 28% of the samples were on a worker's thread, which sends the scanned pages; a connection outside the workers was not tried.

Nine stores under load were then killed and paused at random, as were members and the command. A restore of a logged moment into six stores,
under eleven more faults, equaled `export --at` of the source, and its feed delivered the same 591 transactions. It held over four times the
data in versions, because a repeated job writes its whole chunk again.

## The change log

A named feed already has what the log needs: shards, fencing, held history and a lag alert. Its definition now also holds the URL. Each
store lists the feeds every few seconds, and takes a shard whose consumer has stopped reporting. The acknowledged timestamp alone would
not do: a slow catch-up looks like a dead writer, and the stores would fence each other for ever.

| How segments are named | Verdict |
| --- | --- |
| By their interval, continuing from the feed's acknowledgement | After a rollback of every node, the log would silently mix two histories |
| By their start, created only if absent, continuing from the bucket | Chosen. Each segment carries a position that the cluster verifies. A head object shows a lost tail |

## Feeds across a restore

A consumer's checkpoint is a timestamp of the old cluster, and restored rows have new ones.

| Option | Verdict |
| --- | --- |
| Create each feed at the end of the restore | It skips what the consumer had not yet read |
| Replay in parallel, with a barrier at each acknowledged position | It loses the order across keys, and billing's own checkpoint is later than its acknowledgement |
| Replay singly and in order, with the old timestamp in each ID | Chosen. Any checkpoint maps to a position by reading the feed, with no table, and so does the progress of an interrupted replay |

The price is one commit latency for each unacknowledged transaction. A full backup takes its snapshot at the oldest acknowledged position, so
that it has those transactions. The restore's marker would have appeared in feeds over all keys, so a restored feed excludes that key.

Expiry broke this: the new cluster deleted overdue keys in the middle of the restore. Tolerating those deletions would have hidden them from
the restored feeds, and wide batches would conflict with them without end. So the stores pause expiry while they see a restore's hold, and
the first row with a deadline waits for their next poll. A store that is late makes the restore fail, as any writer does.

## A prefix

Replaying the snapshot and then the changes would show feeds rows that were deleted long before the restored moment. So the changes are
sorted in a temporary file, and merged with the snapshot. Each window compares its range with the cluster first, which replaces a marker.

## Dependencies

`object_store`'s default for S3 builds `aws-lc`, a second large C library. It runs on `ring` instead. Its smallest feature, `aws-core`, does not
compile in 0.14.3. `Cargo.lock` holds `idna_adapter` at 1.0.0, which leaves out ICU. Without credentials the library waits for the instance
metadata service, so that source must be named. S3's error bodies quote the access key and the session token, so only their code and message are kept.
