# A transaction over 10,000 regions livelocked

**Found by** a model's independent test of the environment.

**Symptom.** On three busy cores, 6 of 12 such commits ended in `outcome_unknown` after 30 s.

**Cause.** Each lock older than a round cost a query and a log entry in every round, so a slow attempt got slower until
it was aborted after 2 s.

**Fix.** The locks of an attempt with over 256 parts are queried less often, down to once a second. While parts are being
answered, the coordinator renews a lease of 1 s at the timestamp service, five times a second. During the lease, the service
treats a request to abort as a query, and keeps its collection point at or below the attempt. The lease is only in the
leader's memory, because losing it costs only an attempt. If the coordinator dies, the lease and one query interval add up
to the usual 2 s.

`recover --lost` relied on every attempt ending within 10 s, which the lease first overlooked: a transaction could have committed after
the gap, without its lost lock. The recovery now checks the collection point instead, and waits
(`recovery_waits_until_an_attempt_with_a_lease_can_no_longer_commit`).

The lease at first outlived its caller, so the locks of a killed or paused client stayed until the attempt had finished. The caller's router now sends
five keep-alives a second, and for a gRPC `Commit` only while [no PING is overdue](large-commit-of-distant-caller.md). After 1 s without one, an attempt that is 2 s old and still has
parts to send is aborted. A `Batch` stream counts as waiting while it is open, because its client need not be reading. A live attempt
still holds its first locks for over 2 s, since it cannot decide before it has the last.

**Options that lost.** The first fix added 1 ms, and then 2 ms, to the timeouts for each part beyond 1,000. With 60 ms between
zones it committed in 10.8 s, where the old code failed after 81 s. But with about 0.6 cores for all six nodes it took only 700
locks a second, and every attempt timed out. A dead coordinator's keys stayed locked for longer than the promised 2 s. It
had also overlooked that the service expires any attempt after 10 s.

**Cost.** Such a transaction delays the resolved timestamp by up to 1 s more (1.1 s of lag was measured). The service keeps
all decisions for as long as it runs, at most a minute, at 24 bytes each.

**A later fix.** The interval followed only the number of parts, so 600 locks were still pushed in every round. On simulated processors that are 128 times slower, 29,504 pushes
starved that commit for its 20 s. The interval of a large attempt's locks now also doubles with each query, up to 0.5 s, and the query at the lock timeout is always sent. A limit of
1 s let it commit in 2.3 s with 2,232 pushes, but leaves less of the lag's bound for a failover. A slow attempt in 257 to 2,700 regions now holds the resolved timestamp back by up to 0.5 s.

**Still open.** The bound on lag needs one log entry a second in each locked region. With one core for all six nodes, which
then append about 8,000 entries a second, the commit took 9 s. With two thirds of a core, those entries took all the CPU time
at 6,000 locks, and the commit timed out. There the commit excludes that bound: only a push lets a locked region's resolved timestamp advance, so skipping
the pushes of a busy worker would let every such region lag for the whole attempt, also where the CPU suffices today.

**Tests.** `attempt_in_thousands_of_regions_gets_time_in_proportion`, `attempt_that_makes_progress_is_neither_aborted_nor_expired`
and `locks_of_a_large_attempt_end_within_2_s_of_its_coordinators_failure`, with `..._callers_pause`.
`large_attempt_commits_on_slow_processors` covers the later fix, and `large_attempt_commits_although_its_pushes_saturate_the_processors` is expected to fail.
