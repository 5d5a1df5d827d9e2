# Mutation checks and hazard scripts

## Problem

Passing seeds show nothing about a rule that no seed needs. Each rule was therefore removed, to see
whether anything fails.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Switches in the product's source | None at run time, with a feature | Rejected: 145 conditionals in the code that must be read for safety |
| One build per mutation | 20 to 80 s each on a loaded machine: over an hour | Rejected |
| Replacements in a copy, all behind one run-time switch | One build, and a table that can rot | Chosen. A 0.1 s test checks that the table applies; it caught 3 reworded lines in the first half hour |

An edit wraps one expression in `if switch { replacement } else { original }`. It only inserts text, so
edits nest and line numbers stay.

## Hazards

The 40 scenarios and the worst modelled case are 50 scripts. None found a product bug: each first failure
was a script that had not reached its situation. All 50 also passed with 12 other seeds for the delays.

A zone that held both leaders was lost, and only one survivor got timestamps (30 regions, 4 seeds, both
survivors). The worst lag was 1.24 to 1.25 s with 1 ms disks, and 1.50 to 2.04 s with up to 150 ms per disk
operation, which stands for a large election batch. The model had given 3.9 s.

## What the first run showed

With the hazard scripts and 20 seeds each, 41 of 146 mutations survived. No checker was weak: once a script
reached the schedule and a client saw a wrong answer, a checker failed. The random schedules were, because
most survivors need three or four timed faults. 30 scripts in `counterexamples/` and one placement test
followed. One mutation removed no rule and was dropped: a hibernated leader may read the received watermark,
since a round without a revocation is a confirmation too.

Mistakes on the way:

- **A fragile test detects everything.** One script failed on any shift of the schedule, and was credited with
  five mutations. It now asserts its cause. A result of the kind "test" can still be incidental, as that of
  `node_serves_without_waiting_for_neighbors` is, and so can that of a seed while any seed fails unmutated.
- **The setup hid a stale read.** The write that deposed a paused leader also waited in its socket, so the
  leader appended it on resuming, and its reads then waited for that entry.
- **A P5 report hid the script's own failure**, since only the first violation was printed.
- **A leader reads only two accepting links**, so a counted learner mattered only after a voter's session reset.

## The first results

145 mutations, with 25 seeds each. A checker detected 101 (80 in a script, 21 in a seed), a test's assertion
30, and only an assertion in the product or the driver 4. 7 were redundant by an argument, and 3 survived.
The rules that are redundant stay, as each costs one comparison.

## The three survivors

**`checkpoint_precedes_handoff`: a missing schedule.** The child's worker is paused on every store, the
parent's worker applies the split and writes its checkpoint record, the engine flushes, and the power fails.
Without the rule, the parent's record has forgotten the child's range and no log holds the child, so the range
has no region on any store. The recovery checker reports it; P1 cannot, as its audit needs every range.
Scripts gained `start_checkpoint` and `flush_engine`, which no seed calls.

**`claim_has_indexes_before_first_commit`: a wrong value that no client read.** The existing script had the
elections, and relied on random delays and on the consumer being subscribed at the right replica. It now holds
that replica's acknowledgement, so that it applies exactly the first of six entries, and reads there at a
timestamp above all six. Without the rule the read misses a committed write.

**`consumer_accepts_gap`: redundant.** The check fires only if a batch's `from` exceeds its span's resolved
timestamp R. Let C be the store's cursor for an active slot. C ≤ R holds whenever a batch is applied:

1. A slot becomes active only in `fill_poll`, which sends `from = R`. The store replaces its cursor with that
   before it builds the answer. R never falls while the span exists.
2. A store has one poll in flight, and a batch starts at the cursor and moves it to `to`. The consumer applies
   each batch, and raises R to `to`. A member of a group either follows it or is watched, so R also reaches
   each timestamp of the group, and those are the only other values that a cursor takes.
3. A split or a merge replaces the span, and the new one can have a lower R. But its slots are only queued, so
   a frame in flight is ignored for them, and they become active by step 1, in a later poll.
4. A frame that is not applied makes its poll fail. That queues every slot and starts a new subscription.

