//! An operator's commands act only on evidence, and are complete only when the requested state holds.

use futures::TryStreamExt;
use torpor_admin::{AdminClient, ClusterChange};
use torpor_proto::operator::{OperatorRequest, Progress};
use torpor_proto::{ErrorCode, NodeId};
use torpor_sim::{Fault, Links, filters, get_key};

use crate::fixture::*;

/// Returns the progress of `change` during about 6 s, or until it is complete.
fn follow_change(script: &mut Script, change: ClusterChange) -> Vec<Progress> {
    let client = script.consumer;
    let updates = script.execute(client, async move |session| {
        let updates = session.get_admin_client().follow_change(change, MAX_LAG);
        futures::StreamExt::take(updates, 60).try_collect().await
    });
    updates.unwrap()
}

fn is_change_complete(script: &mut Script, change: ClusterChange) -> bool {
    follow_change(script, change).last().unwrap().remaining_count == 0
}

pub fn can_stop(script: &mut Script, store: NodeId) -> bool {
    let client = script.consumer;
    let reasons = script.execute(client, async move |session| {
        session.get_admin_client().check_stop(vec![store], MAX_LAG).await
    });
    reasons.unwrap().is_empty()
}

/// No leader reports the lagging voter, so the failed store holds one of two copies of "new".
#[test]
fn failed_leader_is_not_given_up_while_the_other_voters_are_partitioned() {
    run_script_with_config(create_config(6, 1), |script| {
        let (failed, [lagging, _]) = script.get_roles();
        let cut = script.make_snapshot_necessary(lagging);
        script.cut_power(failed);
        script.advance(4 * SECOND);
        let successor = script.start_join(failed, true);
        for request in [OperatorRequest::Drain(failed), OperatorRequest::Remove(failed)] {
            let error = script.operate(request).unwrap_err().to_string();
            assert!(error.contains("has not begun") && error.contains("not confirmed"), "{error}");
        }
        assert!(!successor.has_answer());

        script.repair(cut);
        script.finish_join(successor);
        script.operate(OperatorRequest::Remove(failed)).unwrap();
    });
}

/// The two voters exchange checks, but no message of their region.
#[test]
fn failed_leader_is_not_given_up_while_its_region_elects_no_successor() {
    run_script_with_config(create_config(6, 1), |script| {
        let (failed, [lagging, other]) = script.get_roles();
        script.cut_links(failed, lagging);
        let hold =
            script.hold_messages([lagging, other], [lagging, other], filters::REGION_MESSAGES);
        script.put_value("new");
        script.cut_power(failed);
        script.advance(4 * SECOND);
        let error = script.operate(OperatorRequest::Remove(failed)).unwrap_err().to_string();
        assert!(error.contains("holds every acknowledged write"), "{error}");

        script.repair(hold);
        script.operate(OperatorRequest::Remove(failed)).unwrap();
    });
}

#[test]
fn stop_is_refused_at_once_after_a_fault_of_the_other_voters() {
    for is_pause in [false, true] {
        // With one region, the broken link makes no replica lag.
        run_script_with_config(create_config(3, 1), |script| {
            let (leader, [first, second]) = script.get_roles();
            assert!(can_stop(script, leader));
            let fault = match is_pause {
                true => script.inject(Fault::PauseProcess(first)),
                false => script.cut_links(first, second),
            };
            for _ in 0..3 {
                assert!(!can_stop(script, leader));
            }
            script.repair(fault);
            script.advance(4 * SECOND);
            assert!(can_stop(script, leader) && script.is_hibernated(REGION));
        });
    }
}

/// The old voters reach each other, but two of the new ones do not.
#[test]
fn stop_is_refused_during_a_joint_move_whose_target_reaches_only_the_leader() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [follower, from]) = script.get_roles();
        let to = script.start_move(REGION, from);
        let cut = script.cut_links(to, follower);
        script.wait_until(MAX_LAG, |it| it.get_descriptor(REGION).is_joint());
        let hold = script.hold_all_messages(filters::APPENDS);
        script.advance(MAX_LAG);
        assert!(!can_stop(script, leader));
        assert!(script.inspect_replica(REGION, leader).unwrap().0.is_joint());

        script.repair(hold);
        // `follower` can have won the election, and `to` then does not hear of the move's end.
        script.wait_for_move(REGION, leader);
        assert!(script.inspect_replica(REGION, leader).unwrap().0.find_peer(to).is_some());
        assert!(!can_stop(script, leader));
        script.repair(cut);
        script.advance(4 * SECOND);
        assert!(can_stop(script, leader));
    });
}

