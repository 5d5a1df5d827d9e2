# The fault suite

## Problem

The simulator runs the protocol logic, but not the sockets, threads, files, RocksDB, the gRPC service or the
Rust client, and its checkers could share a misunderstanding with the code. This suite was written without
reading those checkers, and judges only what clients receive, the nodes' logs and their metrics.

## The promises

| Source | Promise | Checked by |
| --- | --- | --- |
| README | Durability | Every read, and the final read of each key at each replica |
| README | Fresh reads at any replica; refusal otherwise | `linearizability`, `real_time_order`, `outage` |
| README | Resolved timestamps never decrease, and nothing commits at or below one | `feed` |
| README | A lag of at most 3 s with a majority; a stall without, of that region only | `lag`, `outage`, and a wait for every other region |
| README, architecture | Silence, also with a follower down; reads wake nothing; one check per pair and round | Metrics, in `silence` |
| README | Strict serializability, with scans | `serializability`, `real_time_order` |
| README | No safety property depends on a clock | Not here: the nodes share one clock |
| API | Past reads are exact, stale reads bounded, and all pages of a scan one snapshot | `serializability` |
| API | A pinned read is served by that store or fails | `serializability` |
| API | A failed condition returns the actual value | `serializability`, `real_time_order` |
| API | A resent commit returns its first outcome; a conflict writes nothing | `outcomes` |
| Rust client | Only `OutcomeUnknown` can have had an effect | `outcomes` |
| CLI | Each transaction has its own commit timestamp | `outcomes` |
| API | The feed is complete, ordered and whole, survives failures and resumes exactly | `feed` |
| API | The 10-minute and 1-hour windows, `Batch`, the size limits | Not here |
| Architecture | Old and empty disks never vote, acknowledge or answer | `outage`, in the four disk scenarios |
| Log | A torn tail recovers; a flipped bit stops the store and names the file | `damaged-data` |

## Decisions

**A proxy, not network namespaces.** Namespaces need root or unprivileged user namespaces, which CI often lacks.
The proxy listens on the nodes' own ports at `127.0.0.2`, and learns both ends of a peer connection from its first
frame. It holds bytes back during a cut, so every repair also delivers old messages. It cannot show TCP's
retransmission backoff, and it will need another way to identify the dialer on encrypted connections.

**One clock for each history.** Merging histories from several machines means widening every interval by the clock
error, which hides exactly the short stale reads. Each recorder instead has its own keys in the shared regions.

**Timestamps as the proposed serial order.** Searching for a serial order is NP-complete, and inferring one from
dependencies handles scans and deletes poorly. Past reads and the feed make the timestamp order part of the API, so
the checker verifies that order. Reads without a timestamp take the earliest point that fits.

**Refusal is checked separately.** A cut-off replica that answers with a value that happens to be current passes
every consistency check. `outage` rejects the answer itself.

**A torn tail needs an isolated store.** Truncating the log of a store that was just killed removes batches that it
has acknowledged, which is an old disk. The store is first cut off until it has synced batches that nobody has
heard of.

## Findings

With fixed regions, no violation was found in the product: 2 long runs of all scenarios (149,000 acknowledged transactions and 580,000
reads), and 2 recorders with 200 clients each through the loss of a store and twice of every process.

Cutting a leader's store off costs more lag than killing it: 1.24 s against 0.85 s, and 1.38 s against 0.79 s for a
zone. The cause was not isolated. The extra 0.4-0.6 s matches the consumer's 500 ms wait before it tries another
replica, since a cut-off store still answers the consumer.

Changing regions exposed two bugs at once. The simulator found both at the same time, and its fixes were used.

- **The feed skipped committed writes after a split, and then stalled for good.** It happened in 6 of 6 runs. Until both
  sides of a split had reported, the directory served the parent's old epoch with a clipped range, and the consumer
  took that for a region. With only that fix applied, 6 of 6 runs had an exact feed. The first symptom was the stall,
  which ended the scenario before its history was checked, so an unfinished history is now checked too.
- **A consumer in a zone that was cut off lagged by 4.2 s**, in 1 of 3 runs, while the region committed and the other
  zones' consumers advanced. The likely cause is that it took its routes from the member in its own zone, which was
  stale. Routes now come from a random member, and the lag has not recurred. A rare lag can hide in so few runs.

Three defects were in the suite itself:

- **A false `outage` violation.** Since the first fix above, a page of routes ends before a clipped region. The suite
  read one page, so the keys after it had no voters, and were declared to have no majority. It now reads all pages.
- **Porcupine did not finish.** With 24 clients it took seconds. With 200, outages leave dozens of operations pending
  on one key, and the check was stopped after 300 s. Chunks with more than 12 concurrent operations (68 of 1,501) are
  now narrowed to the proposed order first. Both histories then took 4.6 s together. A timeout
  instead would have made the verdict depend on the machine.
- **SIGSTOP returns before the threads stop**, so a paused store could have served a read inside its declared outage.
  This was found by review, not by a failure. The suite now waits until every thread is stopped.

