# No fault raises a node's traffic

At full size, a cold start stopped all commits until the load was removed, and the loss of a zone made each store dial 480 times a
second. The common cause was that trouble created work: every layer repeated what the layer above it was already repeating.
The figures below come from one shared, busy machine. They are counts, and each is one run unless it says otherwise.

## The rules

| Rule | It replaces |
| --- | --- |
| A batch travels once on each path that has just answered. Every other try draws on a budget of 8 KB/s plus half of the first tries (`ResendBudget`) | Stores resent every batch after 150 or 300 ms, and members after 100 to 500 ms to both peers, with or without a leader |
| A member retransmits appends only after a later heartbeat has been acknowledged | A retransmission every 100 ms without progress |
| A relay delivers a request once, and equal reads share a call (`PlacementRelay`) | Each relay retried for 5 s, and only the topology was shared |
| A hedge goes once to each member, and to stores only while a member is silent (`Hedges`) | Three loops, each of which sent to 15 nodes |
| One task dials a peer, on one lane at a time (`DialSchedule`). An idle silent connection is closed | Each link dialed every 250 ms without end |
| A feed does not hedge a group whose store hears its other voter promptly, and has one check of stalled routes in flight | Every stall was hedged, and four checks of 256 ranges were in flight |
| Votes, the log and timestamps use the control lane, which a member reads on threads of its own | They shared a connection with decisions and calls |
| Certifications are paced by the witnesses that they ask, and a store's by 4 ms | A member sent one every 2 ms for each required store, and a store one for each sync |
| A write beyond the retry budget waits for half of its stall, or until another stalled write succeeds (`StalledWrites`) | Each tried three replicas every 100 ms |
| A member's campaigns back off, and none is repeated while it hears no peer | One every 225 ms |

No encoding has changed. A store marks a current group by an entry of `joined` without regions, which release 0.4.0 ignores. That
release also accepts any message on the control lane.

| Script | Release 0.4.0 | Now |
| --- | --- | --- |
| `feeds_flood_members_without_leader`: bulk bytes to members | 125 to 229 MB/s | 0 |
| The same: feed frames, with and without a leader | | 153 and 154 a second |
| `members_queue_batches_ahead_of_votes`: 15 s after the outage | Campaigns, and no commit in three of four runs | No campaign, and 798 of 813 commits a second |
| `lost_zone_is_dialed_without_backoff`: dials of a store with 7 lost neighbors | 83 a second | 22 |

The rules were measured together. An earlier experiment with only the relay's single try cut the first figure to 3.9 MB/s.

## Options

**A budget, and not silence without a leader.** Withholding every batch until a probe is answered costs a round trip in each failover, and a
lossy link needs its quick retries for the bound on the lag. With a budget, a light load behaves as before, and only a heavy one is
limited. Giving each batch one free try at each member was rejected on paper: a congested service would get three copies of all work,
which is the factor that the links were limited to.

**The log stays on the votes' lane.** A timestamp needs the renewal of its bound, and the order of appends and heartbeats is what proves a loss.
A store's decisions and certifications also stay with its timestamps, since they share one frame, and packets are what limits a member.

**The dial interval of a neighbor or a member grows only to 400 ms.** TCP repeats each first packet after 1 s, so a healed link is still
probed every 200 ms from each end. Other stores back off to 1.6 s, since their calls have other replicas. Lost peers must still be probed,
because only they can tell a node that a recovery has removed it, so one of them is dialed in each 650 ms.

**A sample of hedged regions** would have needed no word from the store. But the consumer would still poll every store, and polls are the cost.

## The check in the simulator

The profile `full-load` injects one fault at a time under an open-loop load on slow cores. In each second, a node's messages and bytes must stay within three times those
of the busiest node of its role. It found three causes that no script had shown:

| Cause | Before its fix |
| --- | --- |
| A member's certifications while another member is down | 5 to 8 times its messages |
| The tries of waiting writes, without a placement leader | 3.3 to 3.9 times a store's messages |
| Appends to a member with a hung disk | 5.3 times the leader's bytes |

Of the profile's first 60 seeds, 22 fail without these rules, with up to 8.7 times the messages and 46 campaigns of the members. **One still fails:** in seed 1845, a member
is cut from another and from five stores, and the third has 3.2 times the messages.

Catching up is exempt: snapshots, the bytes of appends and frames for 6 s after the repair, and the share of a second in which a backlog of writes is served.
The simulator has no dials, so `DialSchedule` has its own tests. The profile has six or nine stores. With three, a zone's loss gives a member 3.1 times its messages, since
the load is scaled down by 64 and the interval of certifications is not. That fails 3 of 60 seeds, all with the shorter frame interval of relays, and is an expected failure in `known_gaps.rs`.

Without the pacing of a member's certifications, 2 of 16 seeds fail, with six times the messages. That is the checker's mutation. With a `ResendBudget` that admits
every try, all of 30 seeds pass, so the profile does not show what that rule gains by itself.

## What went wrong on the way

- An interval of 15 ms between a member's certifications made 100 sequential commits during a zone's loss take 14.8 ms each instead of 12.2 ms. At 9 ms, the
  member's messages rose by up to 3.8 times. It is now 15 ms after a burst of eight, and 24 ms instead of 10 ms with 16 witnesses. So such commits are a few milliseconds slower.
- A longer backoff for all waiting writes removed their refusals, but delayed the commits after an election of 1 s. Hence the first success wakes the others.
- With the backoff of pre-votes, a member that ignored a returning rival repeated its own only 3 s later (seed 563). That pre-vote now ends the backoff too.
- The new schedule made `campaigns_that_saturate_the_workers_elect_every_region` fail, at one of six seeds. A round of 1.2 s had three effects in turn: the store
  reported a lack of timestamps that it had not requested, a listed vote outlasted its timer, and the store declared itself stalled. Each now has its own rule, and
  the script passed only with all three. They were not tried alone, apart from the first.
- The first and the third of those rules took any silent neighbor for a lost zone. A leader that was cut from one follower, and whose worker then stalled,
  stayed healthy for 2.3 s beside a healthy majority. A neighbor now counts as down only if no answering one has a link to it, which cut that lag from 2.7 s to 1.1 s.
- Stores got their hedge one interval (150 ms) after the members, also if those were known to be silent. A named feed starts with about six calls in sequence, so
  its first checkpoint in `named_feed_two_hops_from_placement` took 2.6 to 3.3 s, against 1.7 to 2.6 s in release 0.4.0 (six runs each) and a limit of 3 s. Now the first
  store is not delayed while a member is suspected, which alone gave 1.8 to 2.9 s. A store that suspects most members also hedges a feed request after 150 ms
  instead of 400 ms. Together they give 1.2 to 2.1 s (twelve runs each). Members without a leader answer, so they are not suspected, and still get no bulk bytes.

## Not done

- A member still has one lock. Calls take it to prepare a read, although long reads execute on an excerpt in another thread.
- An awake region has no group, so its stall is still hedged.
- The budget counts a request's bytes, and not those of its result.
