//! Reads that could be stale, or wait without bound.

use torpor_proto::ReplicaId;
use torpor_proto::disaster::RECOVERY_EPOCH_STEP;
use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::region::{Peer, RegionAction, RegionCommand};
use torpor_routing::Freshness::{At, Fresh};
use torpor_routing::{Network, ReadOptions};
use torpor_sim::{ClusterConfig, Fault, Links, filters};

use crate::fixture::*;

#[test]
fn delayed_confirmation_of_a_retried_read_does_not_confirm_a_later_read() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        let replies = script.hold_messages(followers, leader, filters::READ_CONFIRMATIONS);
        let first_read = script.start_read(leader, Fresh);
        script.expect_message(filters::READ_CONFIRMATIONS);
        // The leader repeats its request.
        script.expect_message(filters::READ_CONFIRMATIONS);
        first_read.cancel();
        script.hold_messages(followers, leader, ALL_BUT_READS);
        script.inject(Fault::CutLinks(Links::one_way(leader, followers)));
        script.depose_leader();

        let read = script.start_read(leader, Fresh);
        assert_eq!(script.expect_message(filters::READ_QUERIES).from, leader);
        script.advance(10 * MILLISECOND);
        script.repair(replies);
        assert_eq!(script.wait_for_read(read), None);
    });
}

/// The client has credit for one get, and each reply takes 80 ms.
#[test]
fn get_does_not_join_a_get_that_has_left() {
    let mut config = ClusterConfig::default();
    config.credit_tuning.max_limit = torpor_store::Cost::of_gets(1);
    run_script_with_config(config, |script| {
        let (leader, client) = (script.leader, script.consumer);
        script.put_value("old");
        assert_eq!(script.read_value(leader, Fresh).unwrap(), "old");
        script.inject(Fault::DelayLinks(Links::one_way(leader, client), 80 * MILLISECOND));
        let start_read = |script: &mut Script| {
            let (key, options) =
                (script.key.clone(), ReadOptions { freshness: Fresh, store: Some(leader) });
            script.spawn(client, async move |session| {
                Ok(session
                    .with_timeout(2 * SECOND)
                    .get(key, options)
                    .await?
                    .row
                    .map(|row| row.value))
            })
        };
        let earlier_reads = [(); 3].map(|()| start_read(script));
        script.advance(100 * MILLISECOND);
        script.put_value("new");
        let read = start_read(script);
        assert_eq!(script.wait_for_read(read).unwrap(), "new");
        assert_eq!(earlier_reads.map(|read| script.wait_for_read(read).unwrap()), ["old"; 3]);
        let coverage = script.get_coverage();
        assert_eq!(coverage.get_count("simulator", "requests_sent_after_credit_wait"), 2);
    });
}

#[test]
fn delayed_acknowledgement_of_a_round_does_not_confirm_a_later_round() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        let acknowledgements = script.hold_messages(followers, leader, filters::CHECKS);
        script.advance(300 * MILLISECOND);
        script.hold_messages(followers, leader, filters::REGION_MESSAGES);
        script.inject(Fault::CutLinks(Links::one_way(leader, followers)));
        let commit_ts = script.depose_leader();
        script.advance(200 * MILLISECOND);

        let stalled_ts = script.get_resolved_ts(leader);
        script.repair(acknowledgements);
        script.advance(300 * MILLISECOND);
        assert_eq!(script.read_value(leader, At(commit_ts)), None);
        assert!((stalled_ts..commit_ts).contains(&script.get_resolved_ts(leader)));
    });
}

#[test]
fn new_leader_gives_no_read_index_before_its_first_commit() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        // A round during the write would tell the followers of its commit.
        for filter in [filters::CHECKS, filters::COMMIT_NOTICES] {
            script.hold_messages(leader, followers, filter);
        }
        script.put_value("new");
        let commit_index = script.get_status(REGION, leader).applied_index;
        script.cut_power(leader);
        let acceptances = script.hold_all_messages(filters::APPEND_ACCEPTANCES);
        let successor = script.wait_for_new_leader(FAILOVER_TIMEOUT);
        assert!(script.get_status(REGION, successor).applied_index < commit_index);

        assert_eq!(followers.map(|store| script.read_value(store, Fresh)), [None, None]);
        script.repair(acceptances);
        assert_eq!(followers.map(|store| script.read_value(store, Fresh).unwrap()), ["new"; 2]);
    });
}

