# Paused replays, or paused calls on large values, delayed other scans

**Found by** a model's independent test of the latest fixes. It was a regression.

**How it showed.** Beside fifty paused replays of 3 KB values in 20 regions, an initial scan took 8.1 s. Sixty paused scans of a row of 1 MiB had the same effect.

**Cause.** A call that was behind waited for the budget of feed events, which only the end of paused calls, after 10 s, could free. The
[shrinking reads](many-paused-scans-delay-a-scan.md) did not keep it free: a replay also holds its order buffer and the next frame, and every read has at least one value.

**Fix.**

1. No call waits for that budget. If it is used up, the call makes a *minimal read* of 32 KiB, of which four scans and four replays run at a time.
2. A row or transaction that exceeds a call's reads keeps only placeholders for its values, as large old values did. They are read again when they are sent. A placeholder's
   address holds a hash of 20 bits, so a value that a disaster recovery has changed meanwhile ends the call.
3. The encoded chunk is leased. Once the leases are used up, one that is 50 ms old ends, and its call encodes the chunk again when its client reads on.

The scan now takes 0.2 s, and the store peaks at 147 MiB instead of 177.

**Other options.** A paused row was charged twice, and correcting that would only have raised the number of calls that it takes. Ending paused calls sooner
hits consumers that are processing a batch. Dropping a paused call's whole subscription needs a position inside a message, in every kind of delivery.

**Cost.** While memory is scarce, a large value is read twice, and by a slow client up to once for each 64 KiB.

Keys, and values below 256 bytes, have no placeholders. A paused call [releases them](paused-call-keeps-large-transaction.md) in another way.

**Tests.** `paused_replays_delay_a_scan.py`, `paused_scans_of_large_rows_delay_a_scan.py` and `paused_calls_hold_no_large_values.py` in `tests/processes/limits`.
