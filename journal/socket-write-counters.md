# Counting socket writes

## Problem

On two-core machines, a store's packets cost more CPU time than its process. Loopback hides that cost: a prototype with
one event loop cut the read latency to a quarter on one machine, and then sent a third more packets between 21. The only
counter, `peer_socket_writes`, counts batches of frames without a destination, and omits every client connection.

## Options

| Option | Result |
| --- | --- |
| Count in each writer: links, the HTTP/2 server, the client | Three copies, all above TLS, which can split or add writes. Not built |
| Read `TCP_INFO` of every socket at a scrape | Exact, and includes bare acknowledgements. But it needs a list of live sockets, a last read before each close and one system call per client. Not built |
| Wrap the socket below TLS, in `torpor_tls::Connection` | Chosen. Every connection of a node, the Rust client and the benchmark's drivers passes there |

The counters belong to the process, like its CPU time. A socket starts with a label from its listener, and gets a better
one after the peer handshake, or when its latest call is a feed. A new node connects before the topology lists it, so the
link's periodic sweep completes that label.

Each kind and role names its first 32 destinations, and sums the rest as `other`. That covers 14 neighbors, and every store
of a 30-store run. Clients share one series per kind.

The kind is that of the connection, not of the message: one write carries many kinds of message. So pings, read
confirmations and appends are not told apart.

## Check against the kernel

Three stores and three members served `torpor bench --rate 1500` on loopback. The table has each node's increase in 15 s,
beside the sum of `data_segs_out` that `ss -tinp` gives for its sockets. The two were read a moment apart.

| Node | Writes | Kernel's segments | Writes with TLS | Kernel's segments |
| --- | --- | --- | --- | --- |
| placement-1 | 17,226 | 17,232 | 17,613 | 17,567 |
| placement-2 | 10,271 | 10,296 | 10,288 | 10,284 |
| placement-3 | 9,723 | 9,720 | 10,122 | 10,133 |
| store-1 | 31,354 | 31,267 | 32,379 | 32,390 |
| store-2 | 19,272 | 19,255 | 19,597 | 19,520 |
| store-3 | 22,036 | 22,031 | 22,101 | 22,138 |

The byte counts were 7 to 52 KB above the kernel's, of 0.5 to 16 MB. They include the first scrape's page, whose socket had
closed. The benchmark reported 1,442 and 1,397 writes/s of its own for the whole 25 s, and the kernel 1,465 and 1,437 for the 15 s.

On a network with 1,500-byte packets, a large write becomes several. Bare acknowledgements are not counted.

## Cost

A write takes one uncontended lock and two atomic additions. A loop of those operations, with the standard library's mutex,
took 10 ns per iteration, and 67 ns with three threads on one counter. A TCP send and receive on loopback takes 5.7 µs. No
benchmark of a whole cluster compared the two builds.
