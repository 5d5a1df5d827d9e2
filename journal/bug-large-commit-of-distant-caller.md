# Open: a large commit fails for a gRPC caller with a round trip above 1 s

**Found by** a model's independent test of the fixes to the clients. It is a regression of c0462de.

**Symptom.** A Python commit in 3,000 regions, which needs over 2 s to lock them, ends with `outcome_unknown` at a round trip of 1.3 s. It passes at 0.7 s.

**Cause,** by reading. `run_with_keep_alives` awaits one round trip to the caller between two keep-alives, and `CALLER_TIMEOUT` is 1 s.

**Fix.** None was tried. Overlapping pings would keep the interval. c0462de stays, since without it a dead client's locks blocked others for 7 to 12 s.

**Test.** `clients/large_commit_of_distant_caller.py` is expected to fail.
