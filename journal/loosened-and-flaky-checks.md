# Loosened checks, flaky tests and missing tests

A model's review of 26897c9 listed checks that had been loosened to follow the product, and tests that had failed now and
then. Another model, which had written none of them, read each diff and repeated the tests. It had four cores of a busy machine.

## Stricter forms that were tried

The simulator's figures are from 1,700 seeds. One of them, 1107, failed with either form of the first check.

| Check | Result of the stricter form | Decision |
| --- | --- | --- |
| A listed pre-vote may start a permitted transfer (4fdb8de) | Without that, every script and the other seeds pass, so it was nearly restored. Then seed 2069 failed: a follower replaces a leader with degraded links in six messages, as its budget permits | Kept. Such an election must begin with a pre-vote, and an unlisted one counts too |
| One to four delayed reads at a frozen store, and no check in the 5 s after it resumes (9cbab4e) | Exactly four are delayed. The store then serves 10, 109, 331, 688 and 993 of 1,000 reads a second | The count is restored. All reads after 1 s would contradict the ramp, so the test requires a share that grows each second, and no slow read |
| 400 checks in 4 s around a fault | The most are 118 in a seed and 130 in a script | Lowered to 160 |
| 8% and 25% of made-up messages may pass the silence checker | 16 sets of 45 seeds gave 1.2 to 4.0%, and 9.8 to 25.7% | Kept. Each change of the protocol redraws the fixed seeds, and the second limit has no margin. [The budgets](restored-checks.md#budgets) stay as loose as they were |
| P4 exempts a consumer with a backlog | With 3 s for any backlog, three seeds and `slow_or_hung_consumer_slows_no_writer` fail | Kept, since that is no promise. The recovery check does require a replay of the whole run within 20 s |
| P4 exempts one wrong clock beside an absent one | One seed fails | Kept. Two clocks that disagree have no median |
| P4 exempts a store that the consumer cannot know | No seed fails | Kept. The case is rare, but no client can reach an address that it never learned |

## Changes that were only read

| Change | Verdict |
| --- | --- |
| P4 exempts links above 2% loss or 200 ms | Kept. [A failover's messages](restored-checks.md#mild-links) then do not fit into 3 s |
| The bulk deletion is killed after its first batch (1bc950a) | Stricter: nothing had asserted the interruption |
| The isolation test needs no lag of 500 ms (5722a9f) | As strict. That bound only showed that the fault had an effect, which the count of leaders shows directly |
| A retirement waits (cbb8e62) | It allows 1 s more for a safety rule, and asserts both sides of the limit |
| A burst of 1,000 commits need not succeed (b1dafc4) | Weaker, by the design of [the retry budget](internals/flow-control.md). Other tests require that of 8 commits, and of 200 bulk commits |
| An unsent write has a definite error (67875d6) | As strict, since the test again has a connected client whose outcome is unknown |
| Setups of scripts (9efc570, 750d095, b4f10ea, f2baf8a, b96b5b1, ec88930) | No case loses an assertion |
| A script's assertion detects three mutations (8244c5e, 8f23537), and a crate's test a fourth (4b2fdfd) | Each removal still fails a test. For the first three, no checker shows any longer that a promise needs the rule. The server and RocksDB still have no mutations |
| The power-loss test repeats its final scan for 40 s (6a533ebd) | As strict. The scan must still succeed at the same store, and its 20 tries of 10 s could take longer |
| The upgrade test kills its store after the request (27516c50) | As strict. Every assertion remains, including that the store has not prepared the version |
| Two mutations compile again (5cc39d19) | Each removes the same rule, and is detected |
| The scripts for a region's size share their setup (11d357c9) | As strict. The earlier assertions have only moved |
| Two scripts of large frames lost their bound of 305 MiB (7fdbd05e) | Weaker while they were expected failures. They must now pass, at 244 MiB |
| The script of live Rust feeds repeats a refused commit (d5e49b9d) | **Weaker**, since it hid that feeds made commits fail. Restored once frames were shared, and 20 of 20 runs pass |

## Flaky tests

| Test | Runs | Conclusion |
| --- | --- | --- |
| `requests_complete_soon_after_the_election_that_follows_a_freeze` | Seeds 0 to 5 pass, with at most 87 of 120 ms | Fixed by [the earlier read index](bugs/read-waits-a-round-after-election.md) |
| The long form of `overloads` | 2 of 2, with at most 1.04 s of lag, and 0.57 s under `ManyKeys` | Not reproduced |
| `service_is_rebuilt_without_a_survivor_and_the_old_members_cannot_return` | 20 of 20 | Not reproduced |
| The engine's collection tests | 20 of 20, four at a time on two cores | [Fixed](bugs/compaction-skips-garbage.md) |
| The interrupted deletion of `bulk-data` | 18 of 18, against 5 of 7 with fewer batches | Fixed by those batches |
| A consumer in a cut-off zone, in the long form of `region-changes` | 2 of 2, with 0.89 and 0.95 s of lag | Not reproduced, in few runs |
| The linearizability checker's search of 2 s | 14 histories pass with every chunk in the proposed order, and no search | The search runs only if that order fails. Recorded times are distinct, so by reading `serializability` or `real_time_order` then fails too, on any machine |
| `store_address_rotation` | 30 of 30, with at most 1.9 of 3.5 s | CPU starvation, see below |

**A wrong guess.** `store_address_rotation` first failed 7 of 36 runs, with up to 6.1 s. The disk was the suspect, but the slow
runs remained on a RAM disk. The script shared a scheduler group of low priority with compilers, and so did the stores that it
restarted. In two slow runs a thread of theirs had waited 1.2 and 1.8 s for a core, against at most 0.3 s in the 39 others. The 30 runs above
had their own group (`setsid`), beside the same load. The test is unchanged.

## Two cores, and a user who is not root

On two cores, a user with a limit of 1,024 open files ran the tests of `crates/torpor` in 16 minutes, and the Python tests in 3.
Root ran the 82 process tests with one worker in about 30 minutes, and later 18 new or changed ones. Three tests failed, besides one that lacked a package index:

| Test | Cause | Repeated |
| --- | --- | --- |
| The short form of `region-changes` | Its proxy was in that scheduler group. All nodes lost each other for 100 s, from when other tests began on its cores | 3 of 3 pass |
| `drain_ignores_timeout` | Probably the same starvation. It gave another reason, since the target did not count as healthy | 25 of 25 pass |
| `retained_copy_outlasts_all_members` | A race in `recover --restored`, which 2261895 has fixed | 5 of 5 pass |

## Missing tests

Each of these fails with its rule removed. The last three already existed.

| Rule | Test |
| --- | --- |
| A resumed restore skips no chunk | `restore_resumes_at_its_first_unwritten_chunk`. That mutation passed the older test of resumption, and 3 of 3 runs of `bulk-data` |
| Refused tries end after 900 ms | `commit_fails_once_its_refused_tries_have_taken_900_ms` |
| The limit on `Feed` calls with old values | `store_limits_its_open_feed_calls_with_old_values` |
| Both intervals between route searches | `interval_between_searches_grows_with_the_nodes_and_the_replicas` |
| `STALL_TIMEOUT`, from both sides | `attempt_keeps_its_locks_through_an_ordinary_failover_and_not_through_a_longer_one` |
| The fix for seed 410510 | `coordination_that_waits_for_a_key_until_its_deadline_has_a_definite_error` |
| A store's clock step reaches no client | `clock_step_of_a_store_does_not_reach_its_client` |
| The directory's error names no boundary | `error_for_an_unreported_region_does_not_depend_on_its_boundaries` |
| `MIN_WAITERS_PER_KEY` | `waiters_of_one_key_do_not_refuse_the_first_waiters_of_another`. Its first version showed that the count is for each holder, not for each key |
| A spent budget ends a prefetch | `spent_budget_ends_only_a_costly_prefetch` |
| A route with a removed store is reloaded | `read_at_a_chosen_store_waits_only_if_that_can_replace_a_removed_voter` |
| A recovery completes transactions | `attempt_commits_everywhere_if_any_part_has_and_is_otherwise_in_the_gap` |
| A paused feed is not live | `feed_stops_being_live_only_after_a_pause_that_the_store_cannot_have_caused` |
