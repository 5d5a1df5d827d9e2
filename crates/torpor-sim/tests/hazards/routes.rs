//! Requests and routes that have only one working path.

use torpor_proto::message::NodeMessage;
use torpor_proto::operator::OperatorRequest;
use torpor_proto::placement::PlacementRequest;
use torpor_proto::region::RegionAction;
use torpor_proto::request::Request;
use torpor_proto::{NodeId, RegionId};
use torpor_routing::Network;
use torpor_sim::{
    ClusterConfig, ConsumerOptions, Fault, Links, MessageFilter, NodeSet, Session, filters, get_key,
};

use crate::fixture::*;
use crate::region_changes::{CHILD, SPLIT_KEY_INDEX};

const WITNESS_MESSAGES: MessageFilter = MessageFilter {
    name: "WITNESS_MESSAGES",
    matches: |message| matches!(message, NodeMessage::Witness(_)),
};

fn get_member_roles(script: &Script) -> (NodeId, [NodeId; 2]) {
    let leader = script.get_placement_leader().unwrap();
    (leader, (NodeSet::MEMBERS - leader).to_vec().try_into().unwrap())
}

#[test]
fn request_of_an_unverified_store_is_refused_and_sent_again() {
    run_script(|script| {
        let (store, [restarted, _]) = script.get_roles();
        // Any other server would relay the proof.
        let senders = (script.get_stores() | script.get_members()) - store;
        let holds = Vec::from_iter(
            senders.iter().map(|from| script.hold_messages(from, store, WITNESS_MESSAGES)),
        );
        script.restart_node(restarted);
        let forward_ping = |script: &mut Script| {
            let (client, request) =
                (script.consumer, Request::Forward { store, request: Request::Ping.into() });
            script.execute(client, async move |session| {
                let network = session.get_router().get_network();
                network.call(restarted, request, network.now() + 50 * MILLISECOND).await
            })
        };
        let result = forward_ping(script);
        assert!(matches!(&result, Ok(Err(error)) if error.is_retryable()), "{result:?}");

        holds.into_iter().for_each(|hold| script.repair(hold));
        assert!(matches!(forward_ping(script), Ok(Ok(_))));
    });
}

#[test]
fn split_is_reported_and_routed_through_a_member_that_is_cut_from_its_leader() {
    let cuts: [fn(NodeId, NodeId) -> Links; 3] =
        [Links::between, Links::one_way, |left, right| Links::one_way(right, left)];
    for create_links in cuts {
        run_script(|script| {
            let (leader, [member, _]) = get_member_roles(script);
            script.inject(Fault::CutLinks(create_links(leader, member)));
            script.cut_links(NodeSet::ALL - NodeSet::MEMBERS, NodeSet::MEMBERS - member);
            script.advance(MAX_LAG);
            script.start_split();
            script.expect_message(filters::REGION_REPORTS);

            let lag = script.measure_max_lag(2 * MAX_LAG);
            assert!(lag < MAX_LAG, "the lag is {lag:?}");
            script.put(&get_key(REGION, SPLIT_KEY_INDEX), "new").unwrap();
            let (client, request) = (script.consumer, OperatorRequest::ListNodes);
            let request = PlacementRequest::Operate(request);
            let task = async |session: Session<_>| {
                session.get_router().call_placement(request, MAX_LAG).await
            };
            script.execute(client, task).unwrap();
            assert_eq!(script.get_placement_leader(), Some(leader));
        });
    }
}

/// Of the consumer's twelve paths to the directory, only one store leads to a current member.
#[test]
fn consumer_is_not_kept_on_the_routes_of_an_isolated_member() {
    for seed in 0..20 {
        let config = ClusterConfig { seed, ..create_config(9, 1) };
        run_script_with_config(config, |script| {
            let (_, [isolated, third]) = get_member_roles(script);
            let (consumer, store) = (script.consumer, script.followers[0]);
            script.cut_links(isolated, NodeSet::MEMBERS - isolated);
            script.cut_links(store, third);
            script.cut_links(consumer, NodeSet::ALL - isolated - store);
            script.advance(MAX_LAG);
            script.start_split();
            script.expect_message(filters::REGION_REPORTS);

            let lag = script.measure_max_lag(2 * MAX_LAG);
            println!("seed {seed}: lag {lag:?}");
            assert!(lag < MAX_LAG);
        });
    }
}

