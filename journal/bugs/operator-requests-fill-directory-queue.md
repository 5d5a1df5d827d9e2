# Concurrent operator commands filled the directory queue between distant zones

**Found by** a model's independent test of [the fix for lists of feeds](polls-of-feeds-stop-expiry.md). Release 0.3.0 has it too.

**How it showed.** At a round trip of 190 ms, with 50 loops of `node list; sleep 1`, 200 of 204 calls timed out after 10 s, and so did a `split`. It ended within 3 s
of the load's end. With 12 loops none failed, and at 10 ms none of 1,326. `node list` also timed out while 60 stores joined, in one run that was short of CPU.

## Cause

A member sent joins and operators' requests from one queue, four at a time, the oldest first, and dropped each after 3 s. That is about 20 a second at 190 ms.
In a longer queue each request was sent just before it expired, and each retry of a caller was a new entry.

## Fix

Up to 20 are in flight, as for timestamps and decisions. No encoding changed, and both the member and the leader still take requests in the order of their arrival.
A member of 0.3.0 keeps its window until it is upgraded.

The 64 of feed updates would be too many: the leader queues 64 directory requests of all three members, and drops further ones until they are sent again.

With the fix, none of 464 calls of the 50 loops failed, and the `split` succeeded. That is one run on a saturated machine, in which a call took about 3 s on average.
With 120 loops none of 765 failed, at about 5 s each. Both durations are derived from the counts. The joins were not measured again.

**Cost.** Five times as many results can be on their way to a member, and a list of nodes grows with the cluster. A request whose message is lost can be overtaken by more
of the later ones.

**Test.** `directory_requests_of_dozens_of_operators_are_answered`, in `torpor-placement`.

## Open

The fix raises the threshold, and does not remove it. By calculation, one member serves about 90 requests a second at 190 ms, retries included.
The expected failure is `directory_requests_of_hundreds_of_operators_are_answered`.

None of these was tried:

- Let identical reads share a batch that has not been sent, as lists of feeds do. That covers `node list`, but neither joins nor `region`.
- Give reads their own queue, so that they delay no change. A read could then overtake an earlier change.
- Refuse a request with `overloaded` if the queue cannot serve it within its timeout. The window would then always carry requests whose callers still wait, in every queue.
  This is the general fix, but it needs an estimate of the rate that survives an election.

That holds for reads. By reading, the leader commits one change at a time, about 5 a second at 190 ms. In a model's independent test, 30 loops of `split; sleep 1` failed 173 of 179 calls there (120 of 120 before the fix), and
23 loops none of 46 (32 of 46 before). No test sends such changes. That test also left two leads untraced. Once in 1,273 checks, `region` still listed the old replica just after a `move` had succeeded. And
with both builds, `move` could call a running store unhealthy while the placement leader was paused.