## Independent check of two corrections

A model that had written neither correction read both, with the code before them, the directory's paging and Porcupine's
timeout handling. It did not run the suite. **Both are at least as strict as what they replaced.**

- **All pages of routes.** A page is contiguous, the next one starts at its end, and a page that would start with a clipped
  region is an error, which keeps the previous complete set. Before, a key past the first page had no voters. It then
  counted as having no majority, which forbade correct answers, but also exempted it from the wait for its resolved
  timestamp and from the reads of a damaged store. Only the false violation is gone, and those checks now cover it. Routes
  can still be stale while refreshes fail, as before.
- **The proposed order above 12 concurrent operations.** Each operation is narrowed to a distinct instant inside its own
  interval, and Porcupine still checks the result. A pass is therefore a linearization of the original chunk, whatever the
  timestamps say. If the order does not fit or does not pass, the full search runs for 2 s, and both `Illegal` and `Unknown`
  are violations. The shorter chunks are still cut only at an operation that overlaps no other. So every history that is
  not linearizable still fails, and only a former timeout can now pass. The test
  `stale_read_fails_among_many_concurrent_writes` covers the branch. One comment was wrong: that search decides more than the
  message, since it can find another valid order. A chunk that is linearizable only against its timestamps can thus fail
  this checker on a slow machine and pass on a fast one. That is never a false pass. The comment is corrected.

## Does it catch bugs?

`check/tests.rs` shows each checker rejecting an altered history. In addition, each of these changes was made to the
product once, and run against one scenario of the short form. All nine runs failed.

| Change | Scenario | Failure |
| --- | --- | --- |
| A leader answers a get without confirming its term | `partitions` | `linearizability`, `real_time_order`, `outage` |
| A follower does not wait for the read index | `crashes` | `linearizability`, `real_time_order`, `serializability` |
| Read sets are not validated | `mixed` | `serializability` |
| Retry records are ignored | `mixed` | `outcomes`, and four other checkers |
| A leader resolves without an acknowledgement | `partitions` | The isolated replica advanced |
| Locks do not hold the resolved timestamp back | `mixed` | The store's own assertion |
| Witnesses never object | `old-store-disk` | The store's own assertion |
| Witnesses never object | `old-placement-disk` | `outage` |
| The log's checksums are ignored | `damaged-data` | The store did not recover from a torn tail |

## Bulk commands and disasters

**The feed is the oracle for bulk commands.** It is checked by itself, and it knows every key at every timestamp. So one replay
judges exports, restores, imports and deletions, the recorder's concurrent writes included.

**Interrupting a command that takes 0.2 s.** A delay would mostly miss it, and more data would take minutes. The suite waits for
10 to 40 ms of the command's CPU time, and counts the interruptions that met a running command. That count showed that the
deletion ended before any of them. Its fault then came first, with a kill 600 ms later, but that relied on a `leader_timeout`
of 750 ms, and nothing asserted it. The deletion now runs in steps of 0.5 ms between `SIGCONT` and `SIGSTOP`, until one of its
batches has committed. The suite asserts that another has not, and then injects the fault and kills it. With only the import's 12
batches, and the first and last key as evidence, that assertion failed in 2 of 7 runs on a busy machine. A deletion keeps 16
batches in flight, so the suite now adds 32 and samples a key of each.

**Disasters have their own history**, since the other checkers rightly reject any lost write. Each transaction writes new
keys, so a final scan shows which are lost or partial.

The bulk commands showed no violation. The disasters found [one defect](disaster-recovery.md#the-placement-service). Each of these
changes was made to the product, and run against the short form:

| Change | Scenario | Failure |
| --- | --- | --- |
| An import gives up a batch after 400 ms | `bulk-data` | `bulk` |
| An export reads each page at a fresh timestamp | `bulk-data` | `bulk` |
| A resumed restore skips the rest of the full backup | `bulk-data` | `bulk` |
| A resumed restore skips one chunk | `bulk-data` | None in 3 runs. The first chunk holds the hottest keys, which the increment overwrites |
| A recovery records no gap | `disasters` | `loss`, in 2 of 2 runs |
| A recovery completes no transaction | `disasters` | `loss`, in 4 of 5 runs |
| A store does not mark its frames after a recovery | `disasters` | `feed` |

The surviving change showed that the deletion removed every imported row of the full backup. It now removes half.

## The full suite at commit eceada6

One run with the default seed on an 8-core virtual machine: all eleven scenarios passed. The worst resolved lag was
1,467 ms, with a zone cut off, and 1,267 ms with a leader cut from its peers.

## Disasters during region changes

`disasters` also loses two stores during merges and splits, loses the target of moves, kills and repeats each recovery of regions, and
restores every store twice. Ten of eleven seeds passed. In seed 10, on busy cores, a new store found its port in use. By reading, the
scenario sent SIGKILL before `kill_node`, which cannot find a dying process and so did not wait for it. It now sends SIGSTOP first,
and seeds 10 and 12 to 14 passed.
