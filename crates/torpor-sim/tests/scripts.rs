//! Scripted scenarios. Each asserts its own outcome, and `verify` then runs every checker.

use std::time::Duration;

use torpor_proto::txn::{Mutation, Outcome};
use torpor_proto::{NodeId, RegionId, Timestamp};
use torpor_sim::{
    Cluster, ClusterConfig, ConsumerOptions, Fault, FeedProgress, Links, NodeSet, TxnDraft,
    VirtualTime, filters, get_key,
};

const REGION: RegionId = RegionId(1);
const SECOND: Duration = Duration::from_secs(1);

/// A cluster of three stores whose regions are hibernated, and the stores of `REGION`.
struct Fixture {
    cluster: Cluster,
    leader: NodeId,
    followers: [NodeId; 2],
}

fn create_fixture() -> Fixture {
    let mut cluster = Cluster::new(ClusterConfig::default());
    cluster.put(&get_key(REGION, 0), "old").unwrap();
    cluster.advance(5 * SECOND);
    let leader = cluster.get_leader(REGION);
    let followers = (cluster.get_replica_stores(REGION) - leader).to_vec().try_into().unwrap();
    Fixture { cluster, leader, followers }
}

/// Starts a consumer of all keys, for the checkers of P3, P4 and the feed.
fn start_consumer(cluster: &mut Cluster) -> FeedProgress {
    let options = ConsumerOptions::default();
    let progress = options.progress.clone();
    cluster.start_consumer(cluster.get_clients()[3], options);
    cluster.advance(SECOND);
    progress
}

fn get_lag(cluster: &Cluster, progress: &FeedProgress) -> Duration {
    cluster.get_time() - VirtualTime::from_timestamp(progress.get_resolved_ts().unwrap())
}

fn get_resolved_ts(cluster: &mut Cluster, store: NodeId) -> Timestamp {
    cluster.query_replica(REGION, store).unwrap().resolved_ts
}

#[test]
fn leader_cut_from_its_peers_neither_answers_nor_advances() {
    let Fixture { mut cluster, leader, followers } = create_fixture();
    let key = get_key(REGION, 0);
    start_consumer(&mut cluster);
    cluster.inject(Fault::CutLinks(Links::between(leader, followers)));
    let commit_ts = cluster.put(&key, "new").unwrap();

    assert!(cluster.get(&key, leader).is_err());
    assert!(get_resolved_ts(&mut cluster, leader) < commit_ts);
    assert_eq!(cluster.get(&key, followers[0]).unwrap().unwrap(), "new");
    cluster.verify();
}

#[test]
fn delayed_confirmation_does_not_confirm_a_later_read() {
    let Fixture { mut cluster, leader, followers } = create_fixture();
    let key = get_key(REGION, 0);
    let hold = Fault::HoldMessages(Links::one_way(followers, leader), filters::ALL);
    let hold = cluster.inject(hold);
    cluster.start_get(&key, leader);
    cluster.wait_for_message(filters::READ_CONFIRMATIONS, SECOND).unwrap();
    cluster.inject(Fault::CutLinks(Links::one_way(leader, followers)));
    // The pause keeps the old leader from noticing that its followers are gone.
    let pause = cluster.inject(Fault::PauseProcess(leader));
    cluster.put(&key, "new").unwrap();
    cluster.repair(pause);

    let read = cluster.start_get(&key, leader);
    cluster.wait_for_message(filters::READ_QUERIES, SECOND).unwrap();
    cluster.repair(hold);
    assert!(cluster.wait_for_task(read).unwrap().is_err());
    cluster.verify();
}

#[test]
fn only_electable_follower_of_a_hibernated_region_takes_over() {
    let Fixture { mut cluster, leader, followers: [lagging, current] } = create_fixture();
    cluster.inject(Fault::CutLinks(Links::between(leader, lagging)));
    cluster.put(&get_key(REGION, 0), "new").unwrap();
    cluster.advance(5 * SECOND);

    cluster.inject(Fault::CutLinks(Links::between(leader, current)));
    cluster.advance(2 * SECOND);
    assert_eq!(cluster.get_leader(REGION), current);
    cluster.verify();
}

#[test]
fn reads_and_a_lost_follower_wake_no_replica() {
    let Fixture { mut cluster, leader, followers } = create_fixture();
    let start = cluster.get_time();
    cluster.inject(Fault::Crash { node: followers[1], is_power_loss: true });
    cluster.advance(5 * SECOND);
    for store in [leader, followers[0]] {
        assert_eq!(cluster.get(&get_key(REGION, 0), store).unwrap().unwrap(), "old");
        assert!(cluster.query_replica(REGION, store).unwrap().is_hibernated);
    }
    assert_eq!(cluster.count_raft_messages(REGION, start), 0);
    cluster.verify();
}

#[test]
fn leader_with_a_hung_disk_is_replaced() {
    let Fixture { mut cluster, leader, .. } = create_fixture();
    let progress = start_consumer(&mut cluster);
    cluster.inject(Fault::HangDisk(leader));
    cluster.put(&get_key(REGION, 0), "new").unwrap();
    cluster.advance(5 * SECOND);

    assert_ne!(cluster.get_leader(REGION), leader);
    assert!(get_lag(&cluster, &progress) < SECOND);
    cluster.verify();
}

