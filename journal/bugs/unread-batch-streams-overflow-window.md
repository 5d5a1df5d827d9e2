# Unread `Batch` streams stopped a store with much memory

**Found by** a model's independent test of the assumptions about libraries.

**How it showed.** With `--memory` of 64 GiB, one connection sent 2 GiB of gets on `Batch` streams and read no result. The store exited with status 101.

**Cause.** The connection's receive window grew by the unread bytes, up to 1/32 of `--memory`. HTTP/2 limits a window to 2^31 - 1, which h2 asserts.

**Fix.** Above 1 GiB of unread bytes, the streams' windows shrink [as they do without memory](waiting-batch-streams-fill-window.md), and the
connection's window is clamped to the limit. The clamp alone would have let the waiting streams fill the window, and block the connection's other calls.

**Test.** `window_stays_within_the_limit_of_http2_whatever_the_memory`. The script that found it needs 3 GiB, so it is not in the suite. It passed after 2,152 MiB.
