# Causes of the lag and the collapse at full size (commit 69b54d75)

*Traced*: read in the code, and consistent with the samples. *Reproduced*: the named script fails, and passes with `--control`.
*Inferred*: neither. Times count from each run's start. The fixes are proposals.
[The runs](full-size-run-of-0.4.0.md) have their own entry. A script joins `tests/processes` with its fix.

## 1. A consumer waits for the slowest region

Its 22,000 regions span all stores. Steady lag was 0.5 s at the median store, 1.2 s at a zone's worst, and 0.8 s at consumers.

**Delivery is not the cause (traced).** Polls already have their own connection, thread and queue priority, wait at the store, and use any
replica. Pushes would save packets, and fewer stores per consumer would affect fewer consumers. Neither lowers the worst lag, since every
replica's resolved timestamp comes from the leader.

**a. A lock's age adds to the lag (reproduced: `old_locks_double_the_lag.py`).** With slow decisions, stores lag 0.39 to 0.53 s with transfers, and 0.17 to 0.28 s without.
A lock holds its region back until it is 150 ms old, a round queries it, a `Push` entry is replicated, and another round runs
(`crates/torpor-store/src/txn/mod.rs`, `txn/locks.rs`). One late answer blocks the region's further queries. At full size, each store pushed 93 locks a second.

*Fix:* query old locks in the round's own timestamp request, and carry "undecided as of T" in the claim. That fact depends on no
term, so it needs no entry. Also use a check on arrival: now it waits for the receiver's next round (`control/mod.rs`).

**b. Busy neighbors hide a slow leader (reproduced: `slow_leader_delays_distant_consumer.py`).** A store that runs 20% of the time loses its leaderships
in 3 s among fast neighbors. Among busy ones it still led after 17 to 21 s, and a consumer in another zone lagged up to 2.8 s.
Its 40th percentile of delays must be five times its neighbors' 85th (`control/slowness.rs`), and the followers' own link must be fast
(`election/view.rs`). At full size, a store whose host took 56% kept all its leaderships.

*Fix:* judge a leader by the age of its confirmed timestamp. Above 700 ms, transfer to a voter with under half that age.
Run rounds and checks at a higher thread priority than requests.

**c. Hedging adds load when it cannot help (traced).** Stalled regions are subscribed at all replicas
(`crates/torpor-routing/src/feed/frontier/failover.rs`), so frames rose from 364 to 1,030 a second per store. *Fix:* put the blocker in the frame,
and hedge only for `apply_lag` or silence.

## 2. The cold-start collapse is two feedback loops

**Trigger (inferred).** Within 7 s, lock queries reached 280,000 a second, and the leader's traffic to its followers 26 MB/s, while hosts took 40% of
the members' CPU. Two leaders resigned.

**a. The bulk traffic is `GetRoutesOfRanges` (reproduced: `feeds_flood_members_without_leader.py`).** Three consumers of an *idle* cluster of 15 stores
cause **125 to 229 MB/s** once the members have no leader. In `crates/torpor-routing/src`:

1. Every region stalls, so each consumer checks routes: four requests of 8 KB (`feed/route_loads.rs`).
2. Each is hedged to 12 stores (`router/hedge.rs`).
3. Members refuse at once, so **each store retries them all for 5 s** (`gateway/mod.rs`).
4. After 1 s a fallback ends the load, and the next starts while those retries continue.

With one try per relay for this request alone, the traffic fell to 3.9 MB/s. Members handle it with the threads and the
mutex that serve votes (`crates/torpor-server/src/placement.rs`).

**b. Votes waited behind the members' own retries (reproduced: `members_queue_batches_ahead_of_votes.py`).** Without a leader, a member resends up to 20
batches per queue to both peers every 250 ms, with no byte limit for decisions (`crates/torpor-placement/src/batcher.rs`, `member/mod.rs`).
The receivers discard them. They share the votes' connection (`message.rs`). Stores also resend each batch every 150 ms.

At full size **each member had 130 to 225 MB unsent** from +22 to +62 s, over 10 s of traffic. An election's timeout allows for a round trip of
500 ms (`links.rs`). A leader was elected at +68 s, as the queues emptied. Locally, with links limited to three times their steady traffic,
members still campaigned 15 to 25 s after a 4 s outage, and in three of four runs nothing committed.

**Fix.** In experiments, moving the batches to another lane, withholding them without a leader, or both, did not reliably restore service. So bound the volume:

- Only the originator retries. A relay tries once, and merges equal requests.
- A member resends only after a new connection or leader. Each window has a byte limit, and expired requests are dropped unwritten.
  Without a leader it tells the stores, which keep one probe in flight.
- Votes, heartbeats and timestamps get their own connection, thread and lock. The election timeout backs off exponentially.
- Other threads serve directory reads from an immutable snapshot, within a quota per store. Stores subscribe to changes, and clients ask only stores.
- A feed checks no route while no region advances.

The invariant: **a member's traffic is bounded by the store count, and does not rise without a leader.**

## 3. The zone's failover

