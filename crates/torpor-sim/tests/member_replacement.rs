//! Scripted replacements of placement members.

use std::time::Duration;

use torpor_proto::{NodeId, RegionId};
use torpor_sim::{
    Cluster, ClusterConfig, ConsumerOptions, Fault, Links, NodeSet, filters, get_key,
};

const SECOND: Duration = Duration::from_secs(1);

fn create_cluster() -> Cluster {
    let mut cluster = Cluster::new(ClusterConfig::default());
    cluster.start_consumer(cluster.get_clients()[3], ConsumerOptions::default());
    cluster.put(&get_key(RegionId(1), 0), "old").unwrap();
    cluster.advance(3 * SECOND);
    cluster
}

fn wait_for_replacement(cluster: &mut Cluster) {
    let deadline = cluster.get_time() + 10 * SECOND;
    let has_ended = cluster.run_until(deadline, |cluster| !cluster.is_replacing_member());
    assert!(has_ended, "{}members {:?}", cluster.take_trace(), cluster.get_members());
}

fn replace_member(cluster: &mut Cluster, member: NodeId) -> NodeId {
    let joining = cluster.start_member_replacement(member);
    let successor = cluster.finish_member_join(joining);
    wait_for_replacement(cluster);
    successor
}

/// Checks that a write commits while `successor` is one of the only two members that run.
fn check_successor_votes(mut cluster: Cluster, predecessor: NodeId, successor: NodeId) {
    let survivors = NodeSet::MEMBERS - predecessor;
    assert_eq!(cluster.get_members(), survivors | successor);
    cluster.advance(2 * SECOND);
    cluster.inject(Fault::Crash { node: survivors.to_vec()[0], is_power_loss: true });
    cluster.put(&get_key(RegionId(1), 0), "new").unwrap();
    cluster.verify();
}

/// Cuts the power of the chosen members after the first message between members, in the next run
/// after the second, and so on until the replacement ends before the crash.
fn crash_at_each_step(replaces_leader: bool, choose_targets: fn([NodeId; 3]) -> NodeSet) {
    for step_count in 0.. {
        let mut cluster = create_cluster();
        let leader = cluster.get_placement_leader().unwrap();
        let follower = (NodeSet::MEMBERS - leader).to_vec()[0];
        let predecessor = if replaces_leader { leader } else { follower };
        let joining = cluster.start_member_replacement(predecessor);
        let successor = cluster.finish_member_join(joining);
        for _ in 0..step_count {
            cluster.wait_for_message(filters::MEMBER_MESSAGES, SECOND).unwrap();
        }
        if !cluster.is_replacing_member() {
            return assert!(step_count > 10, "the replacement took only {step_count} messages");
        }
        let leader = cluster.get_placement_leader().unwrap_or(follower);
        for node in choose_targets([leader, predecessor, successor]).iter() {
            cluster.inject(Fault::Crash { node, is_power_loss: true });
        }
        cluster.advance(SECOND);
        cluster.repair_all();
        wait_for_replacement(&mut cluster);
        check_successor_votes(cluster, predecessor, successor);
    }
}

#[test]
fn replacement_survives_a_crash_of_the_leader_at_each_step() {
    crash_at_each_step(false, |[leader, ..]| leader.into());
    crash_at_each_step(true, |[leader, ..]| leader.into());
}

#[test]
fn replacement_survives_a_crash_of_the_predecessor_at_each_step() {
    crash_at_each_step(false, |[_, predecessor, _]| predecessor.into());
}

#[test]
fn replacement_survives_a_crash_of_the_successor_at_each_step() {
    crash_at_each_step(true, |[.., successor]| successor.into());
}

#[test]
fn replacement_survives_a_crash_of_all_members_at_each_step() {
    crash_at_each_step(true, |[.., successor]| NodeSet::MEMBERS | successor);
}

#[test]
fn member_with_an_old_or_empty_disk_rejoins_under_a_new_identity() {
    for is_empty in [false, true] {
        let mut cluster = create_cluster();
        let lost = cluster.get_placement_leader().unwrap();
        let disk = if is_empty { cluster.create_empty_disk() } else { cluster.copy_disk(lost) };
        cluster.advance(3 * SECOND);
        cluster.replace_disk(lost, disk);
        let joining = cluster.start_member_rejoin(lost);
        let successor = cluster.finish_member_join(joining);
        wait_for_replacement(&mut cluster);
        check_successor_votes(cluster, lost, successor);
    }
}

