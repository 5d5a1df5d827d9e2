# DeletePrefix never succeeded beside a writer

**Found by.** A model's independent test of [the fix for late deletions](late-delete-prefix.md).

**How it showed.** Beside one key that was written every 20 ms, 100 of 100 calls ended with `conflict`. 26897c9 succeeded.

**Cause.** Success means that every key that exists throughout is deleted, so an overwritten key must go. But a store did not
know whether its caller had canceled before that write, and kept it.

**Fix.** The store reads the version, then gets [an answer to a PING](late-calls-without-request-ts.md), and then deletes
on the condition of that version. The write thus preceded any cancellation. The call runs in its response's task, so that a
cancellation that arrives together with the answer ends it first.

**Other options.** Keeping the key and reporting success breaks the documented meaning. An unconditional delete after the PING
can be delayed past a later write. Keys that change faster than that sequence are in [another entry](delete-prefix-hangs-at-hot-key.md).

**Test.** `delete_prefix_never_succeeds.py` and `lost_cancellation.py` in `tests/processes/bulk`.