The median store peaked at 2.8 s, 90% at 5.2 s, and the worst at 8.9 s. From logs and samples:

- **Until +92.4:** the gradual partition. One follower heard the placement leader for 1.7 s longer than the other. The election then took 50 ms.
- **Until +95:** 559,000 elections took 828,000 campaigns, on workers whose iterations had slowed to 14 ms. Lost coordinators' locks need the new leader first.
- **Until +99:** about ten stores. Seven had lost the same second neighbor (`no_majority`), whose host took 84%. Two regions first campaigned at +97 and +98, unexplained.

Followers keep one round of entries (`crates/torpor-store/src/stored_log/retention.rs`), which probably caused the failover's 629 snapshots.

*Fix:* keep 2 s of entries, and give elections priority over client requests. Start the test's partition at one agreed time, since it caused about 2.5 s.

**Dials (reproduced: `lost_zone_is_dialed_without_backoff.py`).** A link with one unanswered frame keeps its dead connection, and dials every 250 ms
without end, even with nothing to send (`continue_dialing` in `crates/torpor-server/src/transport/link.rs`). So 480 a second are 120 links:
by inference, a coordinator's to all 100 lost stores, and further lanes to lost neighbors. They made 12% of a store's packets.
Locally, each store dialed nearly all 13 lost nodes, 83 times a second, 20 s after the last request.

*Fix:* one dialer per peer, which probes only neighbors and members. Close other silent links, and dial on demand with backoff.

## 4. Waits in series (traced)

A worker's iteration took 6.4 ms, and 15 ms at the 90th percentile of stores. Stores' read latency correlates with that (r = 0.77), and hardly with
waits for writes (0.14). The means at the store:

- **Get, 93 ms:** three iterations and a round trip. About 12% also wait for a write, and 3% for a lock query.
- **One-region commit, 149 ms:** five iterations, 1.5 timestamp cycles (52 ms), append and sync, and then the **third** replica or a certification
  (`crates/torpor-store/src/worker/held_replies.rs`).
- **Transfer, 424 ms:** any wait for keys, two parallel replicated locks, up to 25 ms for a decision batch, a timestamp's path, the placement commit, and up to 8 ms of pacing.

A timestamp takes three round trips: store, relay, member, leader. A cycle took 35 ms, and 17 ms at the relays themselves.

Reads explain about a fifth of the 70,000 lock queries, and leaders (1a) the rest. Stores mix queries and commits in one batch
(`control/placement_client.rs`), so queries wait for the placement log too.

**Changes.** Three times the floor needs iterations of about 2 ms, so CPU headroom comes first. Then start a timestamp batch every 8 ms, relay at a
higher thread priority, separate the query batches, and remove the 25 ms delay. I estimate 13 ms for a get, 35 for a commit, and 60 for a transfer's commit.
Pipelining alone saves only 13 of the 52 ms.

**Pipelining is safe** if each batch is confirmed after it was sent, as now, and each worker gets its answers in request order. A later batch can hold
lower timestamps, but `txn/proposer.rs` already discards any at or below the round's or the region's newest.

**A get cannot skip pending writes in general.** Let W have timestamp 10 and be unapplied, and X, at another key, be acknowledged at 12. A later get that misses W orders
X before W, while a snapshot at 11 orders W before X. A get may skip a write whose timestamp request has not left the store. Nor need it wait
for other keys' writes, as in `Pipeline::add_read`.

## 5. Restlessness

- **Moves (inferred)** gather the 3,000 hot regions on their homes (`crates/torpor-placement/src/scheduler/homes.rs`). They begin 10 s after the load, and each resets about three
  sessions. The planner pauses above a lag of 500 ms, which was the median. *Fix:* count moves by planner, and lower their budget as CPU use rises.
- **Campaigns (traced)** come in bursts: four stores caused 60% of the step-downs. One disk stall of about 1.3 s moved 6,667 leaderships away and back.
  *Fix:* while a store's rounds continue, move only its awake regions.
- **Suspicions (inferred)** are short stalls: 90% never reached the log, which samples each second.
- **Catching up (traced):** one lagging, log-only or uncounted voter marks all 20,000 regions of its store (`scheduler/majority.rs`). *Fix:* report counts of regions.

## 6. Returning leaderships starve catch-up (reproduced: `leader_return_starves_catch_up.py`)

The rate was not six a second. That store installed 1,127 snapshots in 11 s, **none for 27 s** while it handed leaderships back, and then the last 227.
Every listed election restarts a 500 ms delay for *all* of the winner's lagging regions at both neighbors (`delay_catch_up` in
`crates/torpor-store/src/election/lists.rs`), and a return wins some in every round. Locally, catch-up took 18 s, and 1.7 s without a return or without that call.

A leader also wakes only 80 regions a second (`worker/round.rs`). The cluster needed 53,000 snapshots, probably because a restart
forgets which entries were empty (`replica/hibernation.rs`). 61 stores lagged over 3 s.

*Fix:* keep the delay per region, let the receiver grant the rate, and store the count of empty entries.

The [model of small machines](limited-machines.md) reproduces these limits on one host.
