# Many feeds of many regions exceeded a store's memory, and stalled its failover

## Found

By two models' independent tests of limits and of stress.

- 128 idle shards of 50,000 regions took 580 MB of a store with `--memory 256MB`.
- 150 idle `Feed` calls of 40,000 regions took 1,022 MiB of 512.
- With 128 shards of 20,000 regions, one store's failure gave 12 s of lag, and 18,000 wake-ups.

## Cause

Every shard subscribes to every region. A subscription kept a tree entry of about 80 bytes for each, and a `Feed` call also runs its consumer in
the store, with about 110 more. Nothing counted either.

After a failure, all consumers subscribe to the same regions at once. A worker served all those polls, and then all frames of a round, in one step.
The steps outlasted the timers of the elections.

## Fix

- A subscription keeps the members of its groups in a compressed bitmap. The epoch is kept once for each worker, since a region is detached
  from all subscriptions before its range changes. The timestamp at which a region joined matters only until its group passes it, so it is kept
  only until then, as one bitmap for each of at most 16 timestamps. Refusing subscriptions by their regions was rejected: at the old size, it
  would have refused a feed's 256 shards in plain use.
- A `Feed` call charges its regions to a budget of half of `--memory`, page by page. A starting call that does not fit gets `overloaded`, and a split
  ends no running one. The unnamed feeds share one account, so they leave at least half to the named ones. The budget of the calls' requests, an eighth of
  `--memory`, was rejected: with 1 GB it would refuse a single feed of 2,000,000 regions.
- A worker starts no further poll in a step that has visited 16,384 regions. The others wait in order, and a poll of up to 256 regions never waits.
- While other work waits, the regions that a poll adds stay pending, as bitmaps, and its frame advances the consumer's other regions. The worker
  applies them after the waiting frames, one subscription at a time, and at least one in each round. A poll's removals apply at once, so no frame
  continues an earlier subscription of a region.

| Case, one run each on cores shared with builds | Result |
| --- | --- |
| 128 idle shards | 162 MB |
| `Feed` calls of 40,000 regions | 27 accepted, 189 MiB |
| A store fails under 128 shards | 0.8 s of lag, one campaign for each region, and no wake-up. 0.3.0: 12.1 s, and 13,142 wake-ups |

The bitmaps also make a failover cheaper, and the changes were not measured apart.

## What failed

With 256 shards of 60,000 regions and one worker for each store, two runs each:

| Design | After a store's failure |
| --- | --- |
| Slices alone | The elections ended in time, but both survivors stayed saturated for the 12 s of the run. One lag was 12 s and rising |
| Also an empty frame after 500 ms, against timeouts, and priority for a consumer's next poll | The same. One lag was 9.5 s and rising |
| Pending additions | The survivors were idle again after about 5 s. The measuring consumer lagged by 1 s, and about half of the shards by over 3 s |

The wrong guess was that timeouts and new subscriptions sustained the load. It was probably the hedges: a frame that waited behind added regions
stalled the consumer's groups, so it added those regions at the other store, whose frames then waited too.

## Not covered

A region that follows no group, because it is awake or has no leader, cost each subscription about 80 uncharged bytes, until its cursor was [packed](leaderless-regions-exceed-memory.md). A failover's
work still follows shards times regions, so the case above exceeds 3 s. Its expected failure is `hundreds_of_feeds_stay_fresh_if_a_store_with_one_worker_fails`.

## Tests

`limits/idle_feeds_of_many_regions`, `limits/feed_calls_of_many_regions`, `deferred_polls_of_many_consumers_lose_no_write_across_a_store_failure`,
and the unit tests of `feed/groups.rs`, `feed/additions.rs` and `feed/poll_queue.rs`.
