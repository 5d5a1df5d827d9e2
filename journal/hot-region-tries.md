# Closed loops for a hot region

## Problem

[The rehearsal collapsed](rehearsal.md#how-it-collapses) when a zone was cut off. These are the two survivors of the hottest region in its third run, per second:

| | Requests | Client messages | Packets received | Waited for a leader | Reads served | Worker's batches | Worker's CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Follower | 30,750 | 16,460 | 19,480 | 19,550 | 288 | 56 | 0.33 cores |
| Leader | 16,710 | 8,890 | 12,870 | 5,280 | 110 | 20 | 0.20 cores |

Both machines were 96% busy, but only half of that was the store's process: the rest was packets. A worker that ran 20 times a second made its leaders
count as stalled, which caused more refusals. Every loop was open. A slower store got as many first tries, more retries, and one message for every two.

The store asks its clients for a send interval, but that is its tick, at most 4 ms. With 360 clients, it allows 90,000 messages a second.

## Changes

1. **Joined gets.** Once a client has had a get of a key in flight for 8 ms, later ones share the next request. That request leaves after all of them began, so it
   is fresh for each. A key then costs at most one request for each client and latency, which falls as the store slows down.
2. **A budget of tries** for each client, replica and kind of request. A replica that refuses gets ten tries a second and 1.5 for each answer. The other
   operations wait in the client until their deadline, so a short outage fails none. Once two replicas have refused a read, the third is probed once a second instead of four times.
3. **A send interval that follows the queueing delay**, up to 100 ms, while the store reports that it is short of CPU time. It covers writes and scans too.
4. **No early refusal for 5 s after a failure.** The operations that a frozen store has held back reach the survivors together. A client had 64 retries
   for them, and reported the rest as `overloaded`, although they drain within a second or two. They now wait for that budget, and so do the
   transactions that a hot key's queue refuses. A retry that succeeds pays for two more. At most half of the time is such a period, so a lasting overload is still refused early.

## Measurements

**The rehearsal** has not collapsed in three runs with these changes, which also had [the scheduler's](saturated-machines.md). Without a fault, the three busiest stores
had received 8,900, 5,600 and 4,800 client messages a second. In the first of those runs none received over 3,500. The changes were not measured apart.

**Starved stores on one machine.** 300 clients offer `workloads/tenth.toml` at 27,000 operations a second. One of three zones is frozen for 12 s, and the two survivors
share one core with two busy loops, which is far above their capacity. The figures are the survivors' sums, and the machine had other work.

| Build of clients and stores | Runs | Requests for each operation | Client messages/s | Served in 22 s | Read p50, s | Worst lag, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before (69b4a36e) | 4 | 1.35 to 1.41 | 26,000 to 27,500 | 92.6 to 96.9% | 0.8 to 0.9 | 1.1 to 2.1 |
| The clients of 2f8f1702 with those stores | 3 | 1.02 to 1.04 | 5,900 to 6,300 | 92.8 to 96.0% | 0.7 to 1.2 | 1.2 to 1.4 |
| All changes, with later stores | 2 | 1.14 and 1.25 | 8,300 and 8,700 | 84.1 and 85.1% | 0.4 and 0.6 | 1.2 and 1.4 |

A packet on loopback is cheap, so nothing collapsed here, and fewer packets served no more. The earlier stores queued the excess for seconds, and served it
after the fault. The later ones refuse 11,000 to 14,000 tries a second, and also commit a quarter less meanwhile. Why they differ was not isolated. Charging the retries after
a failover to the budget did not measurably lower those refusals. The budget's floor of 20 retries a second is 6,000 for 300 clients, and a lower one was not tried.

## Dials to a lost zone

With 300 stores and a zone cut off, each survivor dialed 470 times a second. With the retransmissions, that was a tenth of its packets. A store has a connection to each
store whose regions it has coordinated, and one unanswered message made it redial four times a second until the zone returned. Such a link now dials when it has a new
message, and otherwise every 4 s. Links to neighbors and members keep their rate, since their recovery bounds the lag.

## Waiting cannot serve a contended key

Without a fault, nearly all errors are refusals at keys that are offered more than one transaction for each [turn](hot-key-turns.md). In one rehearsal a turn took about
420 ms: a commit across regions of 190 ms, and two reads. Summing each key's excess over such a capacity predicts the errors per second:

| Transactions/s that a key serves | `tenth.toml` at 55,000/s | The Remora mix at 550,000/s | The Remora mix on 40,000 regions at 140,000/s |
| --- | --- | --- | --- |
| 2.5 | 455; that rehearsal had 510 | 905 | 1,782 |
| 5 | 234 | 350 | 902 |
| 10 | 99 | 108 | 401 |
| 20 | 28 | 22 | 133 |

The model assumes that a shipment serves 1.5 times as many as an account. The last column is the test with a frozen store. Its 1,075 errors in one run were all such refusals,
about 80 in every second, also before the fault. The excess lasts, so a longer wait would only refuse it later. Only shorter turns or [atomic adds](atomic-add.md) serve it.

## What failed

- The send interval first grew from a delay of 16 ms on, and applied to a transaction's later reads. A busy store's ordinary delay is 50 to 120 ms on small
  machines, much of it waits for locks. The rehearsal's median read took 122 ms and 590 requests a second failed, against 56 ms and 270 in a faster cluster
  with the earlier clients. The interval now grows from 150 ms on.
- A starved store with 300 clients left 12 MB of requests unread in its sockets. Giving its socket tasks as much time as its worker only moved that queue
  into the worker's inbox, which then refused 7,000 requests a second. It served 81% in two runs, against 93 to 96% in four without that change.
- A batch first waited 200 ms for its predecessor. Each probe of a frozen store then delayed 100 other gets. It now waits for twice the usual latency.
- A batch first started when *any* request of its key ended. The number in flight then never fell: 61 requests instead of 26 for 1,000 gets.
- With five tries a second, commits reached a new leader 30 ms later than before. The first answer of a new leader now clears its debt.

| Rejected by argument | Reason |
| --- | --- |
| A limit on the requests in flight for each region | Reservations wait for seconds, and would block the commits that they wait for |
| One budget for all kinds of request | Refused scans would starve the gets that need no timestamp |
| Failing the operations that the budget holds back | A failover would fail thousands that can be served a second later |
| One get as the leader of a batch | A caller that stops polling it would block the others |
