//! A commit's answer is true, whatever regions it spans and whatever refuses it.

use std::time::Duration;

use torpor_proto::named_feed::RESTORE_ORIGIN;
use torpor_proto::operator::{OperatorRequest, Setting};
use torpor_proto::txn::{Condition, Expected, Mutation, Outcome, ReadSet};
use torpor_proto::{Error, Key, KeyRange, RegionId, TxnId};
use torpor_routing::CommitRequest;
use torpor_sim::{Fault, NodeSet, Pending, TxnDraft, filters, get_key};

use crate::fixture::*;

fn start_draft(script: &mut Script, draft: TxnDraft) -> Pending<WriteResult> {
    let client = script.get_clients()[1];
    script.spawn(client, async |session| session.commit(draft).await)
}

/// Reads `read_key` now, and writes `absent_keys` on the condition that they are absent.
fn create_claim(script: &mut Script, read_key: &Key, absent_keys: &[Key]) -> TxnDraft {
    let read_set =
        ReadSet { read_ts: script.fetch_timestamp(), spans: vec![KeyRange::from_key(read_key)] };
    let require_absence = |key: &Key| Condition { key: key.clone(), expected: Expected::Absent };
    let conditions = absent_keys.iter().map(require_absence).collect();
    TxnDraft { conditions, read_set, ..create_draft(absent_keys, "claimed") }
}

#[test]
fn conflict_precedes_a_failed_condition_in_any_region() {
    run_script(|script| {
        let regions = [(REGION, REGION), (REGION, NEXT_REGION), (NEXT_REGION, REGION)];
        for (index, (read_region, condition_region)) in (2..).zip(regions) {
            let keys = [get_key(read_region, 1), get_key(condition_region, index)];
            let draft = create_claim(script, &keys[0], &keys[1..]);
            keys.iter().for_each(|key| _ = script.put(key, "other").unwrap());
            let commit = start_draft(script, draft);
            assert_eq!(script.wait_for_task(commit), Some(Ok(Outcome::Conflict)));
        }
    });
}

#[test]
fn read_set_that_changes_before_a_delayed_condition_fails_gives_a_conflict() {
    run_script(|script| {
        let (read_key, late_key) = (get_key(REGION, 1), get_key(NEXT_REGION, 1));
        // The second condition fails at once, so `read_key` is validated but not locked.
        let absent_keys = [late_key.clone(), script.key.clone()];
        let mut draft = create_claim(script, &read_key, &absent_keys);
        draft.mutations.reverse();
        let locks = script.hold_all_messages(filters::LOCK_REQUESTS);
        let commit = start_draft(script, draft);
        script.expect_message(filters::LOCK_REQUESTS);
        script.advance(50 * MILLISECOND);
        for key in [read_key, late_key] {
            script.put(&key, "other").unwrap();
        }
        script.repair(locks);
        assert_eq!(script.wait_for_task(commit), Some(Ok(Outcome::Conflict)));
    });
}

#[test]
fn resend_to_a_full_disk_returns_the_first_outcome() {
    run_script(|script| {
        for key_count in [1, 2] {
            let keys = [get_key(REGION, 5), get_key(NEXT_REGION, 5)];
            let (client, draft) = (script.get_clients()[0], create_draft(&keys[..key_count], "v"));
            let tries = script.spawn(client, async |session| {
                session.commit_repeatedly(draft, &[Duration::ZERO, 2 * SECOND]).await
            });
            script.advance(SECOND / 2);
            let follower = script.followers[0];
            let full_disk = script.inject(Fault::FillDisk(follower));
            script.advance(SECOND);
            let other = script.start_put("refused");
            assert!(matches!(script.wait_for_task(other), Some(Err(Error::DiskFull { .. }))));
            let results = script.wait_for_task(tries).unwrap();
            assert!(matches!(results[0], Ok(Outcome::Committed(_))));
            assert_eq!(results[1], results[0]);
            script.repair(full_disk);
            script.advance(SECOND);
        }
    });
}

