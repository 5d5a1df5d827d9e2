# A transaction across distant zones never got its turn

**Found by.** A model's independent test of the clients and connectors.

**How it showed.** At a round trip of 100 ms and without a fault, a read-modify-write of two regions ended in `conflict` after its 10
s, beside one client that added to one of its keys 2.5 times a second. 40 ms passed. With one key, 2 of 3 failed at 150 ms.

**Cause.** A reservation lasts 500 ms from its grant, and the commit came about 11 round trips later. Each region's read takes a timestamp (2) and a
confirmation (1), the regions were read one after the other, and an idle coordinator fetched a `begin_ts` (2). The reservation also ended in the last round
before its expiry, up to 100 ms early.

**Fix.**

- A router whose latest later regions took over 100 ms reserves and reads all regions at once, by the wait-die rule. After a refusal it waits in that key's
  queue without a read, and then asks all regions. Faster clusters keep the sequence, in which a busy key's waiter holds nothing else and reads at the handoff.
- A transaction with reads takes its `begin_ts` from the store's latest round, if that arrived within 200 ms.
- A timer ends a reservation at its expiry.

That leaves 4 round trips, 4.5 for a region that is not the coordinator's, and one more if the regions' snapshots do not overlap. No encoding changes.

Commits of 27 transactions in the simulator (9 seeds), by round trip:

| Other writers | 60 to 100 ms | 120 ms | 150 ms | 200 ms |
| --- | --- | --- | --- | --- |
| One, of the first key | 27 | 25 | 11 | 8 |
| One, of the second key | 27 | 24 | 6 | 2 |
| Eight, of the first key | 27 | 26 | 9 | 1 |
| Eight of each key | 27 | 16 | 1 | 0 |

With twelve clients that run only such transactions, of 36 (4 seeds):

| Round trip | 30 ms | 60 ms | 100 ms | 150 ms | 200 ms |
| --- | --- | --- | --- | --- | --- |
| Without the first two changes | 36 | 22 to 24 | 9 to 12 | 6 to 8 | 6 to 8 |
| With them | 36 | 24 to 28 | 15 to 16 | 8 to 11 | 7 to 9 |

**Cost.** Writers wait the whole 0.5 s for a dead client, instead of 0.4 to 0.5 s. A router's first slow reservation is still a sequence.

## Open above about 110 ms

Above 125 ms no fixed 0.5 s can do. Take a key that always has a write in flight, with the client and the placement leader in other zones than its leader. The transaction must read the
last write that it does not hold back. That write needs its timestamp (2 round trips) and a majority (1), and its value must reach the client and return in the commit (1). A body with one
`get` for each key starved at 100 ms already.

So the turn and the promise that other writers wait for at most 0.5 s exclude each other there. **Renewals were built in 62beed61, and reverted**, because they
break that promise from 40 ms on. At a round trip of 50 ms, a model's independent test measured puts that waited for 2.54 s with the renewals, against 0.60 s without them.
The rest of this section describes that commit.

**Design.** Progress decides. While a transaction waits for its reservations or for a later read, its router renews them ten times a second, by the same paths as any request. A reservation
ends 0.5 s after its latest renewal, and 2.5 s after its grant at the latest, which is before its waiters give up. A client that dies, or whose body computes, renews nothing.
A leader grants renewals only if a voter is at least 40 ms away, and its first refusal ends them. A renewal is a reservation without keys, which 0.3.0 refuses as invalid, so no encoding changes.

A coordinator also takes its `begin_ts` from a round of up to 500 ms ago, instead of 200 ms. At a round trip of 200 ms the fetch had cost every other commit its reservation.

| In the simulator, before and after | 100 ms | 150 ms | 200 ms |
| --- | --- | --- | --- |
| Commits of 72, beside 1 to 16 writers | 72, 72 | 18, 72 | 8, 72 |
| Twelve clients with only such transactions: commits a second | 0.64, 1.04 | 0.40, 0.51 | 0.27, 0.41 |

The figures after the fix for 100 and 150 ms precede the change of `begin_ts` and the overlapping renewals. No transaction of the twelve ends in `conflict` any more. The keys serve one in about ten
round trips. The excess gets `overloaded`, or reaches its timeout of 10 s in the queues (19 of 252 at 200 ms).

**Cost.** Between distant zones, other writers wait for a live holder's reads, for up to 2.5 s instead of 0.5 s. There a waiting transaction sends ten requests a second to each region. Elsewhere
it sends one to each, once it has waited for 100 ms. A gRPC caller's later reads renew nothing, since they do not name its reservation.

| Option | Result |
| --- | --- |
| A longer lifetime, or one in proportion to the round trip | Not built: a dead client would stall the keys for as long |
| A lifetime that starts at the read's reply | Not built: the other region's read, and a second read for a common snapshot, still outlast it |
| A renewal that waits for the previous one's reply | Built. A client that had taken a distant leader for silent used a proxy, so they were 400 ms apart, and 11 reserved commits of 250 conflicted |
| Renewals during the commit too | Built. 22 such conflicts instead of 24 by itself, and needless beside the other changes |
| After a refusal, wait for the smallest key first, so that all share one queue | Built. The rate stayed within 10% |
| Let a late commit overtake the writers that have been released | Not built: they need a new timestamp, so they lose up to 0.5 s plus 2 round trips |

**Tests.** The simulator's `distant_reservations.rs`, and the expected failure `tests/processes/distant_zones/transaction_never_gets_its_turn.py`.
