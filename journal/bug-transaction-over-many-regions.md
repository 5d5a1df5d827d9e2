# A transaction over 10,000 regions livelocked

**Found by** a model's independent test of the environment.

**Symptom.** On three busy cores, 6 of 12 such commits ended in `outcome_unknown` after 30 s.

**Cause.** Each lock older than a round cost a query and a log entry in every round, so a slow attempt got slower until
it was aborted after 2 s.

**Fix.** Beyond 1,000 parts, each adds 1 ms to the attempt's timeouts, and its locks are queried less often, down to
once a second. Three commits then took 0.9 to 1.1 s. The fixed 2 s and the limit of 20,000 regions could not both hold
on a slow machine.

**Cost.** Such a transaction delays the resolved timestamp by up to 1 s more (1.1 s of lag was measured). If its
coordinator dies, its keys stay locked for up to 21 s.

**Tests.** `tests/processes/timing/transaction_over_many_regions.py` slows the attempt down with delayed links.
