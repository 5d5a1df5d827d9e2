# Rolling upgrades

## Problem

The upgrades to 0.2.0 and to 0.3.0 each stopped every node. The handshake accepted one protocol version, and a new binary
raised its directory's format at its first start. So a node that could not join could not go back either.

Negotiating a version for each connection cannot solve this. A region's log entry is encoded once, and its bytes are
replicated to every voter and replayed after any later restart. The whole cluster must agree on what may be written.

## Design

The placement state holds one `ClusterVersion { prepared, active }`. `crates/torpor-proto/src/version.rs` has the rules.

- A store's report, and each message between members, carries the node's release, its highest version and the version in
  its identity file. That adds 6 bytes. A member answers a report that is behind, so a finalization needs no timer and no
  retransmission of its own.
- Both fields only rise, and every node takes the maximum of what it hears. Late and repeated messages are harmless.
- `finalize` proposes the preparation. The leader activates by itself, so a lost caller leaves nothing half done.
- A new cluster starts at its members' highest common version, and a recovery at the highest that any node has stored. Both
  reach the replicated state through the members' identity files.
- A client offers a range of versions, and its stream gets the highest one that is active. Replies are not converted:
  a new variant of a reply may only answer a new variant of a request.

| Option | Why not |
| --- | --- |
| One step instead of two | A follower could log a new entry before it has stored the version, and then be downgraded |
| Finalize automatically once all nodes are new | The operator could not watch the release and then go back |
| Finalize without the nodes that are down | Such a node returns with any binary, and could receive entries that it cannot decode |
| A replicated table of the nodes' versions | It needs one log entry for each start, and a push for the preparation anyway. Its only gain is the version of a node that the leader has never heard |
| Carry the version in the topology | Stores refresh that every 10 to 200 s |
| Protocol Buffers for all internal messages | Unknown fields are skipped silently, so an old follower would apply a new entry wrongly instead of failing. The gate is needed anyway |

## The proof

`make upgrade-test` needs a second binary. A second target with another version range on the same libraries would build in
seconds, but its "old" binary could decode everything, so a missing gate would pass. The feature `test-next-version` instead
adds variants that the ordinary binary lacks: `NodeMessage::NextVersionCheck`, `Command::NextVersionWrite` and
`LogItem::NextVersion`. It rebuilds the workspace, so it is not part of `make test`. That runs the finalization against mock
stores (`torpor-placement/tests/service/upgrades.rs`), and the refusals with real processes.

The test restarts all 9 nodes three times (up, back, up). It kills a store while a FIFO blocks its write of the prepared version, and the
placement leader between the two steps. (It first killed the store just before `finalize`, which is [now refused](bugs/finalize-ignores-stopped-node.md).) The previous release's binary runs the Remora mix throughout.

Two runs on different commits, with 6 stores, 300 regions and 1,100 operations/s for 240 and 180 s, on two cores of a busy machine at optimization level 1:

| Errors | Violations | Lag p99 | Highest lag | Transaction p99 | Read p99 |
| --- | --- | --- | --- | --- | --- |
| 0 | 0 | 303 ms | 610 ms | 44 ms | 16 ms |
| 0 | 0 | 303 ms | 406 ms | 25 ms | 8 ms |

The simulator runs one version only.

## Frozen encodings

Postcard is positional, so one added field breaks every older decoder. `crates/torpor-schema` writes one line for each struct
and each variant that is sent or stored, and samples of the custom encodings. A test in each crate compares them with the
snapshot of the binary's version, and requires every line of the previous version's.

`serde-reflection` 0.7 was the first choice, and was rejected after reading its source. It refuses an enum without variants,
which reserves an index in the placement log. It needs each nested enum to be traced by name, although many are private. It
also builds complete values, which a validating type such as `RoutePage` refuses. The replacement follows one path through a
type and then aborts, so it needs only the root types.

A renamed type or field changes lines although no byte changes. Rename it in the previous version's snapshot too. The snapshots
do not cover the JSON files, whose new fields need defaults, or the meaning of a field. The fixtures of each release do.

## The last stop

No code for the peer protocol of 0.2.0 remains. A node with a directory of that release asks the nodes in its topology file
first, and exits unchanged if one of them refuses its protocol version. A node of 0.2.0 that is unreachable for 500 ms at that
moment goes unnoticed, and the directory then migrates.

## The oldest stored version and the oldest peer

`VersionRange::SUPPORTED.min` was both. Raising it to 6, so that the code for nodes of 0.3.0 could go, would have refused that release's data.

| Option | Result |
| --- | --- |
| Keep version 5 for peers | Eleven checks and their tests stay, and each release adds its own |
| Finalize version 6 in two steps, automatically | That waits for every node. With one lost for good, the cluster would refuse the client that removes it |
| Raise only `prepared` at the start, and let the leader's message activate it | A store would refuse every client until then, also the recovery of a lost placement service |
| Raise both at the start | Chosen |

A node raises the version in memory, asks the known nodes as in [the last stop](#the-last-stop), and only then writes its identity. A node of 0.4.0
whose cluster is not finalized refuses that request too, so such a cluster is finalized first or stops. The two steps exist so that no node is downgraded after it has
logged a new entry. Here no peer of 0.3.0 can connect, so one step is enough. A new placement leader proposes the version as its first command, and answers only once that
is applied. Otherwise it could list an empty history of the feeds as complete.

The checks that govern the replay of the placement log stay. So do the decoders of old records. Two mechanisms went with the checks: the leader's empty entries for a
member that asked for its certification only once, and the record of each peer's release.

**A surprise:** the simulator and the unit tests had run version 5 throughout 0.4.0, because that was the default of `LocalVersion`. The default is now the newest
version. One expected failure then passed, as its record had predicted. Another one, of a late expiry, now met the starvation of its own put first. It skips such a round, and tries 16 seeds.

## Values that were disguised for 0.3.0

Five values had no field of their own, so that 0.3.0 could decode their messages. **Only one has a field now, and none has a new encoding.**

| Value | State |
| --- | --- |
| A restored feed's creation time | A field of `RestoredFeed`. Only its conversion for the codec knows the extra entry. Clients of 0.4.0 decode the definition in replies to requests that have not changed, so version 7 cannot change its bytes |
| A feed's name hash in a checkpoint | It was a field already. A new text form would be refused by clients of 0.4.0, which must keep working after the finalization |
| Unsubscription | Unchanged. A client would have to know the active version, which `Network` does not tell it |
| A stopping member, and a gap's end | Unchanged. Both could get variants, but would keep their old encodings for version 6 too, so the code would only grow |

The first change fixed a wrong answer. After two restores, a Kafka sink ended its search of the topic at the feed's creation in the second cluster. Behind 1,000 older records of
another feed it missed the topic's progress, and continued a topic with a lost change. A restored feed now also has its creation in the first cluster. The first two
attempts at a test passed without the fix, since the search reads the last 256 records whatever their age.

From the real 0.4.0, `make release-upgrade-test` passed at 380f0593 and aa67c803 with no error and no violation. The worst lags were 403 and 569 ms, on two cores of a busy machine.
