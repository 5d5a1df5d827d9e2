//! Splits, merges, membership changes and snapshots, and the hazards of the other files that need one.

use std::cell::Cell;

use torpor_proto::region::{MovePhase, RegionAction, RegionCommand, RegionDescriptor};
use torpor_proto::{NodeId, RegionId};
use torpor_routing::Freshness::Fresh;
use torpor_sim::{Fault, FaultId, Links, filters, get_key};

use crate::feed::interrupt_catch_up;
use crate::fixture::*;

/// The placement service never assigns this ID.
pub const CHILD: RegionId = RegionId(1 << 40);
/// The index of the first key of `CHILD`.
pub const SPLIT_KEY_INDEX: usize = 4;

impl Script {
    /// Returns the descriptor that the leader of `region` has applied.
    pub fn get_descriptor(&self, region: RegionId) -> RegionDescriptor {
        self.inspect_replica(region, self.find_leader(region).unwrap()).unwrap().0
    }

    pub fn send_action(&mut self, region: RegionId, action: RegionAction) {
        let (leader, epoch) =
            (self.find_leader(region).unwrap(), self.get_descriptor(region).epoch);
        self.send_command(leader, RegionCommand { region, epoch, action });
    }

    pub fn start_split(&mut self) {
        self.start_split_of(REGION);
    }

    pub fn start_split_of(&mut self, region: RegionId) {
        let key = get_key(region, SPLIT_KEY_INDEX);
        self.send_action(region, RegionAction::Split { key, child: CHILD });
    }

    /// Starts merging `NEXT_REGION` into `REGION`.
    pub fn start_merge(&mut self) {
        let leader = self.find_leader(REGION).unwrap();
        let source = Box::new(self.inspect_replica(NEXT_REGION, leader).unwrap().0);
        self.send_action(REGION, RegionAction::Merge { source });
    }

    pub fn merge_regions(&mut self) {
        self.start_merge();
        self.wait_for_count("merges", SECOND);
    }

    /// Returns the other store in the zone of `store`, in a cluster of six.
    pub fn find_spare_store(&self, store: NodeId) -> NodeId {
        (self.get_stores() - store).iter().find(|other| is_same_zone(*other, store)).unwrap()
    }

    /// Returns the store that the replica moves to.
    pub fn start_move(&mut self, region: RegionId, from: NodeId) -> NodeId {
        let to = self.find_spare_store(from);
        self.send_action(region, RegionAction::Move { from, to });
        to
    }

    #[track_caller]
    pub fn wait_for_move(&mut self, region: RegionId, to: NodeId) {
        self.wait_until(2 * MAX_LAG, |script| {
            let descriptor = script.inspect_replica(region, to).map(|replica| replica.0);
            descriptor.is_some_and(|it| it.replica_move.is_none())
        });
    }

    pub fn get_move_phase(&self, store: NodeId) -> Option<MovePhase> {
        Some(self.inspect_replica(REGION, store)?.0.replica_move?.phase)
    }

    /// Merges while `store` takes part up to its report, and then misses the target's decision.
    pub fn merge_without_telling(&mut self, store: NodeId) -> FaultId {
        self.start_merge();
        while self.expect_message(filters::MERGE_REPORTS).from != store {}
        let held = self.hold_messages(self.get_stores(), store, MESSAGES_OF_REGION);
        self.wait_for_count("merges", SECOND);
        held
    }
}

#[test]
fn idle_region_whose_leader_is_removed_gets_a_new_one_unprompted() {
    run_script_with_config(create_config(6, 3), |script| {
        let leader = script.leader;
        let to = script.start_move(REGION, leader);
        assert!(script.measure_max_lag(5 * SECOND) < SECOND);

        assert!(script.inspect_replica(REGION, leader).is_none());
        assert!(script.get_descriptor(REGION).find_peer(to).is_some());
        assert!(script.is_hibernated(REGION));
    });
}