/// Torpor has no lease to forget. The follower's term is all that it must remember.
#[test]
fn restarted_follower_that_voted_confirms_no_read_of_the_old_leader() {
    run_script(|script| {
        let (leader, [isolated, restarted]) = script.get_roles();
        script.cut_links(leader, isolated);
        script.advance(SECOND);
        assert_eq!(script.read_value(leader, Fresh).unwrap(), "old");
        script.restart_node(restarted);
        script.advance(300 * MILLISECOND);
        script.inject(Fault::HoldMessages(Links::between(leader, restarted), ALL_BUT_READS));
        script.depose_leader();

        let read = script.start_read(leader, Fresh);
        assert_eq!(script.expect_message(filters::READ_CONFIRMATIONS).from, restarted);
        assert_eq!(script.wait_for_read(read), None);
    });
}

#[test]
fn snapshot_read_is_repeatable_although_it_first_went_to_the_old_leader() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        script.inject(Fault::HoldMessages(Links::between(leader, followers), ALL_BUT_READS));
        script.depose_leader();
        let acceptances = script.hold_all_messages(filters::APPEND_ACCEPTANCES);
        let put = script.start_put("in flight");
        script.expect_message(filters::APPEND_ACCEPTANCES);
        let read_ts = script.fetch_timestamp();
        assert_eq!(script.read_value(leader, At(read_ts)), None);

        let reads = followers.map(|store| script.start_read(store, At(read_ts)));
        // A get waits only for the writes of its key, and a scan for the barrier.
        let (client, range) = (
            script.consumer,
            torpor_proto::KeyRange::new(script.key.clone(), torpor_sim::get_key(REGION, 1)),
        );
        let scan = script.spawn(client, async move |session| {
            let options =
                torpor_routing::ReadOptions { freshness: At(read_ts), store: Some(followers[0]) };
            session
                .scan_page(
                    torpor_routing::Scan { range, is_reverse: false, row_limit: 10 },
                    options,
                )
                .await
        });
        script.advance(50 * MILLISECOND);
        assert!(!scan.has_ended());
        assert!(!put.has_ended() && reads.iter().all(|read| !read.has_ended()));
        script.repair(acceptances);
        assert_eq!(reads.map(|read| script.wait_for_read(read).unwrap()), ["in flight"; 2]);
        script.wait_for_task(scan).unwrap().unwrap();
        assert!(script.wait_for_commit(put) < read_ts);
        assert_eq!(script.read_value(followers[0], At(read_ts)).unwrap(), "in flight");
    });
}

#[test]
fn concurrent_follower_reads_stay_fresh_when_replies_are_reordered_and_lost() {
    run_script(|script| {
        let (leader, [follower, _]) = script.get_roles();
        let links = Links::one_way(leader, follower);
        let max_delay = 10 * MILLISECOND;
        script.inject(Fault::DegradeLinks {
            links,
            loss_percent: 5,
            max_delay,
            is_reordering: true,
        });
        let writer = script.start_writer(script.key.clone());
        let readers = [(); 4].map(|()| script.start_reader(follower));
        script.advance(5 * SECOND);

        assert!(writer.success_count.get() > 100 && script.get_count("reads_refused") > 0);
        assert!(readers.iter().all(|reader| reader.success_count.get() > 5));
    });
}

#[test]
fn read_messages_that_outlive_a_role_change_match_no_other_read() {
    for filter in [filters::READ_QUERIES, filters::READ_CONFIRMATIONS] {
        run_script(|script| {
            let (leader, followers) = script.get_roles();
            let held = script.hold_all_messages(filter);
            for store in [leader, followers[0], followers[1]] {
                script.start_read(store, Fresh);
                script.expect_message(filter);
            }
            let crash = script.cut_power(leader);
            script.put_value("new");
            script.repair(crash);
            script.advance(SECOND);
            assert_ne!(script.find_leader(REGION), Some(leader));

            let stores = [leader, followers[0], followers[1]];
            let reads = stores.map(|store| script.start_read(store, Fresh));
            script.advance(10 * MILLISECOND);
            script.repair(held);
            assert_eq!(reads.map(|read| script.wait_for_read(read).unwrap()), ["new"; 3]);
        });
    }
}

