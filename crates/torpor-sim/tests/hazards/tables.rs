//! A table commits like its transactions, although no worker knows its keys.

use torpor_proto::expiry::Expiry;
use torpor_proto::operator::OperatorRequest;
use torpor_proto::txn::{Condition, Expected, Mutation, Outcome};
use torpor_proto::{Key, KeyRange, NodeId, Timestamp, Value};
use torpor_routing::{ReadOptions, Scan, VerifyOptions};
use torpor_sim::{ClusterConfig, Pending, TxnDraft, filters, get_key};

use crate::fixture::*;
use crate::log_only::make_follower_log_only;

/// The keys of table `index` are in `REGION`, between those of `get_key`.
fn list_keys(index: usize) -> Vec<Key> {
    Vec::from_iter((0..3).map(|row| format!("r01/03/{index:04}/{row}").into()))
}

fn start_table(script: &mut Script, mutations: Vec<Mutation>) -> Pending<WriteResult> {
    let client = script.get_clients()[0];
    script.spawn(client, async |session| session.commit_table(mutations).await)
}

fn start_small_table(script: &mut Script) -> Pending<WriteResult> {
    start_table(script, create_draft(&list_keys(0), "table").mutations)
}

#[track_caller]
fn assert_has_table(script: &mut Script, store: NodeId) {
    for key in list_keys(0) {
        assert_eq!(script.get(&key, store).unwrap().unwrap(), "table");
    }
}

#[test]
fn get_and_conditional_write_wait_for_an_unapplied_table() {
    run_script(|script| {
        let (key, leader) = (list_keys(0).remove(1), script.leader);
        let acceptances = script.hold_all_messages(filters::APPEND_ACCEPTANCES);
        let table = start_small_table(script);
        script.wait_for_count("table_commits", SECOND);
        let read = script.start_get(&key, leader);
        let conditions = vec![Condition { key: key.clone(), expected: Expected::Absent }];
        let draft = TxnDraft { conditions, ..create_draft(&[key], "other") };
        let client = script.get_clients()[1];
        let write = script.spawn(client, async |session| session.commit(draft).await);
        script.advance(100 * MILLISECOND);
        script.repair(acceptances);

        script.wait_for_commit(table);
        assert_eq!(script.wait_for_task(read).unwrap().unwrap().unwrap(), "table");
        let outcome = script.wait_for_task(write).unwrap().unwrap();
        assert!(matches!(outcome, Outcome::ConditionFailed { .. }), "{outcome:?}");
    });
}

#[test]
fn table_waits_for_a_lock_on_one_of_its_keys_and_then_conflicts() {
    run_script(|script| {
        let messages = script.hold_all_messages(MESSAGES_OF_NEXT_REGION);
        let keys = [list_keys(0).remove(1), get_key(NEXT_REGION, 5)];
        let commit = script.start_commit(&keys, "locked");
        script.advance(50 * MILLISECOND);
        let table = start_small_table(script);
        script.advance(100 * MILLISECOND);
        script.repair(messages);

        script.wait_for_commit(commit);
        assert_eq!(script.wait_for_task(table).unwrap(), Ok(Outcome::Conflict));
    });
}

#[test]
fn table_commits_once_on_every_replica_despite_a_power_loss_at_any_step() {
    for step in 0..16 {
        run_script(|script| {
            let table = start_small_table(script);
            script.advance(step * MILLISECOND);
            let stores = match step % 2 {
                0 => vec![script.leader],
                _ => script.get_stores().to_vec(),
            };
            let crashes = Vec::from_iter(stores.into_iter().map(|store| script.cut_power(store)));
            script.advance(200 * MILLISECOND);
            crashes.into_iter().for_each(|crash| script.repair(crash));

            script.wait_for_commit(table);
            script.advance(MAX_LAG);
            for store in script.get_stores().iter() {
                script.restart_node(store);
                assert_has_table(script, store);
            }
        });
    }
}