#[test]
fn stop_of_the_target_of_a_move_is_refused_while_another_voter_is_down() {
    run_script_with_config(create_config(6, 1), |script| {
        let (_, [follower, from]) = script.get_roles();
        let hold = script.hold_all_messages(filters::SNAPSHOT_OFFERS);
        let to = script.start_move(REGION, from);
        script.advance(MAX_LAG);
        assert!(can_stop(script, to));
        let crash = script.cut_power(follower);
        script.advance(MAX_LAG);
        assert!(!can_stop(script, to));
        script.repair(hold);
        script.repair(crash);
    });
}

#[test]
fn leadership_transfer_is_complete_only_when_the_target_leads() {
    run_script(|script| {
        let (leader, [to, _]) = script.get_roles();
        let change = ClusterChange::TransferLeader { key: script.key.clone(), to };
        let cut = script.cut_links(leader, to);
        script.advance(MAX_LAG);
        let updates = follow_change(script, change.clone());
        assert_eq!(script.find_leader(REGION), Some(leader));
        assert!(updates.iter().all(|it| it.remaining_count > 0 && it.blocker.is_some()));

        script.repair(cut);
        assert!(is_change_complete(script, change));
        assert_eq!(script.find_leader(REGION), Some(to));
    });
}

/// The leader of the placement service refuses a superseded request, whatever it has begun.
#[test]
fn superseded_move_that_has_begun_has_an_unknown_outcome() {
    run_script_with_config(create_config(6, 1), |script| {
        let (from, to) = (script.leader, script.find_spare_store(script.leader));
        let hold = script.hold_all_messages(filters::SNAPSHOT_OFFERS);
        let (client, key) = (script.consumer, script.key.clone());
        let [earlier, later] =
            [to, from].map(|to| ClusterChange::Move { key: key.clone(), from: None, to });
        let task = script.spawn(client, async move |session| {
            session.get_admin_client().follow_change(earlier, MAX_LAG).try_collect::<Vec<_>>().await
        });
        script.advance(SECOND);
        follow_change(script, later);
        let error = script.wait_for_task(task).unwrap().unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::OutcomeUnknown, "{error}");
        assert!(error.to_string().contains("superseded"), "{error}");
        script.repair(hold);
    });
}

#[test]
fn move_to_an_unreachable_store_always_has_a_blocker() {
    for is_drain in [false, true] {
        run_script_with_config(create_config(6, 1), |script| {
            let (from, to) = (script.leader, script.find_spare_store(script.leader));
            let change = match is_drain {
                true => ClusterChange::Drain(from),
                false => ClusterChange::Move { key: script.key.clone(), from: Some(from), to },
            };
            let cut = script.cut_links(to, script.get_stores());
            let updates = follow_change(script, change.clone());
            assert!(updates.iter().all(|it| it.blocker.is_some()), "{updates:?}");

            script.repair(cut);
            // The repetition of a complete change succeeds.
            for _ in 0..2 {
                assert!(is_change_complete(script, change.clone()));
            }
        });
    }
}

/// An operator also moves a replica because its rows are wrong, so only a drain may copy from it.
#[test]
fn drain_copies_within_its_zone_and_a_manual_move_from_the_leader() {
    for (is_drain, is_source_cut) in [(true, false), (true, true), (false, false)] {
        run_script_with_config(create_config(6, 1), |script| {
            let (leader, [from, _]) = script.get_roles();
            let to = script.find_spare_store(from);
            let change = match is_drain {
                true => ClusterChange::Drain(from),
                false => ClusterChange::Move { key: script.key.clone(), from: Some(from), to },
            };
            // The move completes only if the learner does without these requests.
            let unused_source = if is_drain && !is_source_cut { leader } else { from };
            let hold = script.hold_messages(to, unused_source, SNAPSHOT_PULLS);
            assert!(is_change_complete(script, change), "{is_drain}, {is_source_cut}");
            script.repair(hold);
            assert_eq!(script.read_value(to, torpor_routing::Freshness::Fresh), Some("old".into()));
        });
    }
}

