# `Batch` streams that waited for memory blocked the streams that held it

**Found by** `limits/batch_streams_make_progress`, which failed now and then. It was a known issue.

**How it showed.** Of 100 streams of one connection with messages of megabytes, some stood still for 10 s and ended with `outcome_unknown`.

**Cause.** A stream that waits for memory keeps up to a stream window of unread bytes, and the connection's window grew by those only within a budget.
Beyond it, the waiting streams filled the window, so the admitted messages could not be completed and never released their memory. The client chooses
which stream gets the window. grpcio mostly finishes one stream after another, which is why the failure was rare.

**Fix.** The connection's window always grows by the unread bytes. If memory for them is lacking, the server first sends a smaller
`SETTINGS_INITIAL_WINDOW_SIZE`, and waits for its acknowledgement. h2 does not reconsider a postponed window update after such a change, so the server
releases zero bytes on each stream.

| Option | Why not |
| --- | --- |
| Grow without a limit | 1,280 streams hold 800 MiB |
| Small windows always | Slows every large message on a long link |
| A larger window for admitted streams | h2 has no call for it |
| Run operations as they arrive | A malformed message would run in part |

**Test.** `limits/waiting_batch_streams_block_no_other` shares its window evenly, and so forces the case.
