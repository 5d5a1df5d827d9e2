# Ticks and relays for the placement service

## Problem

A member sent 7,000 packets a second for 30 stores, on machines that stop at 20,000. Each store's timestamps, decisions and
certifications took their own packets, and each of those caused packets between the members.

## Decision

Each member and relay receives about 2,500 frames a second, so a sender's tick is 400 µs times the number of senders. Above 24
stores, the N stores of a zone form about √N groups, each with a relay. A member with four or more senders runs one step a
millisecond, and its answers to a busy sender wait for the next timestamps.

| Option | Result |
| --- | --- |
| Ticks without relays | 40 ms at 300 stores, by calculation |
| A relay that merges requests | Needs state and its own retries, and hides the origin's stamp. Not built |
| A relay that forwards each request unchanged, in its own frame | Chosen. It cannot fetch early or add to a sent batch |
| Retrying through the next relay | Each failed relay would cost a timeout. A retry goes to the members instead, and a relay is used only after it has answered a probe |

Witness messages and placement requests share the `Routed` envelope, whose destination checks the origin's stamp and fence.
Forwarding between members and `Request::Forward` keep their own paths.

## The faster way to commit

A commit waited 5 ms for its last voter before its certification began. If a certification has last overtaken that voter, the next
now starts at once. Otherwise the voter gets the time of a certification, from 5 to 25 ms. In the simulator a put took 7.9 ms,
11.3 ms with a slow or a dead follower, and 12.2 ms with a zone down.

A recovered voter that acknowledges first is never seen to overtake a certification, so its lateness expires after a second.

## Certification and heartbeats

With a member down, each request for its certification went to twenty stores that changed every time, and each answer cost a bare TCP
acknowledgement. A member now keeps asking those that answer, with two spare ones in each zone. It also sends a store's heartbeat in
answer to the store's own, instead of one write for each store in a single step.

## Measurements

With 21 stores on separate machines at 38,500 operations a second, members sent 2,200 to 2,800 packets a second, and 4,400 in
0.2.0. That run had ticks, no relays, and other changes too. Relays have run only locally, at rates too low to fill their frames.

## What failed

300 stores [did not start](starting-large-clusters.md) on four shared cores. With 96 local stores and a zone paused,
the median transaction took 64 ms before these changes and 75 ms after, in one run each.

**Question for separate machines:** do relays work under load, and do a member's packets stay level from 30 stores to 75, also while
a member or a zone is down? 75 is the smallest cluster with relays. One machine cannot fill their frames.

## 75 stores (commit 1e052d7e with the changes above)

Yes. The Remora mix ran at 137,500/s on 500,000 regions, from 360 cold clients on 24 machines, with the [rehearsal's](rehearsal.md)
faults; the paused store was a relay. In one run it served 99.91% without a violation, and the worst lag was 1.6 s. The round trip was
2.5 to 3.9 ms. A recorded history passed its check, through a final power loss of every store and then every member.

| Busiest member, per second | 30 stores | 75 stores |
| --- | --- | --- |
| Packets sent | 4,700 | 6,900 |
| Of those, writes to stores; to members | 2,100; 1,800 | 2,700; 1,800 |
| Packets with the leader killed | 9,600 | 8,300 |
| Packets with a zone cut off | 8,100 | 6,400 |

Both kinds of write have reached their limits at 75 stores, and `frame_rates.rs` shows the same frames for 300 and 1,000. What still
grows is about two packets a second for each store's reports and heartbeats, and six for each feed consumer. So 300 stores with 90 consumers
should give **7,800 packets, and 9,200 with a member down**. That is an estimate, and close to the limit of 10,000.

The costs: a store got 69 batches of timestamps a second instead of 160, so each took about 14 ms, and the transaction p50 was 55 ms
instead of 38. The workloads differ too. A store sent 6,100 packets a second instead of 5,000, at 62% CPU.

**Seen, not fixed:** leaderships returned to a zone for 30 s, and up to 28 stores counted as catching up meanwhile, although 25 had been away.
