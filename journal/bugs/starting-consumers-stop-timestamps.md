# Consumers that started together stopped the timestamps

## Found

By a model's independent stress test. With the three members on one core and 20,000 regions, 200 consumers started together, and no write
committed for 12 s. 0.2.0 passed.

## Cause

A member without a leader read each page of 8,192 routes itself, on the thread that carries its votes. So did one whose peer had not answered
a relayed read. The consumers repeat exactly that request, so no election finished. A member also relayed up to 256 reads of 512 routes at once,
which its peer, usually the leader, reads on that thread too.

What lost the first leader was not isolated.

## Fix

Every answer from a member's own state passes one function, which leaves long reads to the bounded route reader. At most 8 long reads are
relayed at once. The others are answered as if no peer were reachable: from the member's state, or with a refusal if they must be current.

That was not enough. The run passed on cores shared with builds, where 0.3.0 passed too, and then failed with 7.2 s on quieter ones. A profile showed
why the leader is lost: the member prepared each read, about half of its peer thread's time, before the full route reader refused it, and the consumers
repeated it within 128 ms on several paths. So the member now knows the reader's capacity, and a long read waits up to 200 ms for it, unprepared. The
reader's thread also has a lower priority.

One run each with the profiler attached, which adds load to the members' core:

| Change, with those above it | Worst lag | Elections won after the first |
| --- | --- | --- |
| Long reads leave the member | 5.4 s | 7 |
| A refusal precedes the preparation | 4.9 s | 3 |
| A read waits 200 ms before its refusal | 2.7 s | 1 |
| The reader has a niceness of 5 | 0.8 s | 0 |

Without the profiler, three runs had at most 0.4 s, but beside builds. The priority has a cost: on saturated cores, the last of 200 consumers
started after 15 s instead of 6 s (one run each).

## Tests

`member_without_a_leader_leaves_long_reads_of_routes_to_the_driver`, `member_that_is_cut_from_the_leader_relays_few_long_reads_at_once` and
`only_long_reads_wait_for_the_capacity_of_the_driver`. No test covers the priority.