Step 4 is the rule that covers for the check, and is now the mutation `consumer_continues_after_lost_frame`.
`lost_frame_of_an_awake_region_leaves_no_gap` passes without either rule alone, and violates P3 without both
(`consumer_accepts_gap_after_lost_frame`). The reverse does not hold: a group's timestamp has no `from`, so
for a hibernated region the check does not replace step 4.

## Review of the repaired scripts

By someone who wrote none of them. The measure was whether the script still gives a wrong answer without its rule.

| Script | Repair | Finding |
| --- | --- | --- |
| `sender_that_restarts_behind_its_offer_gives_no_incomplete_snapshot` | A longer hibernation delay (202c2dd, aa7539c) | As strict. No assertion changed, and without the rule four checkers fail |
| `write_commits_above_a_lock_that_was_resolved_while_its_timestamp_was_in_transit` | Waits for the follower's lock (69de317) | As strict, but it does not reliably fail a checker without its rule. A new script with a read lock does, under every set of delays tried |
| `deposed_placement_leader_issues_no_timestamp` | Waits for the successor (dc902a3) | Stricter: without the rule P2 fails |
| `read_does_not_take_an_expired_attempt_for_an_aborted_one` | Retries its read, and `== 1` refusal became `> 0` (69de317, d3f4984) | **Weaker.** A timeout also counted as the refusal. And without the rule the read was still right, because the follower had resolved the lock. The script now holds that entry, and requires exactly one refusal, within 20 ms of the answer |

## Robustness against changes of the protocol

Every script was run under every mutation, and the detecting ones again with four other sets of delays.
`learner_confirms_read` had become a fourth survivor, unnoticed: its replica now hibernated before the read, and
refused for that reason. `leader_keeps_claims_after_step_down` had lost its safety failure: seed 10 had shifted,
and 40 seeds showed only P4. Three more were detected by a checker only under the default delays.

| Option | Verdict |
| --- | --- |
| Name a seed | Rejected: any change shifts it |
| Run everything for each mutation, as before | Rejected: 33 CPU minutes for the scripts and crate tests of 212 mutations, and an unrelated failure hides a script that has lost its situation |
| Name a script, or search the seeds until the first failure | Chosen. The same scenario is run without the mutation, which replaces the baseline of all seeds |

A mutation is left to the search only if at least one of 40 seeds detected it. At a true rate of 1 in 200,
2,000 seeds would miss it with probability 0.00004.

The 134 mutations that name a script were then run under eight more sets of delays. Four were missed under some.
Three now name another script, one script was repaired, and all 134 are detected under all eight.

## Rules that had no mutation

A comparison with the design added the rules of sessions, barriers across terms, lock conflicts, retries, merged
spans, named feeds, witnesses and merges. None of them showed a bug in the product. Wrong guesses:

- A blind write under a lock seemed harmless, as versions are ordered by timestamp, and 40 seeds agreed. But
  validation takes the last unapplied version for the newest, so a condition then sees the wrong value.
- Recording the timestamp of a released read span seemed redundant, as a blocked write requests its timestamp
  afterwards. It is not for a write that arrives while the lock is still queued.
- A script that waited for a check message to one follower never ended: only one message of a step is captured.

Three more rules are redundant: the epoch check at apply, the commit index in an append, and the recipient of
a claim. Their arguments are in the table, and are reasoning, not proof.

Without a mutation: the checks in the server and in RocksDB, which the tool does not build; rules that are the
absence of code (a vote request creates no replica, no leases); the scheduler's one replica per zone; the barrier of a query for
one region's value; and most rules that only shorten a failover, such as ranks and the discount of a store's own pause.

## Results

212 mutations, none surviving. A checker detects 142 (115 in a script, 27 in a seed), a crate's test 34, and an
assertion 25 (19 in a script, 6 in a seed). 11 are redundant. The longest search ended at seed 83.

The full run took 3 min 21 s with 8 jobs, and 13 CPU minutes, including an incremental build (shared machine,
load average about 90). The first build takes about 9 CPU minutes more.

### After the liveness fixes

With 11 liveness rules added there are 223 mutations. At e1aa470, 207 were detected, 11 were redundant, and 5 had an unexpected result:

- **`session_reset_cancels_campaign` survived.** Its script's periods of 480 to 600 ms no longer made the timer fire during a
  synchronization. In a sweep from 300 to 1,100 ms, the unchanged code passed every period and the mutation failed at 300 and 320.
  The script now starts at 300 ms.
