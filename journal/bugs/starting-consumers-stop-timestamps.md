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

The same run then had 0.5 s of lag. That proves little: on those cores, which were shared with builds, 0.3.0 passed too (one run each). The tests
below confirm both paths.

## Tests

`member_without_a_leader_leaves_long_reads_of_routes_to_the_driver` and `member_that_is_cut_from_the_leader_relays_few_long_reads_at_once`.
