# Seeds that failed for lag, silence or recovery

**Found by** the simulator's long runs: 15 of the seeds 2,000,000 to 2,019,999 at 26897c9, [earlier ones](failing-seeds.md), and new seeds during
this work. None violated safety. The goal of no failure in 50,000 seeds is **not reached**, and no run of that length was made.

| Version | Seeds | Failed |
| --- | --- | --- |
| 26897c9 | 2,000,000 to 2,019,999 | 15 |
| d62e3a2, with every fix below | 3,400,000 to 3,407,999 | 3 |
| 8c33e59 | 3,500,000 to 3,504,999 | 1 |

## Fixed

Each script fails without its fix. A seed replays only at its own commit, so the link between a seed and a script is read from traces.
For the two oldest causes, the script was written from their recorded description.

| Seeds | How it showed, and the cause | Fix | Script |
| --- | --- | --- | --- |
| 620649, 637059 | A child had no majority. The store that lacked it kept the parent, whose leader claimed it but sent no entries | A holder that waits for a stalled store is dropped like one without a leader | `parent_whose_leader_has_stalled_vacates_the_range_of_a_child_that_needs_the_voter` |
| 3101772 | The same with a parent that had missed a merge's rollback | Only a frozen holder is kept | `parent_that_missed_the_rollback_of_a_merge_vacates_the_range_of_a_child` |
| 643652 | A log-only voter could extend a candidate's log, but not replace its uncommitted end | It may, where that equals a delayed append | `former_leader_replaces_its_uncommitted_entry_with_those_of_the_log_only_replica` |
| 2008385 | A replica within one merge was offered a later one, and would neither become log-only nor drop its data | The rule compares the two merges | `replica_with_an_earlier_merge_becomes_log_only` |
| 2012250 | A listed candidate waited 750 ms for a voter with a slow disk, while the other lacked its replica | After any refusal it waits one turn | `listed_candidate_waits_one_turn_after_the_refusal_of_a_missing_voter` |
| 3000800 | Nobody answered a removed leader, which sent appends for 3 s | Its claim is rejected | `leader_that_was_removed_during_a_pause_steps_down_without_the_directory` |
| 3001117, 3004254 | A candidate waited for the objection of an outgoing voter that it never asked | It counts the voters that it asks | `voter_that_is_cut_from_its_leader_with_the_exit_in_its_log_becomes_silent` |
| 2008873 | A vote request was answered seconds after its election | It is dropped | `delayed_vote_request_of_a_handover_gets_no_answer` |
| 2003411 | The same for the pre-vote of a silent store | It is dropped | `isolated_store_does_not_answer_the_delayed_pre_votes_of_an_outdated_candidate` |
| 2018645 | [A slow pull](bug-slow-pull.md) | | |

The first rejection of a removed leader also told the new term to replicas that a recovery had replaced, which could then have elected a leader.
An existing script caught that before it was committed.

Five of 3,000 seeds failed because the simulated operator's drain began after the recovery check had found the regions settled. Its requests now end with the load.

## Open

| Seeds | Cause | What was tried |
| --- | --- | --- |
| 607076 | Only a log-only replica can commit an inherited or confirmed split | Three options by argument, below. Expected failure |
| 2002665, 3004034 | Leadership is handed to an idle store whose disk is slow or hung. The region has a leader again after a timeout | A probe from the worker would add syncs to every idle store, and one slow sync would elect all its regions. Not built. Expected failure |
| 3303472 | A member has missed a replacement, and another's disk hangs. The successor extends its election by the hung sync, and never asks the returning member again | A cap would keep two members with slow disks from ever finishing an election. Not built. Expected failure |
| 3402684 | The placement leader is demoted during its replacement, and the only member with an equal log is cut off. The demoted one refuses the shorter logs, and does not campaign | Diagnosed only. A region's demoted voter sends a commit notice in that case |
| 3404319 | A move's outgoing leader hands over to the store that has just stalled, which stalls again | Diagnosed only. `apply_membership` ignores probation when it chooses the successor |
| 3003908 | A child's offer stays blocked, probably by a parent with an uncommitted change of an older term | Not confirmed |
| 3304724, 3405054 | During faults among the members, a leader is replaced that the checker counts as having timestamps | Read from the elections only |
| 3503743 | After all three members were replaced within 1.4 s, the recovery check's client still fails at a replaced one. The service has a leader | Not traced further |
| 3103761 | A removed replica in a joint configuration sends one round of pre-votes 6 s after its restart | Not traced further |
| 2015860, 2017494, 2018899 | Needed work exceeds a budget: an election with a log-only catch-up, a pull's chunks, and a catch-up that a transfer made possible | The checker was left as it is |

**The inherited split.**

- Its new leader cannot withdraw it, even without a confirmation in its log. The failed leader may have appended one, and takes it as proof of the commit.
  A second confirmation only moves that window.
- The resolved timestamp could advance without a commit while the log ends in an unconfirmed split. That would pass the script, but not help a confirmed
  split, a region with a lock, or any write.
- Letting the log-only replica accept the split leaves some of the child's writes on one disk, unless recovery and snapshots keep the parent's log for the child.

## Recorded lags, run again

Each is one run on five cores of a busy machine, at d62e3a2.

| Run | Largest lag | Elections |
| --- | --- | --- |
| `overload`: `large-txns`, `large-values`, `batch` | 0.73, 0.95, 0.34 s | 0 |
| `overload`: `many-feeds`, `many-keys`, `many-regions` | 0.64, 0.65, 0.31 s | 0 |
| `failover --fault pause --regions 200000` | 1.43 s, and 1.04 s at 26897c9 | 68,388 |

With `--regions 2000000`, five cores are too few for the bound, and the runs suggest a **regression** that is not diagnosed. 26897c9 lagged by 9.4 s and served 95%.
a474743 with most of the fixes above lagged by 8.0 s and served 98%. fa0d4b7 did not finish in twice that run's time. d62e3a2 held no election, lagged by 19.8 s and served 7%.

The independent audit ran on the same cores, which it kept over 90% busy. With region changes under random cuts, no stall lasted until the end of a partition any more.
Without the benchmark's load, no running feed exceeded the bound in two runs, and three starting ordered feeds took 3.0 to 3.3 s, one of them without a fault. With that
load, one stall reached 3.25 s and two starts 5.3 s. Under limited bandwidth, one start took 5.1 s. None of these is diagnosed.

`feed-resume`, `overwrite` and a large cluster were not run again.