#[test]
fn leader_that_has_not_applied_a_split_serves_no_key_of_the_child() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        script.key = get_key(REGION, SPLIT_KEY_INDEX);
        script.put_value("old");
        assert_eq!(script.read_value(leader, Fresh).unwrap(), "old");
        script.hold_messages(followers, leader, ALL_BUT_READS);
        script.start_split();
        script.expect_message(filters::APPEND_ACCEPTANCES);
        script.hold_messages(leader, followers, ALL_BUT_READS);
        script.depose_leader();

        assert!(script.find_leader(CHILD).is_some());
        assert!(script.inspect_replica(CHILD, leader).is_none());
        assert_eq!(script.read_value(leader, Fresh), None);
    });
}

#[test]
fn source_leader_that_has_not_applied_a_merge_serves_none_of_its_keys() {
    run_script(|script| {
        let source_leader = script.find_leader(NEXT_REGION).unwrap();
        script.key = get_key(NEXT_REGION, 0);
        script.put_value("old");
        assert_eq!(script.read_value(source_leader, Fresh).unwrap(), "old");
        // The other stores keep their source replicas, which answer for their terms.
        let other = (script.get_stores() - source_leader - script.leader).to_vec()[0];
        script.start_merge();
        let mut reporters = vec![source_leader, other];
        while !reporters.is_empty() {
            let reporter = script.expect_message(filters::MERGE_REPORTS).from;
            reporters.retain(|store| *store != reporter);
        }
        script.hold_messages(script.leader, source_leader, MESSAGES_OF_REGION);
        script.wait_for_count("merges", SECOND);
        let commit_ts = script.put_value("new");

        assert_eq!(script.read_value(source_leader, Fresh), None);
        let status = script.get_status(NEXT_REGION, source_leader);
        assert!(status.leader == Some(source_leader) && status.resolved_ts < commit_ts);
    });
}

#[test]
fn first_commit_after_a_merge_is_above_what_the_source_published() {
    for keys in
        [vec![get_key(NEXT_REGION, 0)], vec![get_key(NEXT_REGION, 0), get_key(RegionId(3), 0)]]
    {
        run_script(|script| {
            script.start_merge();
            let published_ts = Cell::default();
            script.wait_until(SECOND, |script| {
                published_ts.set(script.get_max_resolved_ts(NEXT_REGION).max(published_ts.get()));
                script.get_count("merges") > 0
            });
            let commit = script.start_commit(&keys, "new");
            assert!(script.wait_for_commit(commit) > published_ts.get());
        });
    }
}

#[test]
fn follower_in_an_older_epoch_still_confirms_the_leader() {
    run_script_with_config(create_config(6, 3), |script| {
        let (leader, [lagging, silent]) = script.get_roles();
        script.cut_power(script.find_spare_store(silent));
        script.hold_messages(leader, lagging, filters::APPENDS);
        script.start_move(REGION, silent);
        script.wait_until(SECOND, |script| script.get_move_phase(leader).is_some());
        script.hold_messages(silent, leader, filters::CHECKS);
        script.advance(4 * SECOND);

        assert_eq!(script.get_move_phase(lagging), None);
        assert!(script.get_age(script.get_resolved_ts(leader)) < SECOND);
    });
}

#[test]
fn replica_that_is_cut_from_its_leader_during_a_merge_becomes_silent() {
    run_script(|script| {
        let (leader, [follower, _]) = script.get_roles();
        script.start_merge();
        while script.expect_message(filters::MERGE_REPORTS).from != follower {}
        script.cut_links(leader, follower);
        script.advance(3 * SECOND);
        let start_time = script.get_time();
        script.advance(3 * SECOND);
        assert_eq!(script.count_raft_messages(REGION, start_time), 0);
    });
}

