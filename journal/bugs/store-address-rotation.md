# A feed lagged after the stores exchanged their addresses

**Found by** a model's independent test of the environment.

**How it showed.** Three stores restarted at each other's addresses, and an open feed lagged by 5.1 s.

**Cause.** A router reloaded the topology at most every 5 s. The first reload came at the kill, before the stores had registered.

**Fix.** It reloads every 500 ms while a node is unreachable, as the stores do. The reload is a request that a stale member
refuses, because a topology has no version, and that member's answer would bring the old addresses back.

**Cost.** While a node is down, each client that calls it fetches the topology up to twice a second.

**Tests.** `tests/processes/environment/store_address_rotation.py` (1.7 s of lag, of which 1.6 s are the outage), and
`isolated_member_refuses_only_the_reads_that_must_be_current`.