#[test]
fn resend_to_a_full_disk_waits_for_a_first_try_that_waits_for_a_lock() {
    run_script(|script| {
        let decisions = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        script.start_cross_region_commit();
        script.expect_message(filters::COMMIT_DECISION_REQUESTS);
        let (client, draft) = (script.get_clients()[1], create_draft(&[get_key(REGION, 5)], "v"));
        let tries = script.spawn(client, async |session| {
            session.commit_repeatedly(draft, &[Duration::ZERO, 400 * MILLISECOND]).await
        });
        script.wait_for_count("lock_waits", SECOND);
        let leader = script.leader;
        script.inject(Fault::FillDisk(leader));
        script.advance(550 * MILLISECOND);
        script.repair(decisions);
        let results = script.wait_for_task(tries).unwrap();
        assert!(matches!(results[0], Ok(Outcome::Committed(_))));
        assert_eq!(results[1], results[0]);
    });
}

#[test]
fn refused_resend_has_an_unknown_outcome_and_costs_no_log_entry() {
    run_script(|script| {
        let (late_client, client) = (script.get_clients()[1], script.get_clients()[0]);
        let draft = create_dated_draft(script, &[get_key(REGION, 5)]);
        let requests = script.hold_messages(late_client, NodeSet::ALL, filters::REQUESTS);
        let first_try = start_draft(script, draft.clone());
        let follower = script.followers[0];
        let full_disk = script.inject(Fault::FillDisk(follower));
        script.advance(SECOND);
        let entry_count = script.get_count("entries_applied");
        let results = script.execute(client, async |session| {
            session.commit_repeatedly(draft, &[MILLISECOND]).await
        });
        assert!(matches!(results[0], Err(Error::OutcomeUnknown(_))), "{results:?}");
        assert_eq!(script.get_count("entries_applied"), entry_count);
        script.repair(full_disk);
        script.advance(SECOND);
        script.repair(requests);
        script.wait_for_commit(first_try);
    });
}

/// Its first try is now.
fn create_dated_draft(script: &mut Script, keys: &[Key]) -> TxnDraft {
    let now_ts = script.fetch_timestamp();
    let id = TxnId(u128::from(now_ts.0).to_be_bytes());
    TxnDraft { identity: Some((id, now_ts.physical_ms())), ..create_draft(keys, "dated") }
}

/// Runs `test` with a retry window of 5 s, for the keys of one region and for those of two.
fn run_expiry_script(test: impl Fn(&mut Script, &[Key])) {
    let keys = [get_key(REGION, 5), get_key(NEXT_REGION, 5)];
    for key_count in [1, 2] {
        run_script_with_config(create_collection_config(), |script| {
            test(script, &keys[..key_count])
        });
    }
}

/// Ends every retry window, but not the time for which the retry records are kept.
fn step_member_clocks(script: &mut Script) {
    for node in NodeSet::MEMBERS.iter() {
        script.inject(Fault::StepClock { node, offset_ms: 10_000 });
    }
    script.advance(200 * MILLISECOND);
}

fn resend_draft(script: &mut Script, draft: &TxnDraft) -> WriteResult {
    let (client, draft) = (script.consumer, draft.clone());
    script.execute(client, async |it| it.commit_repeatedly(draft, &[MILLISECOND]).await).remove(0)
}

/// The timestamps stay ahead of the corrected clocks.
#[test]
fn commit_after_a_corrected_clock_step_expires_unless_a_timestamp_dates_it() {
    run_expiry_script(|script, keys| {
        step_member_clocks(script);
        script.fetch_timestamp();
        script.repair_all();
        script.advance(200 * MILLISECOND);

        let identity = Some((TxnId([1; 16]), script.get_time().to_unix_ms()));
        let result = resend_draft(script, &TxnDraft { identity, ..create_draft(keys, "late") });
        assert!(matches!(result, Err(Error::Expired(_))), "{result:?}");
        let draft = create_dated_draft(script, keys);
        let result = resend_draft(script, &draft);
        assert!(matches!(result, Ok(Outcome::Committed(_))), "{result:?}");
    });
}