/// A source with a lock does not freeze, and a merge needs all three stores. So both attempts roll back.
#[test]
fn merge_of_a_locked_region_or_with_an_absent_store_rolls_back_and_stalls_nothing() {
    run_script(|script| {
        let decisions = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        let keys = [get_key(NEXT_REGION, 0), get_key(RegionId(3), 0)];
        let commit = script.start_commit(&keys, "locked");
        script.expect_message(filters::COMMIT_DECISION_REQUESTS);
        script.start_merge();
        script.wait_for_count("merge_rollbacks", SECOND);
        script.repair(decisions);
        script.wait_for_commit(commit);
        assert!(script.measure_max_lag(2 * SECOND) < MAX_LAG);

        let crash = script.cut_power(script.followers[0]);
        script.start_merge();
        assert!(script.measure_max_lag(4 * SECOND) < MAX_LAG);
        assert_eq!((script.get_count("merge_rollbacks"), script.get_count("merges")), (2, 0));

        script.repair(crash);
        script.advance(2 * SECOND);
        script.merge_regions();
        assert!(script.measure_max_lag(2 * SECOND) < SECOND);
        assert!(
            script.get_stores().iter().all(|it| script.inspect_replica(NEXT_REGION, it).is_none())
        );
    });
}

#[test]
fn split_or_merge_during_catch_up_leaves_no_gap() {
    interrupt_catch_up(|script| {
        script.start_split();
        script.wait_for_count("splits", SECOND);
    });
    interrupt_catch_up(Script::merge_regions);
}

#[test]
fn slow_peer_does_not_take_an_abandoned_merge_for_the_next_one() {
    run_script(|script| {
        let source_leader = script.find_leader(NEXT_REGION).unwrap();
        let slow = (script.get_stores() - source_leader - script.leader).to_vec()[0];
        script.key = get_key(NEXT_REGION, 0);
        // Its report of the first freeze stays in the network, and its source replica stays frozen.
        let reports = script.hold_messages(slow, script.leader, filters::MERGE_REPORTS);
        script.start_merge();
        while script.expect_message(filters::MERGE_REPORTS).from != slow {}
        let inbound = script.hold_messages(script.get_stores(), slow, MESSAGES_OF_NEXT_REGION);
        script.wait_for_count("merge_rollbacks", SECOND);
        script.put_value("between");
        script.advance(SECOND);

        script.start_merge();
        script.advance(100 * MILLISECOND);
        script.repair(reports);
        script.wait_for_count("merge_rollbacks", SECOND);
        assert_eq!(script.get_count("merges"), 0);

        script.repair(inbound);
        script.advance(2 * SECOND);
        script.merge_regions();
        script.advance(SECOND);
        assert_eq!(script.read_value(slow, Fresh).unwrap(), "between");
    });
}

#[test]
fn crash_at_each_step_of_a_snapshot_after_a_merge_recovers_under_another_leader() {
    for step in ["replicas_discarded", "snapshot_chunks", "replicas_created"] {
        run_script_with_config(create_snapshot_config(), |script| {
            let (leader, [lagging, _]) = script.get_roles();
            script.put(&get_key(NEXT_REGION, 0), "source").unwrap();
            let held = script.merge_without_telling(lagging);
            let cut = script.make_snapshot_necessary(lagging);
            script.repair(held);
            script.repair(cut);
            script.wait_for_count(step, 2 * MAX_LAG);

            for node in [lagging, leader] {
                let crash = script.cut_power(node);
                script.repair(crash);
            }
            script.advance(8 * SECOND);
            assert!(script.get_count("elections") > 0);
            assert!(script.inspect_replica(NEXT_REGION, lagging).is_none());
            assert_eq!(script.get(&get_key(NEXT_REGION, 0), lagging).unwrap().unwrap(), "source");
            assert_eq!(script.read_value(lagging, Fresh).unwrap(), "new");
        });
    }
}

#[test]
fn delayed_split_leaves_no_replica_of_a_child_that_has_voted_and_moved_away() {
    run_script_with_config(create_config(6, 3), |script| {
        let (leader, [delayed, current]) = script.get_roles();
        let held = script.hold_messages(script.get_stores(), delayed, MESSAGES_OF_REGION);
        script.start_split();
        script.put(&get_key(REGION, SPLIT_KEY_INDEX), "child").unwrap();
        script.wait_for_count("snapshots_blocked", MAX_LAG);
        script.send_action(CHILD, RegionAction::PreferLeader(current));
        script.wait_until(MAX_LAG, |script| script.find_leader(CHILD) == Some(current));
        script.advance(100 * MILLISECOND);
        let to = script.start_move(CHILD, delayed);
        script.wait_for_move(CHILD, to);
        assert!(script.inspect_replica(CHILD, delayed).is_none());

        script.repair(held);
        script.wait_until(SECOND, |script| script.inspect_replica(CHILD, delayed).is_some());
        script.wait_until(10 * SECOND, |script| script.inspect_replica(CHILD, delayed).is_none());
        let get_range = |store| script.inspect_replica(REGION, store).unwrap().0.range;
        assert_eq!(get_range(delayed), get_range(leader));
    });
}

