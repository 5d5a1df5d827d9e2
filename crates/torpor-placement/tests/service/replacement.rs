//! Replacing a member, and handing over leadership.

use rand::Rng;
use rand::seq::IndexedRandom;
use torpor_placement::{Counter, Input, MEMBER_IDS, Tuning};
use torpor_proto::placement::{NodeAddresses, PlacementRequest, PlacementResponse};
use torpor_proto::version::VersionRange;
use torpor_proto::{Error, NodeId};

use crate::checker::Checker;
use crate::cluster::Cluster;
use crate::directory::{create_regions, join_stores, list_routes, make_split_keys};
use crate::random_faults::{get_seed_count, inject_fault, repair_faults, send_random_batch};
use crate::timestamps::get_timestamp;

/// The successor of any member of the zone of `founder` has that founder's peer address.
pub fn join_member(
    cluster: &mut Cluster,
    via: NodeId,
    token: u64,
    founder: NodeId,
    replaces: Option<NodeId>,
) -> Result<NodeId, Error> {
    let addresses = NodeAddresses { peer: format!("member-{founder}"), ..Default::default() };
    let request = PlacementRequest::JoinMember {
        token,
        zone: format!("zone-{founder}"),
        addresses,
        replaces,
        versions: VersionRange::SUPPORTED,
    };
    match cluster.send_request(via, request)? {
        PlacementResponse::JoinedMember { member, .. } => Ok(member),
        other => panic!("unexpected response {other:?}"),
    }
}

fn list_members(cluster: &mut Cluster, observer: NodeId) -> Vec<NodeId> {
    let nodes = cluster.get_node(observer).member.as_ref().unwrap().get_topology().nodes;
    let members =
        nodes.into_iter().filter(|node| node.role == torpor_proto::placement::NodeRole::Placement);
    members.map(|node| node.id).collect()
}

#[test]
fn blank_member_replaces_a_lost_one_and_counts_only_once_it_is_a_voter() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let [leader, survivor, lost] = cluster.get_roles();
    let error = join_member(&mut cluster, leader, 1, lost, None).unwrap_err();
    assert!(error.to_string().contains("is running"), "{error}");
    cluster.crash_member(lost);
    cluster.run_for_ms(3000);
    // The first successor never starts, so the second one takes its turn.
    let abandoned = join_member(&mut cluster, leader, 1, lost, None).unwrap();
    let error = join_member(&mut cluster, leader, 2, lost, None).unwrap_err();
    assert!(error.to_string().contains("is replacing"), "{error}");
    cluster.run_for_ms(3000);
    let successor = join_member(&mut cluster, leader, 2, lost, None).unwrap();
    assert_eq!((abandoned, successor), (NodeId(4), NodeId(5)));
    assert_eq!(join_member(&mut cluster, survivor, 2, lost, None), Ok(successor));

    cluster.cut_links.extend([(leader, survivor), (survivor, leader), (successor, survivor)]);
    cluster.restart_member(successor);
    cluster.run_for_ms(20);
    for member in [leader, successor] {
        assert!(cluster.call(member, |token| Input::GetTimestamp { token }).is_err());
    }
    assert!(cluster.get_node(successor).member.as_ref().unwrap().is_joining());
    cluster.cut_links.clear();
    cluster.run_for_ms(3000);
    assert!(!cluster.get_node(successor).member.as_ref().unwrap().is_joining());
    let mut expected = vec![leader, survivor, successor];
    expected.sort();
    assert_eq!(list_members(&mut cluster, successor), expected);

    let before = get_timestamp(&mut cluster, successor);
    cluster.crash_member(leader);
    cluster.restart_member(lost);
    cluster.run_for_ms(2000);
    assert!(get_timestamp(&mut cluster, successor) > before);
    assert!(cluster.get_node(lost).member.as_ref().unwrap().is_removed());
}

#[test]
fn stopping_leader_hands_over_in_one_election() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let leader = cluster.get_roles()[0];
    let (before, started_at) = (get_timestamp(&mut cluster, leader), cluster.now);
    cluster.step_member(leader, vec![Input::HandOver]);
    cluster.run_until(1000, |cluster| cluster.sum_counter(Counter::ElectionsWon) == 2);
    assert!(get_timestamp(&mut cluster, leader) > before);
    assert_ne!(cluster.get_roles()[0], leader);
    assert!((cluster.now - started_at).as_millis() < 20, "{:?}", cluster.now - started_at);
}

/// Replaces each founder while it is running. The replaced processes keep getting requests.
fn run_seed(seed: u64) {
    let tuning = Tuning {
        checkpoint_log_bytes: 4096,
        log_tail_bytes: 2048 << (seed % 2 * 12),
        chunk_bytes: 1024,
        ..Tuning::default()
    };
    let mut cluster = Cluster::start(seed, tuning);
    let (mut checker, mut attempts) = (Checker::default(), Vec::new());
    join_stores(&mut cluster, [1, 1, 1]);
    create_regions(&mut cluster, &make_split_keys(300));
    cluster.run_for_ms(100);
    let expected_routes = list_routes(&mut cluster, MEMBER_IDS[0]);
    let mut successors = Vec::new();
    for founder in MEMBER_IDS {
        let leader = cluster.get_roles()[0];
        let successor =
            join_member(&mut cluster, leader, founder.0.into(), founder, Some(founder)).unwrap();
        cluster.restart_member(successor);
        successors.push(successor);
        // Slow links stretch the phases, so that faults hit each of them.
        cluster.delay_us = 100..40_000;
        for _ in 0..600 {
            if cluster.rng.random_bool(0.03) {
                inject_fault(&mut cluster);
            }
            send_random_batch(&mut cluster, &mut checker, &mut attempts);
            let duration_ms = *[0, 1, 5, 20].choose(&mut cluster.rng).unwrap();
            cluster.run_for_ms(duration_ms);
            checker.check_answers(&mut cluster);
        }
        repair_faults(&mut cluster);
        cluster.run_for_ms(8000);
        checker.check_answers(&mut cluster);
    }
    for &member in &successors {
        assert_eq!(list_members(&mut cluster, member), successors);
        assert!(get_timestamp(&mut cluster, member) > checker.max_timestamp);
        assert_eq!(list_routes(&mut cluster, member), expected_routes);
    }
}

#[test]
fn timestamps_and_decisions_are_consistent_while_all_members_are_replaced() {
    for seed in 0..get_seed_count() {
        std::panic::catch_unwind(|| run_seed(seed))
            .unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
}

#[test]
fn member_whose_log_lacks_a_published_epoch_does_not_lead() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let [leader, follower, third] = cluster.get_roles();
    let epoch = torpor_proto::stamp::WitnessEpoch { generation: 0, number: 2 };
    for id in [leader, follower, third] {
        cluster.get_node(id).member.as_mut().unwrap().set_safe_epoch(epoch);
    }
    for _ in 0..50 {
        cluster.run_for_ms(100);
        for id in MEMBER_IDS {
            assert!(
                !cluster.get_node(id).member.as_ref().unwrap().is_leader(),
                "member {id} leads"
            );
        }
    }
    cluster.restart_member(third);
    cluster.run_for_ms(3000);
    assert_eq!(cluster.get_roles()[0], third);
}
