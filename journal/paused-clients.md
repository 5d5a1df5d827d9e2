# Clients that stop reading

Seven bugs had one cause. A call's work ran inside its response, and a response is polled only while the client's window is
open. A paused call therefore kept locks, turns and replies, and its timeouts never ran. The one remedy, closing a connection
that had released nothing for 10 s, hit slow readers and missed any connection that also made small calls.

## The rules

1. **Work runs in a task.** Between two chunks, a response holds only charged memory (`grpc/response.rs`).
2. **Each kind of call has its own account,** and feeds have their own budgets. So a paused `Batch` or `Feed` blocks neither a
   get nor an acknowledgement, even on its own connection, which grpcio shares among channels.
3. **Stalls are judged for each call.** The server sends no byte beyond the window, so it can end one call with a status, and
   free its memory. It does so after 10 s without progress, and only if that memory is needed.

Rule 3 and the backpressure on `Batch` need h2's flow control, which hyper hides. Detecting a stall above hyper, by counting
the slices that it still holds, was designed and dropped: it can only close the whole connection.

Ending a call cannot be avoided: any number of clients can pause, and each holds a page or a frame. With 120 paused scans and 36
paused `Batch` streams, a store with `--memory 512MB` ends some of them, and peaks at about 300 MiB.

## What remains

- Each budget has a minimum that holds the largest legal message, and these add up to more than a small `--memory`. With eight
  `Feed` calls of 32 MB of ranges at a time, after the other largest calls, a store of 512 MB peaked at 398 to 632 MiB. At 256 MB, an idle store
  has 37 MiB, and one, two and six such calls in sequence take it to 101, 134 and 281 MiB. Each needs its request twice while it is
  decoded, and its subscription stays for 10 s. The documented 100 MiB of ranges, the 80 MiB for requests and one such copy exceed the
  limit by themselves, so a fix needs one budget for workers and connections. That was not built.

`tests/processes/open_bugs.toml` names its test. With four such calls at a time, that store peaks at 542 MiB, and a cgroup of 256 MB kills it. The allocator is not
the cause: returning each page at once gave 451 and 456 MiB. By the code, a feed that its own store refuses also encodes its ranges twice for each other store. Sending the stores only a
few covering ranges, and filtering in the gateway, would leave about 220 to 250 MiB by estimate, and would not cover a Rust client's polls. It was not built.

A paused replay of a transaction with megabytes of keys still delays others, or is ended. Writing its unsent chunks to a file was considered. It would not free the next frame, which
the feed has already requested, and it would take space from a full disk's reserve.

A store that is stopped for 8 s under puts of 900 KB, with eight workers, raised its two peers' peaks by 27 and 20 MiB over a run without the stop. That is within the stated 64 MiB, although the
limit applies to each of a peer's links.

`DeletePrefix` and the operator's streams still run inside their responses, so they pause with their readers. `paused_progress_streams.py` shows that three of them delay
no other call meanwhile, and finish afterwards.

## Recorded cases that were examined

| Case | Result |
| --- | --- |
| A lost region takes all 512 slots of a `Batch` stream | Reproduced: an operation behind 600 such puts was not answered before them. An operation now gives up its slot after 1 s. The connection's memory share still bounds them, at about 6,800. `batch_streams_make_progress.py` tests it |
| Memory beyond `--memory` | The old values of `Feed` calls are fixed. The queue of a peer that stops reading and the write buffer are stated exceptions. A client that asks for whole transactions must hold them, and `max_txn_bytes` now bounds that |
| Plain writes that wait for a reserved key take every stream of a connection | The holder's commit then waits in its own client until the reservation expires, after 0.5 s, and may conflict. No answer is wrong, and the promise covers only waiting reservations. The server could free streams only by failing every write that is queued before the commit, which is worse |
| A consumer acknowledges changes that it has not read | No fix exists: only the consumer knows what it has processed. It needs the feed's name in its certificate, and read access to all of its keys |
| A resolved timestamp is lower in a later subscription | It states what *this* subscription has delivered, so one that starts at an older position must report lower values first. No write commits at or below a value that any subscription has published, and a resumed feed's `resolved` lines are all above its checkpoint. A restarted replica's zero is never published: a subscription keeps its own maximum |
| A region's line names its whole range | No write to any of those keys commits at or below it, and every subscribed change has been delivered. A feed delivers no other change by definition. Cutting the range to the subscription would make one region several lines, and change a documented format |
| The `read_ts` of a stale read is older than its bound | It happens while the cluster's time is behind the reader's clock. The read is then fresh, and `read_ts` is the newest timestamp that exists. A higher one would not be a snapshot |
| A read at a named store gets `invalid_argument` after the replica has moved | The read is documented to use that store or fail. The error names the stores that hold the region, and repeating the request cannot succeed, so a retryable code would only delay it until the timeout |