#[test]
fn slow_transfer_has_no_blocker() {
    let mut config = create_config(6, 1);
    config.store_tuning.snapshot_chunk_bytes = 1;
    config.store_tuning.rebalance_bytes_per_second = 1000;
    run_script_with_config(config, |script| {
        for key_index in 1..50 {
            script.put(&get_key(REGION, key_index), "x".repeat(200).leak()).unwrap();
        }
        let change = ClusterChange::Drain(script.leader);
        let updates = follow_change(script, change);
        assert_eq!(updates.len(), 60);
        assert!(updates[20..].iter().all(|it| it.blocker.is_none()), "{updates:?}");
    });
}

#[test]
fn merge_completes_with_long_round_trips_and_under_cross_region_transactions() {
    for (round_trip_ms, client_count) in [(180, 0), (10, 16), (60, 16), (120, 16)] {
        run_script(|script| {
            let links = Links::one_way(script.get_stores(), script.get_stores());
            script.inject(Fault::DelayLinks(links, round_trip_ms * MILLISECOND / 2));
            let writers = Vec::from_iter((1..=client_count).map(|index| {
                script.advance(7 * MILLISECOND);
                let keys = [get_key(REGION, index), get_key(NEXT_REGION, index)];
                script.start_loop(script.get_clients()[index % 3], async move |session, _| {
                    session.commit(create_draft(&keys, "both")).await.is_ok()
                })
            }));
            script.advance(2 * SECOND);
            let change = ClusterChange::Merge(get_key(NEXT_REGION, 0));
            assert!(is_change_complete(script, change), "round_trip_ms {round_trip_ms}");
            assert!(script.get_count("merge_rollbacks") <= 1, "round_trip_ms {round_trip_ms}");
            assert!(writers.iter().all(|writer| writer.max_latency.get() < 2 * MAX_LAG));
        });
    }
}

#[test]
fn delayed_command_of_an_abandoned_merge_removes_no_confirmed_boundary() {
    run_script(|script| {
        let boundary = get_key(NEXT_REGION, 0);
        let hold = script.hold_all_messages(filters::COMMANDS);
        script.start_operation(OperatorRequest::Merge(boundary.clone()), SECOND);
        script.advance(2 * SECOND);
        assert!(is_change_complete(script, ClusterChange::Split(boundary)));

        script.repair(hold);
        script.advance(2 * SECOND);
        assert_eq!(script.get_count("merges"), 0);
    });
}

#[test]
fn split_completes_although_the_placement_leader_is_cut_from_the_leader_of_the_region() {
    run_script(|script| {
        let (leader, member) = (script.leader, script.get_placement_leader().unwrap());
        let cut = script.cut_links(leader, member);
        script.advance(2 * MAX_LAG);
        assert_eq!(script.find_leader(REGION), Some(leader));
        assert!(is_change_complete(script, ClusterChange::Split(get_key(REGION, 2))));
        assert_eq!(script.get_placement_leader(), Some(member));
        script.repair(cut);
    });
}

#[test]
fn store_that_is_down_hides_no_broken_link() {
    let mut script = Script::new(create_config(3, 3));
    let [first, second, third] = script.get_stores().to_vec().try_into().unwrap();
    script.cut_links(first, second);
    script.cut_power(third);
    script.advance(3 * MAX_LAG);
    let client = script.consumer;
    let status =
        script.execute(client, async |session| session.get_router().get_status(MAX_LAG).await);
    let nodes = status.unwrap().nodes;
    let neighbors = Vec::from_iter(
        nodes.iter().filter_map(|node| node.report).flat_map(|it| it.silent_neighbors).flatten(),
    );
    assert_eq!(neighbors, [second, first]);
    script.run_checkers();
}

