# A watch behind a slow link showed an old view as current

**Found by** a model's independent test of the watches.

**How it showed.** With changes of 2 Mbit/s on a link of 1 Mbit/s, the view was 21 s old after 40 s, and no `stalled` had come. A call that was behind also read
no request, so removing the busy prefix had no effect.

**Cause.** Only the store said `stalled`, and only for the lag of its own feed. The changes then waited in the call's queue, in the sockets and in the client's
window of 2 MB. And a call read requests only while its queue was short, because a request can add a `failed` event.

**Fix.** A request can carry a `probe_id`, which the store repeats behind the events that it has queued. The Rust client, and so the Python client and the command, sends one a second after
each answer. If an answer takes over 2 s, every view that was current gets `stalled`, and `synced` at the next prompt answer. A call now stops reading requests only for 16 KiB of unread answers.

| Option | Why not |
| --- | --- |
| The store says `stalled` when its queue is old | That event waits behind the same megabytes, and the store does not see those in the network |
| The client compares commit timestamps with its clock | A client that only watches learns nothing of the cluster's time, so drift would stall it for ever. The end of a backlog has no event either |
| HTTP/2 pings | Their answers pass the store's queue |
| Ending the call after 3 s | Every burst would cost a snapshot |

**Cost.** An idle call sends a message each second in place of a ping. The difference was not measured. A view can be marked after 2 s instead of 3.

**Still true.** A plain gRPC client must send the probes itself, and a store of release 0.3.0 ignores them. The snapshot of an added prefix waits until the backlog has drained.

**Tests.** `watches/watch_behind_slow_link_is_stalled`, the unit tests of `watch_delay.rs`, and `only_unread_replies_keep_a_call_that_is_behind_from_reading_requests`.