#[test]
fn leader_that_crashes_in_consecutive_changes_is_replaced_despite_a_peer_in_the_old_configuration()
{
    for phase in [MovePhase::Learning, MovePhase::Joint, MovePhase::Leaving] {
        run_script_with_config(create_config(6, 3), |script| {
            let (leader, [lagging, moved]) = script.get_roles();
            let cut = script.inject(Fault::CutLinks(Links::one_way(leader, lagging)));
            let first_target = script.start_move(REGION, moved);
            script.wait_for_move(REGION, first_target);
            script.advance(SECOND);
            script.start_move(REGION, first_target);
            script.wait_until(5 * MAX_LAG, |script| script.get_move_phase(leader) == Some(phase));
            let (stale, _) = script.inspect_replica(REGION, lagging).unwrap();
            assert!(stale.find_peer(first_target).is_none());

            script.cut_power(leader);
            script.repair(cut);
            script.wait_for_new_leader(MAX_LAG);
            script.put_value("new");
            let stores = script.get_stores().iter();
            let replicas = stores.filter_map(|store| script.inspect_replica(REGION, store));
            assert_eq!(replicas.filter(|(_, it)| it.leader == Some(it.store)).count(), 1);
        });
    }
}

#[test]
fn acknowledged_snapshot_survives_a_power_loss() {
    run_script_with_config(create_snapshot_config(), |script| {
        let (leader, [follower, other]) = script.get_roles();
        let cut = script.make_snapshot_necessary(follower);
        script.repair(cut);
        script.wait_until(SECOND, |script| !script.is_behind(follower));
        while script.expect_message(filters::APPEND_ACCEPTANCES).region != Some(REGION) {}
        let applied_index = script.get_status(REGION, follower).applied_index;
        script.cut_links(follower, [leader, other]);
        script.restart_node(follower);

        assert_eq!(script.get_status(REGION, follower).applied_index, applied_index);
    });
}

#[test]
fn snapshot_of_a_new_leader_overlaps_that_of_the_old_one() {
    run_script_with_config(create_snapshot_config(), |script| {
        let (leader, [follower, other]) = script.get_roles();
        let cut = script.make_snapshot_necessary(follower);
        script.repair(cut);
        script.wait_for_count("snapshot_chunks", SECOND);
        let old_chunks = script.hold_messages(leader, follower, filters::SNAPSHOT_CHUNKS);
        script.send_action(REGION, RegionAction::PreferLeader(other));
        assert_eq!(script.wait_for_new_leader(MAX_LAG), other);
        script.put_value("newer");
        while script.expect_message(filters::SNAPSHOT_CHUNKS).from != other {}
        assert!(script.is_behind(follower));

        script.repair(old_chunks);
        script.advance(SECOND);
        assert_eq!(script.read_value(follower, Fresh).unwrap(), "newer");
    });
}

/// Each side has two of the four voters, and so no majority.
#[test]
fn joint_configuration_that_is_cut_in_halves_commits_nothing_until_the_repair() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [outgoing, other]) = script.get_roles();
        let incoming = script.start_move(REGION, outgoing);
        script.wait_until(MAX_LAG, |it| it.get_move_phase(leader) == Some(MovePhase::Joint));
        let cut = script.cut_links([leader, outgoing], [other, incoming]);
        let write = script.start_put("new");
        script.advance(2 * SECOND);
        assert!(!write.has_ended());
        assert!(script.get_age(script.get_max_resolved_ts(REGION)) >= 2 * SECOND);

        script.repair(cut);
        script.wait_until(FAILOVER_TIMEOUT, |script| script.get_lag() < SECOND);
        script.wait_for_commit(write);
        script.wait_for_move(REGION, incoming);
    });
}
