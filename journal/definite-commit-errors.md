# Definite errors of a commit

## Problem

Three known bugs had one cause: a store answered for a transaction, and knew only one try.

- [A resend got `disk_full`](bugs/resend-disk-full.md), and the delayed first try then committed.
- [A reused identity](bugs/identity-reused-with-other-keys.md) with another smallest key met no record.
- The collection point was the only deadline. It is late after a clock step or a stop of every node, so a commit could follow its retry window.

The first two were recorded as impossible to fix. Both proofs assumed that the request could not change.

## Design

**`attempt`.** `Error::find_unknown_outcome` is the one rule for which errors hold only for one try. Attempt 1 needs no lookup after its
refusal. Any other attempt looks up the record, and its absence no longer costs a log entry, because it proves nothing. Before, every
refusal with an identity cost a request and an entry.

The connection limit and the memory limit refuse a call before it is decoded. `AttemptScanner` finds the attempt while the body is discarded.

The Direct protocol carries no attempt, since the Rust client applies the rule itself. Its `commit_txn` serves both first tries and
resends, so the process remembers what it has prepared and not sent.

**The deadline.** The region's leader compares the commit timestamp with the retry window, which arrives with each batch of timestamps.
The placement leader does so for a decision. An expiry is recorded like a conflict. Below the collection point there is no record
to consult, so only attempt 1 gets `expired`.

## Options

All were compared by reasoning.

| Option | Why not |
| --- | --- |
| Make a refusal final | It breaks every loop that resends after `overloaded` |
| `outcome_unknown` for every refusal before decoding | A plain `Put` would lose `overloaded` exactly under overload |
| Any written key as `record_key` | Log entries derive the record's key from the smallest one. Requiring that key detects the same reuse, with no new format |
| Report `expired` without recording it | The first draft. An operator raises the retry window, and a delayed try commits |
| Send the retry window with the collection point | A restarted store can commit before it has one |
| A variant `Outcome::Expired` | It breaks every exhaustive match in users' programs |
| Measure the window by the members' clock while the timestamps are ahead | A commit that is dated by the cluster's time could then be late by that lead |

## Cost

The last row reverses [an earlier choice](wrong-clocks.md). After the members' clocks were 2 hours ahead and were corrected, the
timestamps need 18 hours to come within 10 minutes of them. A gRPC client that dates its writes by its own clock cannot write until
then, because its request equals a late one. Before, it could unless the step had outlasted the history retention. The error tells it
to use `GetTimestamp`. The official clients, and writes without an identity, are not affected.

No rule can admit that client and keep the window. Timestamps never move back, so its commit would get one that lies 2 hours after its `first_try_ms`, while a caller
with `outcome_unknown` may rely on any commit timestamp being within 10 minutes of it. Slower timestamps would shorten the 18 hours to no less than the lead itself, and stretch every duration that they measure.
