# Flow control

## The problem

The rehearsal (`journal/large-clusters.md`) on commit 79211f5 served 73% with 14.9 s of lag and no fault. Without its
transfers it was healthy, until a zone was frozen for 15 s: then the lag was 16.6 s and rising 40 s after the return.
So there were two causes. `hot-rows.md` has the first. This file has the second.

The old controls were a window of requests that followed the batch time, a client rule of 256 retrying requests, two
limits for coordinators and one for read threads. None knew a request's size. With 360 clients no client ever reached
256, and a batch of small requests is short even when the machine is saturated, because the time goes into packets.

## Steps

Each row is one run of the rehearsal at 55,000 operations/s, and includes the rows above it. The machines lose 15 to 30% of
their time to their hosts, and two clusters differ by more than some of these steps do. So only large changes count.

| Change | No fault: served, worst lag | A zone frozen for 15 s |
| --- | --- | --- |
| The lock table only, with `--memory 4GiB --peer-send-interval 6ms` | 97.9%, 6.4 s; the next 30 s 99.4%, 0.96 s | Not run |
| Packet spacing and windows, default settings from here on | 96.3%, 1.43 s | 83%, 12.3 s. The loss was harmless (1.3 s at one consumer), and the return collapsed |
| Joined gets, waits for a leader, retry budget, paced return | 97.6%, 2.6 s; on other machines 99.6%, 0.89 s | 94.4%, 22 s; again 97.3%, 9.0 s and rising 30 s after the return |
| Log kept for absent followers, 256 small snapshots, 10 s of recent writes | | 96.3%, 4.3 s; normal 17 s after the return |
| Smaller batches, liveness on arrival, longer read timeout, longer backoff, 100 ms client interval, hottest region stays | | 98.9%, 5.1 s; again 99.2%, 2.2 s |

The steps within a row were not measured apart: a run and its build take five minutes.

## What each step answered

**Packets.** The hottest store received 9,000 client packets a second for 10,000 requests. Its worker and its client
thread each used a fifth of a core, the network's tunnels two thirds of one, and the host took a fifth of both. A fixed
interval costs latency on every quiet cluster, so the interval follows the machine's CPU use.

**Windows, not a controller.** The design proposed credit in every reply. With a few requests a second from each client
to each store, a credit of one is already 360 in flight, so it cannot limit anything; we did not build it. A window of
cost with a fair queue needs no estimate of capacity. Its first size limited the hottest key's reads, since 14,000 gets
a second over a 50 ms round trip are 700 in flight. Joining the gets of one key removed that, and their messages.

**The return had four loops.**

1. The hottest region's follower needed a snapshot, because the leader dropped its log for a follower that was down. The
   pull ran at 4 to 7 MB/s against a region that grew at about half that, behind thousands of cold pulls with 16 in
   flight. For 30 s that replica refused 6,000 to 21,000 reads a second.
2. A read was refused after 400 ms, and tried at the other replicas, which asked the same slow leader. The hottest
   follower got 40,000 to 47,000 requests a second instead of under 10,000.
3. A batch of 4,096 messages and 2,048 requests took 140 ms on a worker with a quarter of a core. A round was
   acknowledged only after the next one, so three such batches looked like a failure, and thousands of elections followed.
4. The balancer moved the hottest region, from the busiest leader. That copy had not ended after 50 s.

**Feed polls.** In the run with 5.1 s, four consumers stood still for 3 to 4 s while the others advanced. The next run
logged polls that timed out after 1 s at the hottest store during its checkpoint, with small frames. Each timeout
subscribes every region again. A poll now waits a second longer while pings are answered. We did not catch the 4 s
stall itself with logging on, so that this was its cause is a guess.

## Bursts

After the new elections, the rehearsal got 20 s of three or ten times its rate. The first builds had a worst lag of 8.0, 6.2,
3.9 and 4.2 s. The last had 1.77 and 1.70 s at three times, and 2.2 s at ten times. The goal of 1 s is missed, and so is
normal latency within 3 s.

Ten minutes without a fault, at d8a686c, served 99.5% with 0.85 s of lag. Their 92 elections fell in the minutes with
moves, of which there were 127. Stores suspected a neighbor 19 times.

A later run at 64e019d had 2.4 s of lag without a fault. The hottest region's leader received 13,000 requests and committed
1,560 writes a second on a machine that was 97% busy, and synced only 14 times a second. The balancer left it there. Whether
the throttling for feeds, which is new in that build, contributed is unknown: no counter shows it.

## Syncs and wake-ups

A median store of the rehearsal exchanged 9,700 packets a second: 4,800 with clients, of which a third are bare
acknowledgements, and 4,900 on its 14 busy links. It also synced 500 to 700 times a second, which took about a quarter of a core in
the kernel. One run each, on the same machines, over 12 s without a fault:

| Variant | Median machine's CPU | Packets sent | Read p99, ms |
| --- | --- | --- | --- |
| Only packets are spaced, above 65% | 67% | 5,050 | 213 to 283 |
| Batches, syncs and peer packets are spaced, above 40% | 62% | 4,080 | 223 to 250 |
| The same with 6 neighbors instead of 14 | 54% | 3,370 | 174 to 197 |

The second was kept. In that run a thread waited only after a batch of several items, so the log still synced 310 times a second.
The node now decides from its workers' mean batch size, which gave 62% too. Six neighbors were a change of one constant. Their effect
on repairs and on the load after a store's failure was not measured, so they were not adopted.

With the limit of 900 ms on refused tries, reads were normal 6 s after a burst of three times the rate, against 10 s on other machines before.
Transactions took 12 s, since the benchmark repeats a conflict for 10 s. The hottest store's machine was 99% busy, and synced 19 times a second.

At a70d1e3, on other machines, 150 s without a fault served 99.4% with 0.81 s of lag, and had 25 elections beside 50 moves. After a zone's
return, read p99 rose for 10 s, to 3.2 s when the run ended, with up to 4,800 refused reads a second. The run before it had recovered
in 6 s. That was not investigated.

## One machine at twice its capacity

Three stores with two million regions got 600,000 operations/s, in three alternating runs on a noisy host. 79211f5 had a
worst lag of 0.96 to 0.98 s, and 58a4695 had 3.54, 2.31 and 1.62 s. The load generator was the limit in those runs. A
scaled-down copy on a few cores gave 0.9 s, so the cause was not found.

With enough load threads and 45 s, 79211f5 reached 33 to 36 s, and 64e019d 28.8, 1.4 and 14.0 s. Two of those runs stayed
below 2 s for 10 and 25 s, and then fell behind for good. Served requests take eight times as long as on 79211f5. Neither was
profiled. Two guesses for the lag: the consumer shares its process with the load, and a feed that is 6 s behind no longer
throttles writes.

## Wrong guesses

- That the wake-ups of idle regions caused the collapse on the return. Pacing them helped the served share, not the lag.
- That late consumers were limited by the engine. The stores counted 1 to 4 catch-up batches a second.

## Not done in these steps

[Election views](election-views.md) and [catch-up](catch-up.md) came later.

- A worker that is stuck still silences its store after `leader_timeout`. There is no separate, longer limit.
- A snapshot's export has no upper timestamp, so on a slow link it follows a growing region.
- The lag at the loss of a zone is 2.0 to 2.2 s: 0.85 s of detection, and then 3,300 elections at each store.