#[test]
fn stores_and_clients_follow_the_replacement_of_every_member() {
    let mut cluster = create_cluster();
    for founder in NodeSet::MEMBERS.iter() {
        replace_member(&mut cluster, founder);
        cluster.advance(SECOND);
    }
    assert!((cluster.get_serving_nodes() & NodeSet::MEMBERS).is_empty());
    cluster.put(&get_key(RegionId(2), 0), "new").unwrap();
    cluster.verify();
}

#[test]
fn store_that_was_isolated_while_every_member_was_replaced_finds_the_new_ones() {
    let mut cluster = create_cluster();
    let store = cluster.get_leader(RegionId(1));
    let isolation = cluster.inject(Fault::CutLinks(Links::around(store)));
    for founder in NodeSet::MEMBERS.iter() {
        replace_member(&mut cluster, founder);
        cluster.advance(SECOND);
    }
    cluster.repair(isolation);
    cluster.advance(15 * SECOND);

    assert_eq!(cluster.get_leader(RegionId(1)), store, "leadership returns to a healthy store");
    cluster.verify();
}

#[test]
fn store_without_a_feed_finds_the_successors_of_all_members() {
    for extra_seconds in 0..5 {
        let mut cluster = Cluster::new(ClusterConfig::default());
        let store = cluster.get_leader(RegionId(1));
        let isolation = cluster.inject(Fault::CutLinks(Links::around(store)));
        for founder in NodeSet::MEMBERS.iter() {
            replace_member(&mut cluster, founder);
            cluster.advance(SECOND);
        }
        cluster.advance(extra_seconds * SECOND);
        cluster.repair(isolation);
        // Its probation takes 5 s of these.
        cluster.advance(7 * SECOND);

        assert_eq!(cluster.get_leader(RegionId(1)), store, "leadership returns to a healthy store");
        cluster.verify();
    }
}

#[test]
fn store_finds_the_successors_although_its_nearest_member_is_stale() {
    let mut cluster = Cluster::new(ClusterConfig::default());
    let founders = NodeSet::MEMBERS.to_vec();
    let stale_member = founders[0];
    cluster.inject(Fault::CutLinks(Links::one_way(NodeSet::MEMBERS - stale_member, stale_member)));
    cluster.advance(2 * SECOND);
    for &founder in &founders[..2] {
        replace_member(&mut cluster, founder);
        cluster.advance(10 * SECOND);
    }
    let list_leaders = |cluster: &Cluster| [1, 2, 3].map(|id| cluster.get_leader(RegionId(id)));
    let expected_leaders = list_leaders(&cluster);

    cluster.inject(Fault::Crash { node: founders[2], is_power_loss: true });
    cluster.advance(3 * SECOND);
    assert_eq!(list_leaders(&cluster), expected_leaders);
    cluster.verify();
}

#[test]
fn request_to_members_that_have_all_been_replaced_reaches_their_successors() {
    let mut cluster = create_cluster();
    for founder in NodeSet::MEMBERS.iter() {
        replace_member(&mut cluster, founder);
        cluster.advance(SECOND);
    }
    let idle_client = cluster.get_clients()[1];
    let status = cluster
        .execute(idle_client, async |session| session.get_router().get_status(10 * SECOND).await);

    assert!(cluster.get_members().contains(status.unwrap().placement_leader.unwrap()));
    cluster.verify();
}

#[test]
fn leader_that_is_being_replaced_keeps_leading_while_another_member_is_down() {
    let mut cluster = create_cluster();
    let leader = cluster.get_placement_leader().unwrap();
    let joining = cluster.start_member_replacement(leader);
    cluster.finish_member_join(joining);
    let follower = (NodeSet::MEMBERS - leader).to_vec()[0];
    cluster.inject(Fault::Crash { node: follower, is_power_loss: true });

    wait_for_replacement(&mut cluster);
    cluster.put(&get_key(RegionId(1), 0), "new").unwrap();
    cluster.verify();
}

#[test]
fn client_that_suspects_every_store_reaches_the_successors_of_all_members() {
    let mut cluster = create_cluster();
    let client = cluster.get_clients()[1];
    let cut = cluster.inject(Fault::CutLinks(Links::between(client, cluster.get_stores())));
    let result = cluster
        .execute(client, async |session| session.get_router().get_timestamp(3 * SECOND).await);
    assert!(result.is_err());
    cluster.advance(SECOND);
    cluster.repair(cut);
    for founder in NodeSet::MEMBERS.iter() {
        replace_member(&mut cluster, founder);
        cluster.advance(SECOND);
    }
    let status =
        cluster.execute(client, async |session| session.get_router().get_status(10 * SECOND).await);

    assert!(cluster.get_members().contains(status.unwrap().placement_leader.unwrap()));
    cluster.verify();
}
