# HTTP/2 resets: a bound on the queue, not on the lifetime

h2 0.4.21 sends GOAWAY after 1,024 resets of its own in a connection's lifetime. A refused stream counts, and so does each frame that arrives for a stream
which h2 has forgotten. A refused call has both, so a connection ended after 512 of them, together with its feeds.

| Option | Result |
| --- | --- |
| A higher limit | A connection that lives for months still reaches it |
| No limit | h2 keeps a stream until its reset is written, so a client that never reads could fill the memory |
| Stop reading while a write is blocked | By reading, it can deadlock with an h2 client, which stops reading while it cannot send a PING's answer |
| No limit, and close a connection that retains over 20,480 streams | Chosen |

The count comes from `num_wired_streams`, which needs h2's `unstable` feature. If a later version drops it, the build fails.

`tests/processes/grpc/refused_streams_keep_their_connection.py` gets 3,000 refusals on one connection. Its client that reads nothing was closed after 72,356 frames.
