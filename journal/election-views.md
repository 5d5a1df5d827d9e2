# Elections from views, and in lists

## The problem

A frozen store at 40,000 operations a second cost 1.6 to 2.5 s of lag at commit 79211f5, against 0.9 s at the baseline, and
caused up to four times the necessary elections. There were about 42 rules and 19 time constants, most added for one
failing seed. A check left only when every worker had finished its round, so rounds of 300 ms made a busy store look dead.
A failover woke each idle region twice, and the return woke it five times more.

## What was considered

| Option | Verdict |
| --- | --- |
| An epoch for each voter set, raised by two stores to exclude the third | Not built. A view that is a pure function of the latest statuses needs no agreement and no state |
| Nominations as standing session state, instead of pre-votes and timers | Not built. A nominee can lack its replica or lose messages of one kind, so a timer and a second choice remain |
| Probation that each observer keeps | Rejected on paper. Observers disagree after a restart. If each ranks itself first, every region has a split vote. A store now declares its own |
| Probation only for a store's own start | Rejected on paper. In a restart of all stores each would rank itself last, and all would campaign together |
| A stalled leader makes its whole store unfit | Rejected. One region would move thousands of leaderships. It steps down, and the store only ranks last |
| Election lists inside the checks | Rejected. Each of four steps would wait for two rounds |
| Lists as messages of their own, without a pre-vote | Built first (7c06ec8). A replica that had missed a move judged by the replaced voter, raised its term, and deposed a healthy leader. Lists now have a pre-vote, for one more round trip |
| Counting a verdict's applied index as matched | Rejected. It may not be durable, and `raft-rs` ignores a rejection at or below the matched index for good |

There was no separate model. The view has a table test, and the simulator ran the real code from the first build.

These rules went: the withheld pre-vote, the postponement for a pre-vote, the zero rank, yielding and its exception, the
adaptive window, unknown suspects, cleared opinions, the hand-kept list of affected neighbors, the remembered stall
penalty, the priority for waiting requests and the shorter hibernation delay. These stayed, because a script needs them or
their seed's cause still applies: unestablished sessions, the starved leader, the asymmetric backoff, the replica query,
the pause while catching up, and the step-down without a commit.

## The simulator

Seeds 0 to 999, before the checks were made stricter:

| Build | Failed | Seeds with a stall above 1.5 s | Above 2 s |
| --- | --- | --- | --- |
| The old rules | 2 | 57 | 6 |
| Views, first build | 1 | 67 | 7 |

What the first builds got wrong:

- Workers learned of a new status only in a round, which waits for a timestamp. A candidate's pre-vote could overtake that,
  and was ignored. A change of liveness now reaches the workers before it is sent to anyone.
- Heartbeats after 150 ms exceeded the budget of checks under overload. After 200 ms, one only replaces a missed round.
- Probation began in a round. So a store that resumed from a pause or from a stuck worker sometimes had none. In the
  rehearsal, one such store took back 1,700 leaderships a second while it was still catching up.
- With all three stores on probation, a leader that could not commit was elected again (seed 1546). A stall now ranks
  below an absence.
- When the timestamp service returned, the first store with a timestamp campaigned, because it had also been the last
  one to get one before the outage (seed 201482). A store's own outage now clears that evidence.

Two failing seeds were not about elections. In 941, resolves overtook timestamps in a worker's queues, so 600 writes
requested new ones for seconds. In 2877, writes that waited for a lock had left the admission window, and one release
started all of them.

## The rehearsal

Single runs with default settings. The worst lag of any consumer, in seconds:

| Build | Zone frozen | Its return | Wake-ups a second at the return |
| --- | --- | --- | --- |
| Flow control only | 2.0 to 2.2 | 1.2 to 5.1 | Not recorded |
| Views; by mistake the stores froze at several times, 5 s apart | 1.8 | 3.6 | Up to 67,000 |
| Lists, two runs | 1.28, 1.57 | 1.46, 1.85 | 5,000 |
| A paced catch-up, and local refusal of reads while far behind | 1.28 | 1.38 | 4,200 |
| Log-only voters and throttling for feeds (64e019d), two runs on other machines | 1.18, 1.24 | 2.13, 2.05 | 5,900 in the first |

Without pacing, the leader of the hottest region sent 17 to 24 MB/s instead of 8, on a machine that was already 93% busy.
Read p99 reached 5 s in one run. With it, 1.5 s. That is one run, and the next two reached 2.9 and 5.0 s, so the gain is not established.

In the first run with lists, one load machine completed almost nothing for 20 s, with 91% CPU use, a third of its usual
packets, and refused connections that timed out. Its feed stayed current. A profile of the next run showed nothing, and the
cause is unknown.

## Two million replicas

With 2,000,000 replicas on each of three stores, a frozen store leaves 667,000 regions to elect. On seven busy cores, with two
workers per store, the lag was 6.5 to 7.9 s. An election costs about 22 µs, mostly in cache misses on the replicas' state. Timers
in a hash map were slower, and were reverted.

We expected more workers to divide that time. They did not: a quiet machine of 32 cores took 7.7 to 10.2 s, against 10.2 s for
79211f5. So something other than the workers' CPU time limits it there, and that run was not profiled.

A profile under load showed a quarter of the workers' time in the requests that wait for a leader, which were all checked
every 4 ms. The interval now grows with their number. One run on twelve busy cores then took 6.8 s against 8.2 s, but at half
the load, so the gain is not established. Each store won a steady 65,000 elections a second, and the store's return cost 2.3 s.

**The other limit was the consumer.** The scenario freezes the store in the consumer's zone, so all 2,000,000 spans move, and
not only the 667,000 that are elected. With another store frozen, the same binary took 3.4 s. The consumer waited 1.85 s
before it hedged, took 2 s to hedge one interleaved group after another, and then added every span at both other stores.

| Step | Worst lag on a quiet machine, s |
| --- | --- |
| Before | 9.8, 7.3, 8.3 |
| Bitmaps for the consumer's sets, one sequential pass, a wait of 0.7 s, hedges from opposite ends, larger polls, prefetches, campaigns in batches of 512, regions with requests first | 2.9, 3.8, 4.6; again 3.9, 3.8, 3.1 |
| An elected region changes its group in one step, 8,192 campaigns, a wait of 0.5 s, checkpoints wait | 3.5, 3.4, 3.8, so no gain is shown. With another store frozen: 1.9, 2.0, 2.0 |
| A stalled group is watched in bulk, and polls are twice as large | 3.2, 3.8, 6.8, while the host took 11 to 23% of the CPU time. No gain is shown |

The changes of one step were not measured apart, since the shared machine was three times slower than a quiet one.

**Rejected: no pre-vote if the voter's status says that it has lost the leader.** It would save two of six messages. But a
delayed vote request then deposes a leader that answers again, and six scripts failed.

## Power loss of six stores

Six two-core stores at 11,000 operations/s lost power five times, 13 s apart. From the restart, the feed took 1.2, 2.1, 2.7, 3.2
and 3.3 s. The replay grew from 0.4 to 2.0 s, because each restart began a new minute without a checkpoint. The log is now
truncated every 20 s, and 5 s after a start. The same schedule, with a last gap of 26 s, then took 1.2, 1.5, 1.2, 1.3 and 1.5 s. That build
also refuses by the expected wait and ends retries after 900 ms, so 1.2% of the run's operations failed as `overloaded`, against 0.01% in an earlier
run with three losses. Its spaced syncs raised a second's read p99 from about 42 to 49 ms, on other machines. The cost of the more
frequent flushes in compactions was not measured.