#[test]
fn status_shows_a_broken_link_and_takes_no_restart_for_one() {
    let count_broken_links = |script: &mut Script| {
        let client = script.consumer;
        let status =
            script.execute(client, async |session| session.get_router().get_status(MAX_LAG).await);
        status
            .unwrap()
            .nodes
            .iter()
            .filter_map(|node| node.report)
            .flat_map(|it| it.silent_neighbors)
            .flatten()
            .count()
    };
    run_script(|script| {
        let (leader, [follower, _]) = script.get_roles();
        let cut = script.cut_links(leader, follower);
        script.advance(2 * MAX_LAG);
        assert_eq!(count_broken_links(script), 2);
        script.repair(cut);
        script.advance(MAX_LAG);

        let mut crash = Some(script.cut_power(follower));
        for step in 0..60 {
            assert_eq!(count_broken_links(script), 0, "step {step}");
            crash.take_if(|_| step == 30).into_iter().for_each(|fault| script.repair(fault));
            script.advance(200 * MILLISECOND);
        }
    });
}

#[test]
fn relayed_command_never_gets_a_new_timestamp() {
    run_script(|script| {
        let (client, late_ts) = (script.consumer, script.fetch_timestamp());
        script.advance(MAX_LAG + SECOND);
        let future_ts = script.fetch_timestamp().saturating_add(100 * MILLISECOND);
        for (request_ts, expected_code) in
            [(future_ts, ErrorCode::InvalidArgument), (late_ts, ErrorCode::Conflict)]
        {
            let result = script.execute(client, async move |session| {
                let change = ClusterChange::RemoveBoundary(get_key(NEXT_REGION, 0));
                let router = session.get_router().with_command_ts(request_ts);
                AdminClient::new(&router)
                    .follow_change(change, MAX_LAG)
                    .try_collect::<Vec<_>>()
                    .await
            });
            assert_eq!(result.unwrap_err().get_code(), expected_code);
        }
        script.advance(2 * SECOND);
        assert_eq!(script.get_count("merges"), 0);
    });
}

#[test]
fn relayed_command_continues_under_the_next_placement_leader() {
    run_script(|script| {
        let (client, request_ts) = (script.consumer, script.fetch_timestamp());
        let hold = script.hold_all_messages(filters::COMMANDS);
        let split = script.spawn(client, async move |session| {
            let router = session.get_router().with_command_ts(request_ts);
            let updates = AdminClient::new(&router)
                .follow_change(ClusterChange::Split(get_key(REGION, 5)), 10 * SECOND);
            updates.try_collect::<Vec<_>>().await
        });
        script.advance(SECOND);
        let member = script.get_placement_leader().unwrap();
        script.cut_power(member);
        script.advance(2 * SECOND);
        script.repair(hold);
        let region = script.wait_for_task(split).unwrap().unwrap().pop().unwrap().region;
        assert_eq!(region.unwrap().range.start, get_key(REGION, 5));
    });
}

/// Stores send their reports only to the members, so the placement leader takes both followers for down.
#[test]
fn region_splits_while_only_its_leader_reaches_the_members() {
    let script = &mut Script::new(create_config(3, 1));
    script.cut_links(script.followers, script.get_members());
    script.advance(2 * MAX_LAG);
    script.put_value("new");
    assert!(is_change_complete(script, ClusterChange::Split(get_key(REGION, 5))));
    script.put_value("after the split");

    for follower in script.get_roles().1 {
        script.cut_power(follower);
    }
    script.advance(2 * MAX_LAG);
    let error = script.operate(OperatorRequest::Split(get_key(REGION, 7))).unwrap_err();
    assert!(error.to_string().contains("has no majority"), "{error}");
}

/// Two members apply a join before it is certified.
#[test]
fn status_omits_a_store_whose_join_is_not_certified() {
    let script = &mut Script::new(create_config(3, 1));
    let (store, followers) = script.get_roles();
    let (members, leader) = (script.get_members(), script.get_placement_leader().unwrap());
    script.cut_power((members - leader).to_vec()[0]);
    script.advance(MAX_LAG);
    let cut = script.cut_links(followers, members | store);
    script.start_join(store, false);
    let count_nodes = |script: &mut Script| {
        script.advance(MAX_LAG);
        let client = script.get_clients()[0];
        script.execute(client, async |it| {
            let status = it.get_router().get_status(MAX_LAG).await.unwrap();
            [
                status.nodes.len(),
                it.get_admin_client().list_nodes(MAX_LAG).await.unwrap().nodes.len(),
            ]
        })
    };
    assert_eq!(count_nodes(script), [6; 2], "an old disk can lose the listed store");
    script.repair(cut);
    assert_eq!(count_nodes(script), [7; 2]);
}