#[test]
fn log_only_replica_applies_a_table_from_its_stored_entries() {
    let mut config = ClusterConfig::default();
    config.store_tuning.max_log_tail_bytes = 1;
    run_script_with_config(config, |script| {
        let (follower, faults) = (script.followers[0], make_follower_log_only(script));
        let table = start_small_table(script);
        script.wait_for_commit(table);
        script.advance(2 * SECOND);
        script.start_checkpoint(follower);
        script.advance(200 * MILLISECOND);
        script.repair(faults.chunks);
        script.wait_for_count("log_replays", SECOND);
        script.advance(MAX_LAG);
        assert_has_table(script, follower);
    });
}

#[test]
fn rows_of_a_table_expire_before_a_deadline_that_the_leader_has_listed() {
    run_script(|script| {
        let now_ms = script.fetch_timestamp().physical_ms();
        let create_put = |key, ttl_ms| {
            Mutation::create_put(key, "1".into(), Some(Expiry::from_deadline_ms(now_ms + ttl_ms)))
        };
        let draft = TxnDraft {
            mutations: vec![create_put(get_key(REGION, 1), 9000)],
            ..Default::default()
        };
        let client = script.consumer;
        script.execute(client, async |session| session.commit(draft).await).unwrap();
        let puts = list_keys(0).into_iter().map(|key| create_put(key, 3000)).collect();
        let table = start_table(script, puts);
        script.wait_for_commit(table);
        for (seconds, expected_count) in [(2, 0), (2, 3), (6, 4)] {
            script.advance(seconds * SECOND);
            assert_eq!(script.get_count("expiries"), expected_count);
        }
    });
}

/// The history has one transaction for each origin, so the checkers do not apply.
#[test]
fn large_table_gets_a_timestamp_above_the_resolved_one_for_each_of_its_transactions() {
    let mut script = Script::new(ClusterConfig::default());
    script.start_writer(get_key(NEXT_REGION, 1));
    for index in 0..8 {
        let (keys, value) = (list_keys(index), Value::from(vec![1; 256 << 10]));
        let resolved_ts = script.get_max_resolved_ts(REGION);
        let table = start_table(&mut script, create_draft(&keys, value).mutations);
        let last_ts = script.wait_for_commit(table);
        let (client, options) = (script.consumer, ReadOptions::default());
        let snapshot = script.execute(client, async move |it| it.get_many(&keys, options).await);
        let rows = snapshot.unwrap().results.into_iter().map(|it| it.row.unwrap().commit_ts);
        let expected = [2, 1, 0].map(|distance| Timestamp(last_ts.0 - distance));
        assert_eq!(Vec::from_iter(rows), expected);
        assert!(expected[0] > resolved_ts);
    }
}

#[test]
fn tables_keep_every_promise_among_reads_writes_region_changes_and_crashes() {
    for seed in 0..4 {
        run_script_with_config(ClusterConfig { seed, ..create_config(6, 4) }, |script| {
            let [first_client, _, third_client, ..] = script.get_clients()[..] else { panic!() };
            let tables = script.start_loop(first_client, async |session, index| {
                session
                    .commit_table(create_draft(&list_keys(index), "table").mutations)
                    .await
                    .is_ok()
            });
            script.start_writer(get_key(REGION, 1));
            script.start_loop(third_client, async |session, _| {
                let range = KeyRange::from_prefix(b"r01/03/");
                let scan = Scan { range, is_reverse: true, row_limit: 4 };
                session.scan_page(scan, ReadOptions::default()).await.is_ok()
            });
            for round in 0..6 {
                let key = get_key(REGION, 2 + round % 3);
                let stores = script.get_stores().to_vec();
                let store = stores[(seed as usize + round) % stores.len()];
                let request = match round % 3 {
                    0 => OperatorRequest::Split(key),
                    1 => OperatorRequest::Move { key, to: store },
                    _ => OperatorRequest::Merge(get_key(REGION, 2)),
                };
                let operation = script.start_operation(request, MAX_LAG);
                script.advance(30 * round as u32 * MILLISECOND);
                let crash = script.cut_power(stores[(seed as usize + 4 * round) % stores.len()]);
                script.advance(1500 * MILLISECOND);
                script.repair(crash);
                script.wait_for_task(operation);
                script.advance(MAX_LAG);
            }
            assert!(script.get_count("table_commits") >= 50 && tables.success_count.get() >= 50);
            let report = script.verify_replicas(VerifyOptions::default());
            assert!(report.is_verified(), "{report:?}");
        });
    }
}
