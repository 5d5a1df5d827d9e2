# TLS and roles

**Problem.** Clients talk to replicas directly, with the same request type that stores send to each other. A rule that
covers only the public API, or that a later request kind can miss, protects nothing.

## Where requests are checked

| Option | Verdict |
| --- | --- |
| In the store's workers | The caller would travel with every forwarded and coordinated request, through code that the simulator runs |
| In a router for each caller | A route cache for each caller, and the `Direct` stream does not pass through the router |
| **Where a request enters the cluster** | Chosen. Peers are trusted, so `Forward` is checked by checking what it holds. |

Only the last was built. It denies by default in two ways. `Direct` requests are matched without wildcards, so a new
variant does not compile. gRPC methods are looked up in a table, and a test compares that table with the descriptors.
Named feeds and `DeletePrefix` were written at the same time, and each needed its rule before the two could be merged.
The table cannot force a handler to check its keys: that still takes a test for each method.

The choice has a price. The entry node does not know a named feed's ranges, so a prefix-limited client cannot consume
one. Consuming needs `read-write`, because it fences the previous consumer and acknowledges its changes.

## Region boundaries

Split keys are real keys, and a client needs routes. Refusing routes breaks the client, and giving them leaks up to 2
million keys. So a request for routes is cut to one prefix, and each range in the answer shrinks to the smallest that
holds the caller's keys in it. Routing and the feed's frontier needed no change, since they never use the rest. One
thing did: the feed retried every failed route load for ever, which would have turned a refusal into silence.

## Certificates

- The role and the prefixes are one URI. With one name for each, a library that skips a malformed name would drop a
  prefix limit and keep the role.
- A thread compares the files' contents every second. Reading them in the handshake would put disk I/O on the thread
  that answers leader checks, and a signal needs a sidecar under Kubernetes.
- Connections last for months, so a check at the handshake alone would make expiry and a replaced authority mean
  nothing. Each poll reads a counter, and the chain is verified again only after a reload or past its expiry.
- In TLS 1.3 a client finishes its handshake before the server has judged its certificate. The gRPC connector waits
  for the server's first bytes, at the cost of a round trip for each connection, so that the user sees the alert.
- `ring` builds in seconds and needs no CMake. rustls marks it deprecated because it has no post-quantum key exchange.
  Changing to `aws-lc-rs` is one function and two feature flags.

## Cost

A worker still writes to the peer socket itself. The two halves of a TLS connection share a mutex, which a plaintext
connection does not have. Server CPU per operation in µs, Remora mix, three stores, alternating runs of 8 s on a shared
32-core machine at a load average of 84 to 103:

| Load | Plaintext | TLS | Each pair |
| --- | --- | --- | --- |
| 5,500 operations/s | 350, 337, 309, 294 | 340, 339, 277, 381 | −3%, +1%, −11%, +30% |
| 512 in flight | 118, 119, 126, 137 | 132, 128, 140, 142 | +12%, +8%, +11%, +4% |

The means differ by 4% and 8.5%, against a goal of under 10%. The first row is noise, and two pairs of the second miss
the goal, so this needs a quiet machine. The 32 KiB buffer between rustls and the socket was not measured by itself.

## The committed cluster

A placement member's addresses are in its log, so the test cannot move the fixture to free ports. The fixture has a
loopback address of its own, and the test waits until its ports are free there. Its history is readable for ten years,
the longest retention; the first generator asked for a hundred and was refused.
