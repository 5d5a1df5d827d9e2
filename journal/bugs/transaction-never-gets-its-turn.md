# Open: a transaction across distant zones never gets its turn

**Found by.** A model's independent test of the clients and connectors.

**How it showed.** At a round trip of 100 ms and without a fault, a read-modify-write of two regions ended in `conflict` after its 10
s, beside one client that added to one of its keys 2.5 times a second. 40 ms passed. With one key, 2 of 3 failed at 150 ms.

**Cause.** By reading: a reservation lasts 500 ms from its grant. The regions are reserved and read one after the other, so the first
has ended when the commit arrives.

**Fix.** None yet, and none has been built.

**Other options.** A longer lifetime after such a conflict would break the promise that other writers wait at most 0.5 s. Reserving all
regions before one snapshot read would take about four round trips, which suffices at 100 ms but not at 200.

**Test.** `tests/processes/distant_zones/transaction_never_gets_its_turn.py`, which is expected to fail.