#[test]
fn read_during_a_snapshot_install_finds_every_existing_key() {
    run_script_with_config(create_snapshot_config(), |script| {
        let follower = script.followers[0];
        let past_ts = script.get_resolved_ts(follower);
        let cut = script.make_snapshot_necessary(follower);
        script.repair(cut);
        script.wait_for_count("snapshot_chunks", SECOND);
        let chunks = script.hold_all_messages(filters::SNAPSHOT_CHUNKS);

        assert_eq!(script.read_value(follower, At(past_ts)).unwrap(), "old");
        assert_eq!(script.read_value(follower, Fresh), None);
        assert!(script.is_behind(follower));
        script.repair(chunks);
        assert_eq!(script.read_value(follower, Fresh).unwrap(), "new");
    });
}

#[test]
fn replica_that_is_far_behind_refuses_at_once_and_the_client_reads_elsewhere() {
    run_script_with_config(create_snapshot_config(), |script| {
        let follower = script.followers[0];
        let cut = script.make_snapshot_necessary(follower);
        script.hold_all_messages(filters::SNAPSHOT_CHUNKS);
        script.repair(cut);
        script.expect_message(filters::SNAPSHOT_CHUNKS);

        let (client, key, start) =
            (script.find_client(follower), script.key.clone(), script.get_time());
        let read = script.execute(client, async |it| it.get(key, ReadOptions::default()).await);
        assert_eq!(read.unwrap().row.unwrap().value, "new");
        assert_eq!(script.get_count("reads_refused"), 1);
        assert!(script.get_time() - start < 50 * MILLISECOND);
    });
}

#[test]
fn slow_leader_sheds_reads_and_recovers() {
    let mut config = ClusterConfig::default();
    config.store_tuning.admission_window = torpor_store::Cost::of_gets(16);
    run_script_with_config(config, |script| {
        let (leader, followers) = script.get_roles();
        let replies = script.hold_messages(followers, leader, filters::READ_CONFIRMATIONS);
        let options = torpor_routing::ReadOptions { store: Some(leader), ..Default::default() };
        // Gets of one key would share their confirmation.
        let readers: [_; 64] = std::array::from_fn(|index| {
            script.start_loop(script.get_clients()[2], async move |session, _| {
                session.get(torpor_sim::get_key(REGION, index), options).await.is_ok()
            })
        });
        script.advance(SECOND);
        assert!(script.get_count("overloads") > 0);
        // In each of 10 rounds, each of 16 reads asks 2 followers, and they reply.
        assert!(script.get_count("read_messages") <= 10 * 16 * 2 * 2 + 64);

        script.repair(replies);
        script.advance(SECOND);
        assert!(readers.iter().all(|reader| reader.success_count.get() > 10));
    });
}

/// An operator may have declared the two stores lost, and recovered the region from the third.
#[test]
fn majority_that_was_paused_for_long_needs_the_placement_service_or_every_voter() {
    run_script(|script| {
        let (leader, [follower, survivor]) = script.get_roles();
        let (majority, members) = ([leader, follower], script.get_members());
        script.cut_links(majority, members);
        let survivor_cut = script.cut_links(majority, survivor);
        script.advance(5 * SECOND);
        assert_eq!(majority.map(|store| script.read_value(store, Fresh).unwrap()), ["old"; 2]);

        let pauses = majority.map(|store| script.inject(Fault::PauseProcess(store)));
        script.advance(10 * SECOND);
        pauses.into_iter().for_each(|pause| script.repair(pause));
        assert_eq!(majority.map(|store| script.read_value(store, Fresh)), [None, None]);

        script.repair(survivor_cut);
        script.advance(5 * SECOND);
        assert_eq!(majority.map(|store| script.read_value(store, Fresh).unwrap()), ["old"; 2]);
    });
}

