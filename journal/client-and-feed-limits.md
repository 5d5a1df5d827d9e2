# Recorded limits of the clients and of named feeds

**A late `--max-hold` after an outage (open).** With a limit of 90 s and all members down for 120 s, the shard failed 30
s after their return. A new leader sees a step of the timestamps, and after a restart of every member no monotonic clock
spans it. An outage and a forward step of the wall clocks then leave the same state. Failing a shard releases
unacknowledged changes for good, whereas failing it late holds no more writes than the limit allows, since nothing
commits without the placement service. So the step counts only once it is confirmed.
`shard_fails_at_once_after_an_outage_beyond_its_max_hold` expects its failure.

**A client without a cluster ID (no fix).** If a foreign store is the only endpoint that answers, the client sees
exactly what it sees when its own cluster's other endpoints are down. Refusing both would end the failover that the
endpoints exist for. A stub without the header sends nothing that a store could compare. The ID is the missing
information.

**Sharding by transaction (no broken promise).** Whole transactions and each key's order cannot both be divided among
independent shards: transactions on overlapping keys would all need the same shard. The mode must be chosen at creation,
and a feed of 0.1.0 keeps it because another mode would skip or repeat changes behind its shards' different checkpoints.
`if_not_exists` without a mode asks for no order, and with `key` it is refused.

**A gap in the Python client (no broken promise).** It raises `GapError` and skips nothing. A program continues by
reading its keys with `scan(at_ts=to_ts)` and consuming with `after=to_ts`, as the billing example does with the stubs.

**`CreateFeed` had no checkpoint (fixed).** The manual says that the API has a field for each flag. `from_checkpoint`
now shares the command's checks. Test: `test_feed_is_created_at_a_checkpoint`. A start slightly in the future, which
passed the leader's check against its bound, is now refused as for a plain feed.

**Holds below `admin` (the manual was inconsistent).** One page promised a hold to every backup and export, and another
only to `admin`. The product follows the second, since a hold can fill every disk. Without one, the command fails with
`too_old` and gives no wrong result. Both pages now say so.

**An abandoned named feed fills the disks (no broken promise).** A feed promises to keep every unacknowledged change, and an
abandoned one looks like a long outage of its consumer. A default limit would lose billing data, whereas a full disk refuses
writes and names the feed. Other keys' deletion markers stay because validation and snapshots rely on one point below which
deletions may be gone. Both are documented.
