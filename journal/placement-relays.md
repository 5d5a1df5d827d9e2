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
