# Messages that exceeded a timeout on a slow link were sent again for ever

**Found by** a model's independent test of the clients.

**How it showed.** At 2 Mbit/s, `torpor scan --timeout 30s` failed and `feed --initial-scan` printed nothing, while copies of one page filled the link.

**Cause.** Tries, pages, polls, route loads and reads of old values had fixed or capped timeouts. Each new copy waited behind the abandoned one.
Between stores, a ping that waited behind a large message also counted as silence.

**Fix.** Both transports report when bytes last moved in a transfer that had lasted 100 ms (`router/slow_links.rs`). Those timeouts wait for such a transfer.
An operation's first try still ends as before, since only that store's link may be slow. Once one operation has met slow links to two nodes, a client skips that
step for a minute. A client with two slow transfers starts no further copy of a route load.
A burst of Raft messages looks like a slow transfer too, so a store extends no try that holds locks or goes through a proxy. The table's last row predates that limit.

| One run each, with a queue of 100 ms | Before | After |
| --- | --- | --- |
| `scan` and `feed --initial-scan` of 2 MB at 2 Mbit/s | Not within 32 s | Both succeed |
| `feed` over a transaction of 4 MB at 2 Mbit/s | Not within 100 s | 17 s |
| `feed` of 20,000 regions at 2 Mbit/s | Not within 100 s | 33 s. Not within 100 s while route loads were still hedged |
| `put` of 1 MB at 500 kbit/s | Not within 95 s | 86 s, or five times its transfer |
| A gRPC commit of 4 MB, where all stores share 20 Mbit/s | Not within 40 s | 23 to 38 s |

**Options that were rejected on paper.** Doubling the timeouts wastes one whole transfer for each step. A ping behind the reply proves a loss, but the client sends its
pings ahead of queued requests. The existing transfer time advances with every ping, so a hung worker would never be left.

**Cost.** A slow link still carries copies: two of a router's first large reply, up to three of [some frames](feed-never-catches-up-on-slow-link.md#open), and four or five of a commit. The caller's own timeout stays,
so `export` needs a `--timeout` above twice a page's transfer time. A proxy still waits only 5 s for a store.

**Tests.** `slow_links.rs` in `torpor-routing`, and `tests/processes/limits/rust_scan_slow_link_livelock.py`.