#[test]
fn consumer_follows_a_split_through_a_store_that_reaches_only_an_isolated_member() {
    run_script_with_config(create_config(6, 1), |script| {
        let (_, [isolated, _]) = get_member_roles(script);
        let (consumer, store) = (script.consumer, script.followers[0]);
        script.cut_links([isolated, store], NodeSet::MEMBERS - isolated);
        script.cut_links(consumer, NodeSet::ALL - isolated - store);
        script.start_split();
        script.expect_message(filters::REGION_REPORTS);

        let lag = script.measure_max_lag(2 * MAX_LAG);
        assert!(lag < MAX_LAG, "the lag is {lag:?}");
    });
}

#[test]
fn feed_stays_fresh_over_splits_that_the_directory_learns_late() {
    run_script(|script| {
        script.hold_all_messages(filters::REGION_REPORTS);
        let region_count = script.get_regions().len();
        for index in (1..8).rev() {
            let (key, child) = (get_key(REGION, index), RegionId(CHILD.0 + index as u64));
            script.send_action(REGION, RegionAction::Split { key, child });
            let lag = script.measure_max_lag(SECOND);
            println!("lag {lag:?}");
            assert!(lag < MAX_LAG);
        }
        assert_eq!(script.get_regions().len(), region_count + 7);
    });
}

/// With one region, no other timestamp in the feed shows that the replica is behind.
#[test]
fn consumer_leaves_a_replica_that_advances_far_behind() {
    for bytes_per_second in [1500, 1700, 2000] {
        run_script_with_config(create_config(3, 1), |script| {
            let (leader, [follower, _]) = script.get_roles();
            let (client, options) = (script.find_client(follower), ConsumerOptions::default());
            script.progress = options.progress.clone();
            script.start_consumer(client, options);
            script.start_writer(script.key.clone());
            script.advance(SECOND);
            let links = Links::one_way(leader, follower);
            let limit = script.inject(Fault::LimitBandwidth { links, bytes_per_second });

            let lag = script.measure_max_lag(20 * SECOND);
            let replica_lag = script.get_age(script.get_resolved_ts(follower));
            println!("{bytes_per_second} B/s: lag {lag:?}, at the replica {replica_lag:?}");
            assert!(lag < MAX_LAG);
            // At the highest rate, the replica nearly keeps up.
            assert!(replica_lag > MAX_LAG || bytes_per_second == 2000);

            script.repair(limit);
            script.wait_until(60 * SECOND, |it| it.get_age(it.get_resolved_ts(follower)) < SECOND);
        });
    }
}

#[test]
fn get_finds_its_region_without_a_placement_majority() {
    for has_stale_survivor in [false, true] {
        run_script_with_config(create_config(6, 1), |script| {
            let key = get_key(REGION, SPLIT_KEY_INDEX);
            script.put(&key, "new").unwrap();
            let (leader, [survivor, third]) = get_member_roles(script);
            match has_stale_survivor {
                true => script.cut_links(survivor, [leader, third]),
                false => script.cut_power(survivor),
            };
            script.start_split();
            script.advance(MAX_LAG);
            script.cut_power(leader);
            script.cut_power(third);
            script.advance(SECOND);

            for client in script.get_clients() {
                let key = key.clone();
                let get = async |session: Session<_>| session.get(key, Default::default()).await;
                assert_eq!(script.execute(client, get).unwrap().row.unwrap().value, "new");
            }
        });
    }
}

/// No request goes to the dead store itself, so it is the only one that the client does not suspect.
#[test]
fn client_without_a_member_asks_suspected_stores_if_its_proxy_is_dead() {
    run_script(|script| {
        let (client, (dead, running)) = (script.get_clients()[1], script.get_roles());
        script.cut_power(dead);
        script.cut_links(client, script.get_members());
        let cut = script.cut_links(client, script.get_stores());
        for store in running {
            let inspection = script.execute(client, async move |it| {
                it.get_router().inspect_replica(REGION, store, SECOND).await
            });
            assert!(inspection.is_err());
        }
        script.repair(cut);
        let status =
            script.execute(client, async |it| it.get_router().get_status(20 * SECOND).await);
        assert!(status.is_ok(), "{status:?}");
    });
}
