//! Failovers that need more than one election: a missing voter, or a leader that is only impaired.

use std::time::Duration;

use torpor_proto::message::NodeMessage;
use torpor_proto::{NodeId, RegionId};
use torpor_sim::{ClusterConfig, Fault, Links, MessageFilter, NodeSet, Property, filters, get_key};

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

/// The pre-votes of all regions take the workers longer than a campaign waits for its answers.
#[test]
fn campaigns_that_saturate_the_workers_elect_every_region() {
    const REGION_COUNT: u64 = 3000;
    let mut config = ClusterConfig { worker_counts: vec![1; 3], ..create_config(3, REGION_COUNT) };
    config.store_tuning.hibernation_delay = 4 * SECOND;
    let script = &mut Script::new(config);
    let regions = (1..=REGION_COUNT).map(RegionId);
    let regions =
        Vec::from_iter(regions.filter(|it| script.find_leader(*it) == Some(script.leader)));
    for chunk in regions.chunks(100) {
        chunk.iter().for_each(|region| _ = script.start_commit(&[get_key(*region, 0)], "new"));
        script.advance(20 * MILLISECOND);
    }
    script.advance(SECOND / 2);
    script.set_cpu_slowdown(256);
    script.cut_power(script.leader);

    script.advance(MAX_LAG);
    script.wait_until(30 * SECOND, |script| script.get_lag() < SECOND);
    assert!(script.get_count("campaigns") < 5 * regions.len() as u64);
    assert_eq!(script.get_count("stalled_leaders"), 0);
    script.set_cpu_slowdown(1);
    // The lag bound assumes that the nodes get CPU time.
    script.run_checkers_except(&[Property::ResolvedFreshness]);
}

/// Both followers are a healthy majority, so the cut must not extend the leader's timeouts.
#[test]
fn stalled_leader_that_is_cut_from_one_follower_is_replaced_without_delay() {
    let config = ClusterConfig { worker_counts: vec![1; 3], ..ClusterConfig::default() };
    let stall_timeout = config.store_tuning.get_stall_timeout();
    run_script_with_config(config, |script| {
        let (leader, [cut_follower, _]) = script.get_roles();
        script.cut_links(leader, cut_follower);
        script.advance(2 * SECOND);
        assert_eq!(script.find_leader(REGION), Some(leader));
        script.inject(Fault::PauseWorker { store: leader, worker_index: 0 });
        let lag = script.measure_max_lag(2 * MAX_LAG);
        assert!(lag < 2 * stall_timeout, "the lag is {lag:?}");
    });
}

/// Such campaigns would count toward `max_campaigns`, and delay the regions that have a majority.
#[test]
fn voter_does_not_campaign_while_both_other_stores_are_stalled() {
    run_script_with_config(create_config(3, 6), |script| {
        for store in [script.leader, script.followers[0]] {
            for worker_index in 0..2 {
                script.inject(Fault::PauseWorker { store, worker_index });
            }
        }
        script.advance(MAX_LAG);
        let campaign_count = script.get_count("campaigns");
        script.advance(MAX_LAG);
        assert_eq!(script.get_count("campaigns"), campaign_count);

        script.repair_all();
        script.put_value("new");
    });
}

fn is_message_of_parity(message: &NodeMessage, parity: u64) -> bool {
    matches!(message, NodeMessage::Region(it) if it.region.0 % 2 == parity)
}

/// Each follower lacks the last write of half of the regions, and its campaigns for those are refused.
#[test]
fn refused_campaigns_do_not_delay_those_that_can_succeed() {
    let mut config = ClusterConfig { worker_counts: vec![1; 3], ..create_config(3, 150) };
    config.store_tuning.max_campaigns = 1;
    run_script_with_config(config, |script| {
        let (leader, [first, second]) = script.get_roles();
        let even = MessageFilter { name: "EVEN", matches: |it| is_message_of_parity(it, 0) };
        let odd = MessageFilter { name: "ODD", matches: |it| is_message_of_parity(it, 1) };
        script.hold_messages(leader, first, even);
        script.hold_messages(leader, second, odd);
        let regions = (1..=150).map(RegionId).filter(|it| script.find_leader(*it) == Some(leader));
        for region in Vec::from_iter(regions) {
            script.put(&get_key(region, 0), "new").unwrap();
        }
        script.cut_power(leader);
        let lag = script.measure_max_lag(2 * MAX_LAG);
        assert!(lag < FAILOVER_TIMEOUT, "the lag is {lag:?}");
    });
}
