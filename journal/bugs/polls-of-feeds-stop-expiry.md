# The stores' polls filled a queue for good, so no key expired

**Found by** a model's independent record of clients' requests, once, with 29 stores and 100 ms between zones.

**How it showed.** From 6 s after a restart of every node, no key expired for the remaining 110 s. Five plain restarts did not repeat it.

**Wrong guesses.** Four keys were overdue and four leaderships had moved, so a lost visit of a region was suspected. But at least two of the keys
were in regions with other leaders, and they were the cluster's only pending deadlines. The audit log showed the cause: every `drop` and `seek` of a feed was
also repeated until the end, while acknowledgements succeeded.

## Cause

A member sent lists, creates, seeks and drops of feeds from one queue, four at a time, and dropped each 1 s after its arrival. That is at most 40 a second at 100 ms.
In a longer queue each request was sent just before it expired, so none was answered.

Every store polls the list, hedges that after 250 ms, and repeats a failed poll at once. So the stores kept the queue that long, once a restart or an outage of the
placement service had aligned their polls. A store [pauses expiry](late-poll-expires-restored-keys.md) while its polls fail, which release 0.3.0 did not.

## Fix

- Lists have their own queue. Up to 32 share a batch that has not been sent, so each answer still follows its request. 16 batches can be in flight.
- The other requests of that queue get 64 in flight, within the limit of bytes that consumers have.

The pause is unchanged, so no key expires during a restore. No encoding changed. A member of 0.3.0 keeps its own queue until it is upgraded.

**Cost.** With four batches in flight, a list waits for up to 100 ms.

With 12 stores, a TTL of 25 s, and every member down for 10 s, in one run each:

| Build | Round trip | `feed list` afterwards | The 40 keys |
| --- | --- | --- | --- |
| 0.3.0 | 190 ms | Fails until the run ends, 20 s later | Gone at about 30 s |
| Before | 190 ms | Fails until the run ends, 30 s later | All remain at 43 s |
| Before | 10 ms | 0.1 s | Gone at 25 s |
| After | 190 ms | 0.5 s, from 5 s after the restart | Gone at 26 s |

**Tests.** `polls_of_hundreds_of_stores_are_answered_and_delay_no_update` and `repeated_updates_of_dozens_of_operators_are_answered`.

## Not changed

- Each queue still serves its oldest request first. By calculation, lists fill theirs at about 2,500 a second for one member at 200 ms. That was not measured.
- Directory requests kept four in flight, and [filled their queue](operator-requests-fill-directory-queue.md) in the same way.
- The size of a list is not bounded, so [large ones saturate links](large-feed-lists-stop-cluster.md).
- A store logs nothing when it pauses expiry.
- When the members were killed just after the put, most keys expired late by about the outage. We infer that their leaders saw no later timestamp until it had ended.
