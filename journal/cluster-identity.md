# Which cluster a client means

## Problem

Without TLS, a store of another cluster at the first of three endpoints got every write of the command line. The Rust
client adopted the first answer. The Python client and generated stubs had no notion of a cluster, so even a connected
client moved over at its next reconnect. A joining node also took the fastest answer.

## Options

| Option | Result |
| --- | --- |
| Require the ID | Exact, but it breaks every existing program. It is offered as a setting |
| Remember the ID in a file, as SSH does | A container has no such file, and a new cluster at the same addresses would be refused |
| Refuse any disagreement | It must wait for every endpoint, so a paused store adds 250 ms to each command, and one reused address stops all new clients |
| Require a majority of the list | A client that reaches one zone could not start |
| A majority of the list, or else the agreement of all that answer | Chosen |

Three equal answers end the Rust client's vote, so a list of 300 stores costs three connections. If the foreign store is
the only one that answers, no rule without the ID can know; the manual therefore leads with the setting.

The check is one middleware for all gRPC services, and the header travels with each call, since a gRPC channel
reconnects without telling its user. A mismatch is `unavailable`, on which existing failover loops already move on.
