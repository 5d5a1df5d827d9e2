//! Failovers that need more than one election: a missing voter, or a leader that is only impaired.

use std::time::Duration;

use torpor_proto::NodeId;
use torpor_sim::{Fault, Links, NodeSet, filters};

use crate::fixture::*;
use crate::region_changes::CHILD;

impl Script {
    /// Splits `REGION` while `store` is cut off, and lets the leader drop the split's entry.
    pub fn split_without(&mut self, store: NodeId) {
        let cut = self.cut_links(store, self.get_stores());
        self.advance(2 * SECOND);
        self.start_split();
        self.advance(3 * SECOND);
        self.repair(cut);
    }
}

#[test]
fn store_with_a_full_disk_creates_a_voter_only_when_the_majority_needs_it() {
    run_script(|script| {
        let (leader, [full, _]) = script.get_roles();
        script.inject(Fault::FillDisk(full));
        script.split_without(full);
        script.advance(4 * SECOND);
        assert!(script.inspect_replica(CHILD, full).is_none());

        script.cut_power(leader);
        assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG);
        assert!(script.inspect_replica(CHILD, full).is_some());
    });
}

#[test]
fn leadership_does_not_return_at_once_to_a_leader_whose_appends_are_held() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        script.hold_messages(leader, followers, filters::APPENDS);
        script.start_put("new");
        let successor = script.wait_for_new_leader(MAX_LAG);

        let transfer_count = script.get_count("transfers");
        script.advance(4 * SECOND);
        assert_eq!(script.get_count("transfers"), transfer_count);
        assert_eq!(script.find_leader(REGION), Some(successor));
    });
}

#[test]
fn leader_that_receives_few_checks_is_replaced() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        script.inject(Fault::DegradeLinks {
            links: Links::one_way(followers, leader),
            loss_percent: 60,
            max_delay: Duration::ZERO,
            is_reordering: false,
        });
        script.wait_for_new_leader(MAX_LAG);
    });
}

#[test]
fn follower_without_timestamps_replaces_a_leader_with_a_hung_disk() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        script.cut_links(followers, NodeSet::MEMBERS);
        script.inject(Fault::HangDisk(leader));
        script.start_put("new");
        script.wait_for_new_leader(MAX_LAG);
    });
}
