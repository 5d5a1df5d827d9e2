# A hot key's waiters refused a write to another key of the same transaction

**Found by.** A model's reading of [an earlier fix](reservation-renewal.md), and reproduced in the simulator.

**How it showed.** One transaction had locked two keys. The waiters of one filled the worker's window, and the only write to the
other got `overloaded`.

**Cause.** The four waiters that a full window still admits were counted for each holder.

**Fix.** They are also counted for each key. One holder can have 10,000 keys, and its release starts all of their waiters. So that
allowance ends at twice the window, which by default takes about a thousand such keys with small writes.

**Test.** `waiters_of_one_key_do_not_refuse_a_waiter_of_its_holders_other_key`.
