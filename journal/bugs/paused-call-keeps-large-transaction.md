# A paused `Feed` call kept the keys of a large transaction

**Found by** a model's independent tests of the documented limits.

**How it showed.** Fifty calls paused within a transaction with 4 MB of keys. Another replay waited for 10 s, and then the paused calls ended with `unavailable`.

**Cause.** Only large values have [placeholders](paused-replays-delay-a-scan.md). A call could free its keys only by ending, and kept its permit until then.

**Fix.** While the budget of events is scarce, a call that takes no chunk for 400 ms releases the unsent changes of each transaction above 256 KiB. It keeps their key
range and a hash. When its client reads on, a short feed with the call's own filter reads that range at that timestamp, and the message continues at the same
byte. If the hash differs, as after a disaster recovery, the call ends with `unavailable`. The large frames that have arrived during the pause are dropped, as if the
network had lost them. The replay now takes 0.1 s, and all fifty calls complete.

The first version dropped those frames only while memory was scarce, and failed 6 of 20 runs on busy cores. A hedged frame had arrived in between, and when all clients read on,
the scarcity ended its call before the next check. They are now also dropped after a pause of 6 s.

**Rejected.** Placeholders for keys: a feed sorts, filters and counts by them. A temporary file would make a feed depend on a disk that can be full or hung.

**Cost.** While memory is scarce, a client below about 160 KB/s has the rest of a transaction read again for each 64 KiB. That read needs the placement service and the
history, and ends the call with `too_old` if that is gone.

**Tests.** `paused_replays_of_large_keys_delay_a_replay.py`, `unread_feed_call_is_ended.py` and `released_transactions_are_sent_unchanged.py` in `tests/processes/limits`.

## Open

- A call of several regions keeps the later transactions that are in its order buffer, and any call keeps its small events. If those alone leave the budget scarce, it is still
  ended (`unread_feed_call_of_many_regions_is_ended.py`). Dropping the buffer means moving the frontier back, and taking its receipts out of the digests that verify a checkpoint
  after a restart. A mistake there skips changes, so it was not tried.
- Such calls also keep the [permits for large frames](large-frames-exceed-small-store.md), so other replays of large transactions wait until they are ended
  (`paused_replays_of_many_regions_delay_a_replay.py`).
- `every_stream_with_a_paused_reader.py` failed once beside heavy load, with no `Batch` stream ended: its client had not exhausted the memory within its sleep of 3 s. Delaying those requests by 5 s gave the same
  result in 3 of 3 runs, so the script now also waits for the first refusal. With that delay, the `Feed` calls pause for about 16 s instead of 11 s, and about a dozen of the 120 initial scans of 1 MiB rows were ended in 9 of 12 runs (4 of 6 at 74f187dc).
  So the script shows that such calls survive only for a pause of about 11 s. Without the delay it passed 20 of 20 runs.