/// An open bug: the timestamps stay more than a retry window ahead of the corrected clocks.
#[test]
#[should_panic(expected = "Err(Expired")]
fn commit_that_a_correct_clock_dates_succeeds_after_a_corrected_clock_step() {
    run_expiry_script(|script, keys| {
        step_member_clocks(script);
        script.fetch_timestamp();
        script.repair_all();
        script.advance(SECOND);

        let identity = Some((TxnId([1; 16]), script.get_time().to_unix_ms()));
        let result = resend_draft(script, &TxnDraft { identity, ..create_draft(keys, "new") });
        assert!(result.is_ok(), "{result:?}");
    });
}

#[test]
fn commit_expires_after_a_clock_step_unless_it_has_an_outcome() {
    run_expiry_script(|script, keys| {
        let [sent, late] = [(); 2].map(|()| create_dated_draft(script, keys));
        let client = script.consumer;
        let tries = script.spawn(client, async |session| {
            session.commit_repeatedly(sent, &[Duration::ZERO, SECOND]).await
        });
        script.advance(SECOND / 2);
        step_member_clocks(script);
        let results = script.wait_for_task(tries).unwrap();
        assert!(results[0].is_ok() && results[0] == results[1], "{results:?}");
        let expiry = resend_draft(script, &late);
        assert!(matches!(expiry, Err(Error::Expired(_))), "{expiry:?}");

        let settings = vec![Setting::RetryWindow(600 * SECOND)];
        script.operate(OperatorRequest::UpdateSettings(settings)).unwrap();
        assert_eq!(resend_draft(script, &late), expiry);
    });
}

/// Each try has an outdated read set, so one that has not expired gets a conflict.
#[test]
fn unfenced_row_of_a_restore_expires_after_5_s() {
    run_script(|script| {
        let keys = [get_key(REGION, 5)];
        let TxnDraft { mutations, read_set, .. } = create_claim(script, &keys[0], &keys);
        resend_draft(script, &create_draft(&keys, "later")).unwrap();
        for (origin, age_ms, is_expired) in
            [(RESTORE_ORIGIN, 4000, false), (RESTORE_ORIGIN, 5001, true), ("other", 5001, false)]
        {
            let request = CommitRequest {
                mutations: mutations.clone(),
                read_set: read_set.clone(),
                origin: origin.into(),
                first_try_ms: Some(script.fetch_timestamp().physical_ms() - age_ms),
                ..Default::default()
            };
            let client = script.consumer;
            match script.execute(client, async |it| it.get_router().commit(request, MAX_LAG).await)
            {
                Err(Error::Expired(_)) if is_expired => {}
                Ok(Outcome::Conflict) if !is_expired => {}
                result => panic!("origin {origin:?} at the age of {age_ms} ms: {result:?}"),
            }
        }
    });
}

#[test]
fn attempt_that_is_locked_within_the_retry_window_does_not_commit_after_it() {
    run_script_with_config(create_collection_config(), |script| {
        let draft = create_dated_draft(script, &[get_key(REGION, 5), get_key(NEXT_REGION, 5)]);
        let decisions = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        script.advance(4500 * MILLISECOND);
        let commit = start_draft(script, draft);
        script.expect_message(filters::COMMIT_DECISION_REQUESTS);
        script.advance(700 * MILLISECOND);
        script.repair(decisions);
        let result = script.wait_for_task(commit);
        assert!(matches!(result, Some(Err(Error::Expired(_)))), "{result:?}");
    });
}

#[test]
fn try_below_the_gc_safe_point_expires_only_if_it_is_the_first() {
    run_expiry_script(|script, keys| {
        let draft = create_dated_draft(script, keys);
        script.advance(10 * SECOND);
        let commit = start_draft(script, draft.clone());
        assert!(matches!(script.wait_for_task(commit), Some(Err(Error::Expired(_)))));
        assert!(matches!(resend_draft(script, &draft), Err(Error::OutcomeUnknown(_))));
    });
}

#[test]
fn client_whose_time_is_behind_starts_again_with_the_time_of_the_cluster() {
    run_expiry_script(|script, keys| {
        let conditions = create_claim(script, &keys[0], keys).conditions;
        let (client, request) =
            (script.consumer, CommitRequest { conditions, ..Default::default() });
        let requests = script.hold_messages(client, NodeSet::ALL, filters::REQUESTS);
        let commit =
            script.spawn(client, async |it| it.get_router().commit(request, MAX_LAG).await);
        step_member_clocks(script);
        script.repair(requests);
        let result = script.wait_for_task(commit);
        assert!(matches!(result, Some(Ok(Outcome::Committed(_)))), "{result:?}");
    });
}

