# Failing seeds

The goal is that no seed of 50,000 fails. It is not reached. No run found a violation of safety.
[The latest runs](bugs/failing-seeds.md) have their own file, and supersede the open causes below.

| Version | Seeds | Failed | P4 | P5 | Recovery |
| --- | --- | --- | --- | --- | --- |
| 190c305, before the fixes | 300,000 to 303,999 | 7 | 1 | 4 | 2 |
| f2be05f | 600,000 to 649,999 | **33** | 12 | 18 | 3 |
| 2aa3b3a, with the first three fixes after the long run | 700,000 to 704,999 | 2 | 0 | 2 | 0 |

**The runs of 50,000 and of 5,000 seeds undercount recovery failures.** Both used a [looser recovery check](#changes-to-checkers),
which is now reverted. Neither was repeated with the strict check.

No seed of these runs had been used before. Partial runs between 400,000 and about 521,000 found the causes, so those seeds are used.

## Speed

The profile is flat: 11% compares bytes, 8% moves them and 9% allocates. Thin LTO and jemalloc took 150 seeds from 88 to 75
CPU-seconds. With boxed packets, an integer key for the event queue and a [profile-guided build](../scripts/run-seeds.sh), 45 seeds went from
39.4 to 23.9 s, with the same events. A stale profile gave 34.6 s, and huge pages gave nothing. The 50,000 seeds took 37 minutes
on ten cores of a busy machine, beside builds.

## Changes to checkers

| Change | Direction | Seeds |
| --- | --- | --- |
| An isolated store has the documented 300 ms, not 750 ms | Stricter | |
| A full disk extends only the budgets that involve a snapshot | Stricter | 27 had accepted all 414 made-up messages |
| If a region has moved at least 80 chunks, the recovery check retries its read within the 30 s for a move | **Weaker** (02f2da5), and reverted | 305, 301792, 402434, 411096 |

So one of the first run's seven seeds passed only because the checker changed. Raising a limit after a failing seed was a mistake:
it hid the slow pull and did not fix it. The limit is 5 s again, and `known_gaps.rs` has the pull as an expected failure.

## Fixed

| Cause | Seeds |
| --- | --- |
| A woken leader still took a follower for current, which never caught up | 301019, 303514, 410333 |
| A stale record of a lagging follower woke its leader | 401102 |
| A delayed message of an old term was answered | 300135, 412513, 414235, 414994 |
| A handover from before a pause deposed a leader | 300608 |
| A listed election asked one voter, or a voter campaigned before its own vote was synced | 301456, 431254 |
| Two pre-candidates granted each other and split the vote | 430253, 444177 |
| A removed candidate forced a campaign, or learned of its removal late | 416313, 465144 |
| A placement member that was cut from its leader gave no timestamps | 401248, 411459, 412769 |
| A placement election allowed no round trip on a slow link | 510534 |
| A store knew only replaced members | 432805 |
| A coordinator's wait for a key ended with an unknown outcome. It has no script | 410510 |
| Leadership returned amid a long queue, or the transfer's deadline left no time to win | 302956, 415495 |
| Another replica's pull kept a leader that could not commit | 440208, 446455, 508126 |
| An outdated parent held the range of its child | 418835, 440132 |
| A measurement of the region's size delayed its hibernation | 460408, 463716 |
| A replica did not keep its vote when its log was rebased | 466404 |
| Old evidence that a leader lacked timestamps deposed it | 511036 |
| A resumed follower answered each queued append | 516273 |
| After the long run: a delayed pre-vote was answered | 602450, 615394, 626092, 638262 |
| After the long run: a store always asked the same stale member for the topology | 502581, 615014 |
| After the long run: a waiting request restarted an outdated voter's campaign every 4 ms | 622513 |
| After the long run: a listed candidate with a hung disk started another term before its vote was synced | 643186 |
| After the long run: the winner of a listed election, whose appends were held, won again with its longer log | 638827 |
| After the long run: a stalled leader took the turn of a candidate that was equally unfit | 630492 |

Any change to the product changes what a seed does, so the scripts are the evidence for a fix.

The last three fixes are too rare to show in 1,000 seeds. With and without them, the same two of the seeds 860,000 to 860,999 fail, under
the strict recovery check. Stalls above 1.5 s went from 601 to 617, and those above 2 s stayed at 24. A listed append that is merely
750 ms late now also starts a probation. Its effect on the return of a large store's leaderships is not measured.

## Open

These replay at f2be05f. The causes are read from traces. Only 607076 has a script, in `known_gaps.rs`.

| Checker | Observation | Seeds |
| --- | --- | --- |
| P4 | **Since fixed:** a span now follows only a group that advances it. One partition sufficed. A cut-off leader keeps moving the region to a new feed group. Each group has a new stall timer, so the consumer does not hedge | 620037 |
| P4 | Only a log-only replica can commit an inherited change | 607076 |
| P4 | The only voter with timestamps has missed a move | 613767, 618102 |
| P4 | A leader's region messages are held while its checks pass, and one of the other voters has no replica yet | 620649, 637059 |
| P4 | A log-only voter refuses the only candidate, whose log ends in uncommitted entries of an older term | 643652 |
| P4 | The majority needs a replica that pulls chunks of 300 bytes | 632423, 634544 |
| P5 | Leadership is handed to an idle store whose slow disk is not yet noticed | 621586, 623425 |
| P5 | A former leader sends messages before it learns of its removal or its successor | 621137, 640364 |
| P5 | A delayed check reaches an isolated store, which then campaigns after 365 ms | 619231 |
| P5 | A read's query is answered over 2 s after its fault's repair | 612350 |
| P5 | No member answers a store's decisions for 750 ms, which deposes its leaders | 605137 |
| Recovery | A lock request is delivered but never handled, probably after [a lost greeting](restored-checks.md#what-the-checks-found) | 640988 |
| Recovery | A write is refused as overloaded soon after the last repair; not diagnosed | 632667, 647039 |
| P5 | Not diagnosed | 634726, 643989, 644720, 647331, 649042 |

At 2aa3b3a, 702428 and 702489 fail for P5, and are not diagnosed. With all fixes above, 860226 fails for P4 as 637059 does. 860506 fails
the recovery check: after a pull in chunks of 300 bytes, a voter still lacks its replica.

Earlier versions showed four more causes, which are not fixed either:

- A member refuses stores for a second after a long pause, which starts an election (201591).
- A move in chunks of 300 bytes exceeds 30 s (443394, 515819).
- A consumer keeps getting stale routes from a cut-off member (460359).
- The silence checker counts an ordinary election as a try to return leadership (516641).

The script `requests_complete_soon_after_the_election_that_follows_a_freeze` passes at its own seed, 0. At the seeds 1 to 5 it takes
121 to 127 ms, with a limit of 120 ms, as it did before these fixes.
