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

Two promises exclude each other there: that writers take turns, and that they wait at most 0.5 s for a reservation's commit. Take a key that always has a write
in flight, with the client and the placement leader in other zones than its leader. The transaction must read the last write that it does not hold back. That write
needs its timestamp (2 round trips) and a majority (1), and its value must reach the client and return in the commit (1). The next writer waits for all 4, which exceed
0.5 s above 125 ms.

| Option | Why not |
| --- | --- |
| A longer lifetime, or one that starts at the read's reply | Writers wait for over 0.5 s, also for a dead client |
| Let a late commit overtake the writers that have been released, but still wait for their timestamps | They need a new timestamp, so they lose up to 0.5 s plus 2 round trips |
| Take the read's timestamp before the grant | It helps only a key that is sometimes idle, and the snapshots of two regions then rarely overlap. Not built |

**Tests.** `transaction_passes_the_writers_of_its_keys_at_a_round_trip_of_100_ms` and `transactions_of_three_zones_take_turns`. `..._200_ms` and
`tests/processes/distant_zones/transaction_never_gets_its_turn.py`, now at 150 ms, are expected to fail.
