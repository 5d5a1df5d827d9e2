# A watch with a slow reader delivered old changes as current

**Found by** a model's independent test of the clients.

**Symptom.** With 15 puts in 3 s and a Python reader that took 1 s for each event, 11 changes arrived 3 to 11 s late, without `stalled`.

**Cause.** The [probe's answer](watch-behind-slow-link-is-not-stalled.md) counted when the client's task received it. It missed the queue of 16 responses, and Python's queue of 1,024 events.

**Fix.** Each queued response has a deadline, 3 s after the latest prompt answer before it. Before a row or a change beyond its deadline, the stream itself gives every current view `stalled` (`watch_queue.rs`).
It gives `synced` once the queue is empty and the latest answer is recent, but not between the parts of a transaction. Python takes one event at a time from that stream.

**A regression.** The first fix gave all views `synced` at once. In a model's independent test with 5,000 prefixes and 1 ms for each line, the next change waited behind those events and marked every view again, so changes stayed 14 s late.
Now one view at a time gets it, and only while the queue is empty. `torpor watch` takes 64 lines at a time instead of 1,024.

**The option that lost.** If the answer counted only when the reader reached it, a reader that is slow or idle would get a `stalled` and a `synced` for each prefix at each probe, without any change. Those events would keep it late.

**Cost.** Two map lookups for each change, and a second entry for each prefix. Neither was measured. `torpor watch` does not notice the delay of up to 64 lines that it has taken, or of those in its pipe.

**Tests.** `watches/watch_with_slow_reader_is_stalled`, and the unit tests of `watch_queue.rs`.
