# Frames with large transactions exceeded a small store's memory

**Found by** a model, while it [fixed paused calls](paused-call-keeps-large-transaction.md). A model's test of the other routes then showed the same for Rust clients.

**How it showed.** Forty feeds got three transactions with 4 MB of keys in two regions, at stores with `--memory 256MB`. Those have about 130 MiB after the commits.

| Consumers | Highest peak before | After |
| --- | --- | --- |
| `Feed` calls that replay and pause | 444 MiB | about 220 MiB |
| 60 Rust clients that replay | 476 MiB | about 210 MiB |

**Cause.** A frame has at least one whole transaction, and nothing charged it in time.

1. A `Feed` call reserved 3 MiB for a read, and its order buffer had no charge during the read.
2. A frame for a Rust client or another store was never refused. Tonic's encoder copied it, and kept a buffer of that size for the stream's lifetime.
3. Each worker queued its engine reads for all feeds at once, so the first worker's parts of all frames waited for the second's.

**Fix.** None of it changes an encoding.

1. A call charges each frame above its reservation on arrival. Without room, the values become placeholders. If that is not enough, the frame is dropped as if the network had lost
   it, and the call waits for room or for one of a few permits, for up to 60 s. The permits need no budget, so waiting calls cannot block each other.
2. A large frame that its client's budget or its link cannot take loses its writes, whose regions the consumer adds again, as for a frame above 32 MiB. A large reply is sent
   without a copy.
3. The engine reads of one frame run one after another.
4. While it drops frames, a small store returns the allocator's unused pages every 50 ms.

The first step alone gave 265 MiB at the called store, and 276 at those that answered its hedges. With the first three the called store still had 271, until a large frame had to
leave up to half of the budget free. The others then reached 245. A backlog of finished frames was the wrong guess for that: with `dirty_decay_ms:0` they had 148, hence the fourth step.

**Rejected.** Announcing a large transaction needs cluster version 6 and a new client, and the store would still read it to learn its size. A limit on the polls in
progress would have to assume 32 MiB for each, and would slow every ordinary replay. Truncating a batch after the worker has sent it is unsafe, since its region can then join a group.

**Cost.** While memory is scarce, a large transaction is read several times, and a dropped frame makes a call subscribe again. 120 calls at once took 19 s for 12 MB each, on four
shared cores. An unnamed feed of a Rust client gets a current transaction above 512 KiB 100 ms later for each refusal.

**Tests.** `replays_of_large_keys_exceed_small_store.py` and `rust_feeds_of_large_keys.py` in `tests/processes/limits`.

## Open

- A frame has no charge between the engine and its socket. With three clusters on four cores, one of ten runs of the first test reached 251 MiB, and the second test reached 233.
  So both may still fail at 244 MiB, and must stay below 305. The next step would be to let the engine's threads wait while finished frames do.
- Forty Rust clients that *follow* those commits took a store to between 229 and 302 MiB before the fourth step and to 250 with it, instead of 432 (`live_rust_feeds_exceed_small_store.py`). The rest is not explained.
- By the code, a current frame is never dropped if it is for a named feed, a backup or a `Feed` call. A call whose store lacks the replica gets a copy of its own. Dropping
  those would let paused calls delay a live feed.