- **`named_feed_starts_below_collection_point` was not detected,** because the check for each span covers the same case. The
  mutation now removes both checks.
- **Three were detected, but no longer by their scripts:** `replica_hibernates_with_lock` by another script,
  `snapshot_read_ignores_writes_in_flight` by seed 1 and `snapshot_source_is_behind_its_offer` by seed 267. Their entries now say so.
  They [have scripts again](restored-checks.md#mutations-that-had-lost-their-scripts).

At 6ad2328 all 223 have their expected result.

### After the correctness fixes

Of 313 mutations, 22 were no longer detected as their entries said. None showed a bug in the product.

| Cause | Mutations | Change |
| --- | --- | --- |
| The restart checker or the consumer's check of checkpoints panicked first, which the tool took for a mere assertion | 6 | The tool knows their messages |
| A new rule covered for the removed one | `old_disk_serves`, `survivor_answers_replaced_replica` | The first also removes the start grant's check. The second's script sends a higher term |
| The script missed its situation | `vote_is_not_logged` (the vote went through a list), both of the demoted candidate (it led for 6 ms and removed itself), `frozen_source_confirms` (the leader was deposed 4 ms early), `timestamps_exceed_bound`, `extra_round_pushes_locks` (after a gap, extra rounds are 50 ms apart) | New or stricter scripts. For `frozen_source_confirms`, the script's own assertion of P3 now counts, since no consumer sees the value |
| The rule had moved | `validation_ignores_span_points` | A span of 5,000 rows reaches the change index. The engine in memory kept index entries that RocksDB drops, and now hides them |
| The store no longer started, so no checker ran | `checkpoint_precedes_handoff` | The failed recovery counts |
| The named script had detected it by accident, or no seed did within 150 | 6 | Other tests, and a new script for `lock_does_not_cover_conditions` |

The tool's timeout of 600 s applied to all scripts together, which they exceed on a busy machine. It then blamed the script that was running.
The timeout now counts from the last output.

### After the new formats

Of 376 mutations that are not redundant, 17 survived their named scenario. None showed a bug in the product. The patched copy also failed to compile twice
in 20 minutes, because an edit matched a part of an expression. The table's test now refuses that, but it still misses a type error.

| Cause | Mutations | Change |
| --- | --- | --- |
| The mutation could never take effect: one edit raised the count that another required to be low | `relay_fetches_timestamps_early` | Repaired, with a script |
| A newer rule covers for the removed one | `claim_has_indexes_before_first_commit`, `leader_counts_unsynced_entries`, `member_answers_before_first_entry` | The first two remove both rules. The third is redundant, by argument |
| The scenario had lost its situation | `member_ignores_sender_term`, `log_only_child_waits_for_deletion`, and four that other tests or seeds detect | A new test, a new case, and other entries |
| The script's assertion states the promise, and no checker does | 4 | The assertion counts |
| A failed recovery hid the product's assertion from the tool | 1 | The tool reports both |

The two others were of expiry. Twenty minutes of other changes later, `changed_claim_is_not_sent` had lost its script, and 400 seeds missed
`repeated_lock_is_added`, which now shows only as a stalled feed. The redundant mutations were not run again, since each takes every script: about 15 CPU minutes.

Without the refusal of a late certification, 10 of the 75 `restores` seeds below 600 violate durability or serializability.

## A whole run for 0.4.0

At e27b7cec, 413 of 416 mutations had their expected result, and none survived. `split_replaces_existing_child` and `append_omits_commit_index` were listed as
redundant, but a script detects each, so they now name it. For the second, that is only the assertion of a script about timelines. The random seeds
[missed](bugs/new-replica-loses-rows.md) `pull_selects_table_for_each_chunk`.

At 5cc39d19, 441 of 442 had their expected result: 430 were detected, 11 were redundant, and none survived. `snapshot_ignores_tombstone` had lost its script, since a source now
refuses the pull of a receiver that it no longer lists (155b611c). Without the tombstone's check the store began a pull, but created no replica. A second script now has a source that has missed the
removal. The removed replica then returns without the rule, under all eight sets of delays that were tried. As a second case of the same script it never ran, since the first failed the silence checker, which the entry does not count.
