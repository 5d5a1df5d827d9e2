# Late requests: preconditions instead of liveness probes

## Problem

A store can read a call long after its caller has given up. Version 0.2.0 dated such a call itself, and then took two answered HTTP/2 PINGs as
[proof that the caller still waited](bugs/late-calls-without-request-ts.md). They prove nothing: h2 sends PING answers ahead of queued frames, and
a proxy answers by itself. So a client that answers every PING could lose a write to a canceled `DeletePrefix`.

## Decision

The caller dates its request, and no store replaces that timestamp. Only a router in the caller's own process may take a new one.

| Call | Precondition |
| --- | --- |
| `DeletePrefix` | For each key: no version above `request_ts`, checked by its leader as a read set |
| Seek, drop | No consumer has started or acknowledged since `request_ts` |
| `Admin` changes | No later request contradicts it, and it starts within its timeout of `request_ts` |
| `RecoverRegions` | Its steps have no order among requests, so each must run within the timeout of `request_ts` |
| `MergeRegion` | The named boundary exists |

This removed the probe, the history reads and conditions, and the deletion's reservations. One use of PINGs remains: a large commit's keep-alives
pause while an answer is overdue. That decides only how long locks are held.

| Option | Why not |
| --- | --- |
| More PINGs | No number of them passes a proxy |
| Keep `request_ts` optional | The default would be the unsafe case |
| Still delete overwritten keys | A leader cannot tell a write after a cancellation from any other after `request_ts` |

## What the plain design got wrong

**A seek beside a consumer became too slow.** The store used to repeat a refused seek itself. Now the caller does, which costs another timestamp, and the
leader defers acknowledgements for only 2 s. With 180 ms between zones, the Python client's seek took 3.3, 4.6 and 8.8 s at the three stores. The
deferral now also lasts for as long as the refused request took to arrive, if that was under 3 s. The seeks then took 3.2, 4.1 and 5.6 s. Each figure is
one run on a busy machine. A gRPC seek that needs over 3 s from its timestamp to the leader succeeds only while its consumer pauses.

**A drain's stream would end at every placement failover,** because a leader refused all timestamps of earlier terms. It now accepts one that is in the
replicated request log. Dropping the term check altogether would leave the steps of a recovery, which have no record, with only their deadline.

**A batch could lose to a slow writer 1,000 times,** since one changed key fails all of it. After a conflict, the remaining keys are divided into eight groups.

**`merge KEY` cannot be stateless.** The plan was to delete the table of manual merges. But the command accepts any key of a region, and promises that a second
run changes nothing. After the first run, the regions look as if nobody had asked. So the table stays for the command and the Rust client, and fails closed: once
it may have dropped a record, an unknown key must be a boundary. An unbounded table would grow with every merge, and a lookup in the client would merge further
at every repetition.

## Limit

A canceled call that nothing has contradicted can still take effect, as a canceled commit can. A drop of an absent feed is an error and leaves no record, so it
does not contradict a delayed create.

## Tests

`hazards/prefix_deletions.rs`, `relayed_command_*` in `hazards/operator_commands.rs`, `end_to_end/abandoned_calls.rs`, `service/request_order.rs`, and
`ping_answer_passes_cancellation.py` and `lost_cancellation.py` in `tests/processes/bulk`.