#[test]
fn replaced_majority_that_reaches_the_survivor_confirms_no_read() {
    // The final checks are omitted, since they do not model a recovery.
    let mut script = Script::new(create_config(6, 3));
    let (leader, [follower, survivor]) = script.get_roles();
    let (majority, members) = ([leader, follower], script.get_members());
    assert_eq!(majority.map(|store| script.read_value(store, Fresh).unwrap()), ["old"; 2]);
    let put = script.start_put("old");
    let mut appends = std::iter::from_fn(|| script.capture_message(filters::APPENDS, SECOND));
    let (_, mut append) = appends.find(|(sent, _)| sent.to == survivor).unwrap();
    script.wait_for_commit(put);
    script.advance(SECOND);
    script.cut_links(majority, members);
    let pauses = majority.map(|store| script.inject(Fault::PauseProcess(store)));
    script.advance(15 * SECOND);

    let previous = script.inspect_replica(REGION, survivor).unwrap().0;
    let mut descriptor = Box::new(previous.clone());
    descriptor.epoch.0 += RECOVERY_EPOCH_STEP;
    descriptor.voters.retain(|voter| voter.store == survivor);
    let stores = script.get_stores();
    let successors = stores.iter().filter(|store| previous.find_peer(*store).is_none());
    for (offset, store) in (1..=2).zip(successors) {
        let replica = ReplicaId(descriptor.epoch.0 + offset);
        descriptor.voters.push(Peer { replica, store });
    }
    let action = RegionAction::Recover { descriptor, gap_ts: script.fetch_timestamp() };
    script.send_command(survivor, RegionCommand { region: REGION, epoch: previous.epoch, action });
    script.advance(3 * SECOND);
    let recovered_term = script.get_status(REGION, survivor).term;

    pauses.into_iter().for_each(|pause| script.repair(pause));
    // An answer to this delayed duplicate would tell the former leader of the new term.
    script.deliver_message(leader, survivor, append.clone());
    // The survivor also ignores a term above its own, which the replaced majority can elect.
    let NodeMessage::Region(RegionMessage { body: RegionBody::Raft(raft), .. }) = &mut append
    else {
        panic!("{append:?} is no Raft message")
    };
    raft.term.0 = recovered_term.0 + 1;
    script.deliver_message(leader, survivor, append);
    script.advance(10 * MILLISECOND);
    assert_eq!(script.get_status(REGION, survivor).term, recovered_term);
    for store in majority.repeat(5) {
        script.advance(SECOND);
        assert_eq!(script.read_value(store, Fresh), None);
        assert!(script.get_status(REGION, store).term < recovered_term);
    }
}

#[test]
fn get_shares_no_read_index_that_was_requested_before_it_began() {
    run_script(|script| {
        let (leader, [follower, _]) = script.get_roles();
        let replies = script.hold_messages(leader, follower, filters::READ_CONFIRMATIONS);
        let pauses = [0, 1]
            .map(|it| script.inject(Fault::PauseWorker { store: follower, worker_index: it }));
        let earlier_reads = [(); 2].map(|()| script.start_read(follower, Fresh));
        script.advance(10 * MILLISECOND);
        pauses.into_iter().for_each(|pause| script.repair(pause));
        script.expect_message(filters::READ_CONFIRMATIONS);
        script.hold_messages(leader, follower, filters::APPENDS);
        script.put_value("new");

        let read = script.start_read(follower, Fresh);
        script.advance(10 * MILLISECOND);
        script.repair(replies);
        assert_eq!(earlier_reads.map(|read| script.wait_for_read(read).unwrap()), ["old"; 2]);
        assert_eq!(script.wait_for_read(read), None);
        assert_eq!(script.get_count("joined_gets"), 1);
    });
}

#[test]
fn clock_step_of_a_store_does_not_reach_its_client() {
    run_script(|script| {
        let (store, client) = (script.followers[0], script.get_clients()[2]);
        // With this many readers, a reply leaves between the step and the store's next timestamp.
        let readers = [(); 20].map(|()| {
            script.advance(MILLISECOND);
            script.start_reader(store)
        });
        script.advance(SECOND);
        script.inject(Fault::StepClock { node: store, offset_ms: 3_600_000 });
        readers[0].success_count.set(0);
        script.advance(SECOND);
        assert!(readers[0].success_count.get() > 0);
        let client_ms = script
            .execute(client, async |session| session.get_router().get_network().get_cluster_ms());
        let error_ms = client_ms.abs_diff(script.get_time().to_unix_ms());
        assert!(error_ms < 200, "the client's time is wrong by {error_ms} ms");
    });
}