#[test]
fn commit_survives_a_coordinator_that_dies_before_it_resolves() {
    let Fixture { mut cluster, .. } = create_fixture();
    let progress = start_consumer(&mut cluster);
    let keys = [get_key(REGION, 1), get_key(RegionId(2), 1)];
    let mutations = keys.clone().map(|key| Mutation::Put { key, value: "both".into() }).into();
    let draft = TxnDraft { mutations, ..TxnDraft::default() };
    let commit =
        cluster.spawn(cluster.get_clients()[0], async |session| session.commit(draft).await);
    let request = cluster.wait_for_message(filters::COMMIT_DECISION_REQUESTS, SECOND).unwrap();
    cluster.inject(Fault::Crash { node: request.from, is_power_loss: true });

    assert!(matches!(cluster.wait_for_task(commit), Some(Ok(Outcome::Committed(_)))));
    cluster.advance(3 * SECOND);
    assert!(get_lag(&cluster, &progress) < SECOND);
    for store in (cluster.get_stores() - request.from).iter() {
        for key in &keys {
            assert_eq!(cluster.get(key, store).unwrap().unwrap(), "both");
        }
    }
    cluster.verify();
}

#[test]
fn old_disk_forms_no_majority_with_a_replica_that_missed_the_same_write() {
    let Fixture { mut cluster, leader, followers: [lagging, restored] } = create_fixture();
    let key = get_key(REGION, 0);
    let old_disk = cluster.copy_disk(restored);
    cluster.advance(3 * SECOND);
    let crash = cluster.inject(Fault::Crash { node: lagging, is_power_loss: true });
    cluster.put(&key, "new").unwrap();

    cluster.inject(Fault::CutLinks(Links::around(leader)));
    cluster.replace_disk(restored, old_disk);
    cluster.repair(crash);
    cluster.advance(5 * SECOND);
    assert!(!cluster.get_serving_nodes().contains(restored));
    assert!(cluster.get(&key, lagging).is_err());
    cluster.verify();
}

#[test]
fn outage_of_the_timestamp_service_causes_no_election() {
    let Fixture { mut cluster, .. } = create_fixture();
    let start = cluster.get_time();
    for node in NodeSet::MEMBERS.iter() {
        cluster.inject(Fault::Crash { node, is_power_loss: true });
    }
    cluster.advance(5 * SECOND);
    cluster.repair_all();
    cluster.advance(5 * SECOND);

    assert_eq!(cluster.count_raft_messages(REGION, start), 0);
    cluster.verify();
}

#[test]
fn clock_of_a_dead_member_still_outvotes_a_wrong_one() {
    let Fixture { mut cluster, .. } = create_fixture();
    let progress = start_consumer(&mut cluster);
    let leader = cluster.get_placement_leader().unwrap();
    let follower = (NodeSet::MEMBERS - leader).to_vec()[0];
    cluster.inject(Fault::Crash { node: follower, is_power_loss: true });
    cluster.inject(Fault::StepClock { node: leader, offset_ms: -3_600_000 });
    cluster.advance(5 * SECOND);

    assert!(get_lag(&cluster, &progress) < SECOND);
    cluster.verify();
}

#[test]
fn voter_with_a_hung_disk_does_not_prolong_an_election() {
    let Fixture { mut cluster, leader, followers: [hung, lagging] } = create_fixture();
    cluster.inject(Fault::HangDisk(hung));
    cluster.put(&get_key(REGION, 0), "new").unwrap();
    let cut = cluster.inject(Fault::CutLinks(Links::between(leader, [hung, lagging])));
    cluster.spawn(cluster.get_clients()[0], async |session| {
        session.put(get_key(REGION, 1), "uncommitted").await
    });
    cluster.advance(4 * SECOND);
    cluster.repair(cut);

    let start = cluster.get_time();
    cluster.put(&get_key(REGION, 0), "newer").unwrap();
    assert!(cluster.get_time() - start < SECOND);
    cluster.verify();
}

#[test]
fn candidate_does_not_hibernate_while_its_vote_is_unsynced() {
    let mut config = ClusterConfig::default();
    config.store_tuning.hibernation_delay = Duration::from_millis(10);
    let mut cluster = Cluster::new(config);
    cluster.advance(SECOND);
    cluster.inject(Fault::Crash { node: cluster.get_leader(REGION), is_power_loss: true });
    let candidate = cluster.wait_for_message(filters::CAMPAIGN_STARTS, 2 * SECOND).unwrap();
    let hang = cluster.inject(Fault::HangDisk(candidate.from));
    cluster.advance(Duration::from_millis(150));
    cluster.repair(hang);
    cluster.advance(Duration::from_millis(50));

    assert_eq!(cluster.get_leader(candidate.region.unwrap()), candidate.from);
    cluster.verify();
}

#[test]
fn leader_that_hears_no_acknowledgement_yields_also_with_one_follower_cut_off() {
    let Fixture { mut cluster, leader, followers } = create_fixture();
    cluster.inject(Fault::CutLinks(Links::between(leader, followers[0])));
    cluster.advance(2 * SECOND);
    let links = Links::one_way(followers[1], leader);
    cluster.inject(Fault::HoldMessages(links, filters::APPEND_ACCEPTANCES));

    cluster.put(&get_key(REGION, 0), "new").unwrap();
    assert!(cluster.get_coverage().get_count("store", "stalled_leaders") > 0);
    cluster.verify();
}

#[test]
fn placement_leader_with_a_hung_disk_resigns_also_with_one_follower_cut_off() {
    let Fixture { mut cluster, .. } = create_fixture();
    let progress = start_consumer(&mut cluster);
    let leader = cluster.get_placement_leader().unwrap();
    let follower = (NodeSet::MEMBERS - leader).to_vec()[0];
    cluster.inject(Fault::CutLinks(Links::between(leader, follower)));
    cluster.advance(2 * SECOND);
    cluster.inject(Fault::HangDisk(leader));
    cluster.advance(5 * SECOND);

    assert!(get_lag(&cluster, &progress) < SECOND);
    cluster.verify();
}