#[test]
fn failed_condition_stores_no_large_value_on_a_full_disk() {
    run_script(|script| {
        let (small_key, large_key, leader) =
            (script.key.clone(), get_key(REGION, 1), script.leader);
        let put =
            start_draft(script, create_draft(std::slice::from_ref(&large_key), vec![0; 50_000]));
        script.wait_for_commit(put);
        script.inject(Fault::FillDisk(leader));
        script.advance(SECOND);
        let mut delete_if_absent = |key: &Key, region: RegionId| {
            let conditions = vec![Condition { key: key.clone(), expected: Expected::Absent }];
            let mutations = vec![Mutation::Delete { key: get_key(region, 2) }];
            let commit =
                start_draft(script, TxnDraft { conditions, mutations, ..Default::default() });
            script.wait_for_task(commit).unwrap()
        };
        for region in [REGION, NEXT_REGION] {
            let result = delete_if_absent(&small_key, region);
            assert!(matches!(result, Ok(Outcome::ConditionFailed { .. })), "{result:?}");
            assert!(matches!(delete_if_absent(&large_key, region), Err(Error::DiskFull { .. })));
        }
    });
}

#[test]
#[should_panic(expected = "the outcome is Err(DiskFull")]
fn failed_condition_returns_a_large_value_on_a_full_disk() {
    run_script(|script| {
        let (key, leader) = (script.key.clone(), script.leader);
        let put = start_draft(script, create_draft(std::slice::from_ref(&key), vec![0; 50_000]));
        script.wait_for_commit(put);
        script.inject(Fault::FillDisk(leader));
        script.advance(SECOND);
        let conditions = vec![Condition { key: key.clone(), expected: Expected::Absent }];
        let mutations = vec![Mutation::Delete { key }];
        let commit = start_draft(script, TxnDraft { conditions, mutations, ..Default::default() });
        let result = script.wait_for_task(commit).unwrap();
        assert!(matches!(result, Ok(Outcome::ConditionFailed { .. })), "the outcome is {result:?}");
    });
}

#[test]
fn unchanged_key_gives_no_conflict_at_a_snapshot_below_the_gc_safe_point() {
    run_script_with_config(create_collection_config(), |script| {
        let read_key = script.key.clone();
        let draft = create_claim(script, &read_key, &[get_key(REGION, 1)]);
        script.put(&get_key(REGION, 2), "other").unwrap();
        script.advance(15 * SECOND);
        let commit = start_draft(script, draft);
        script.wait_for_commit(commit);
    });
}

#[test]
fn repeated_conditions_cost_one_read_of_their_value() {
    run_script(|script| {
        let keys = [get_key(REGION, 1)];
        let put = start_draft(script, create_draft(&keys, vec![0; 500_000]));
        let expected = Expected::CommitTs(script.wait_for_commit(put));
        let conditions = vec![Condition { key: keys[0].clone(), expected }; 1000];
        let draft = TxnDraft { conditions, ..create_draft(&[get_key(REGION, 2)], "v") };
        let start_time = script.get_time();
        // One read for each condition would spend the validation budget of eight rounds.
        for _ in 0..2 {
            let commit = start_draft(script, draft.clone());
            script.wait_for_commit(commit);
        }
        assert!(script.get_time() - start_time < 200 * MILLISECOND);
    });
}

/// A client prefers the cached leader as the coordinator, and no coordinator's reply corrects that cache.
#[test]
fn commit_passes_a_coordinator_that_reaches_no_member() {
    run_script(|script| {
        let commit = script.start_cross_region_commit();
        script.wait_for_commit(commit);
        script.cut_links(script.leader, script.get_members());
        script.advance(MAX_LAG);
        for _ in 0..5 {
            let commit = script.start_cross_region_commit();
            script.wait_until(SECOND / 2, |_| commit.has_ended());
            script.wait_for_commit(commit);
        }
    });
}
