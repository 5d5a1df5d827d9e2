//! The loss of a zone, with round trips between zones near their limit of 200 ms.

use std::time::Duration;

use futures::TryStreamExt;
use torpor_admin::ClusterChange;
use torpor_proto::{NodeId, RegionId};
use torpor_sim::{ClusterConfig, ConsumerOptions, Fault, Links, NodeSet, filters, get_key};

use crate::fixture::*;

pub fn get_zone(peer: NodeId) -> NodeSet {
    NodeSet::ALL.iter().filter(|node| is_same_zone(*node, peer)).collect()
}

pub fn create_distant_script(seed: u64, round_trip: Duration) -> Script {
    let mut script = Script::new(ClusterConfig { seed, ..create_config(3, 6) });
    for zone in script.get_stores().iter().map(get_zone) {
        script.inject(Fault::DelayLinks(Links::one_way(zone, NodeSet::ALL - zone), round_trip / 2));
    }
    script
}

/// Pauses the placement leader's zone under the load that `start_load` starts.
pub fn measure_zone_loss_lag(
    seed: u64,
    round_trip: Duration,
    start_load: impl Fn(&mut Script),
) -> Duration {
    let script = &mut create_distant_script(seed, round_trip);
    start_load(script);
    script.advance(13 * SECOND + seed as u32 % 16 * 130 * MILLISECOND);
    let zone = get_zone(script.get_placement_leader().unwrap());
    for node in (zone & (script.get_stores() | script.get_members())).iter() {
        script.inject(Fault::PauseProcess(node));
    }
    script.measure_max_lag(2 * MAX_LAG)
}

/// Between distant zones, a pre-vote takes longer than the difference between the members' timeouts.
#[test]
fn crossing_pre_votes_of_members_split_no_vote() {
    run_script(|script| {
        let leader = script.get_placement_leader().unwrap();
        let followers = script.get_members() - leader;
        let pre_votes = script.hold_messages(followers, followers, filters::MEMBER_MESSAGES);
        script.inject(Fault::Crash { node: leader, is_power_loss: true });
        script.advance(410 * MILLISECOND);

        script.repair(pre_votes);
        script.wait_until(40 * MILLISECOND, |script| script.get_placement_leader().is_some());
    });
}

#[test]
fn idle_regions_stay_fresh_if_a_distant_zone_fails() {
    for seed in 0..16 {
        let lag = measure_zone_loss_lag(seed, 190 * MILLISECOND, |_| {});
        assert!(lag < MAX_LAG, "the lag is {lag:?} with seed {seed}");
    }
}

/// The store in the failed member's zone then needs two round trips for a timestamp, and reports that it
/// has none, briefly, every 0.4 s.
#[test]
fn placement_failover_between_distant_zones_deposes_no_leader() {
    let list_leaders =
        |script: &mut Script| Vec::from_iter((1..=6).map(|id| script.find_leader(RegionId(id))));
    for seed in 0..8 {
        let script = &mut create_distant_script(seed, 200 * MILLISECOND);
        script.advance(8 * SECOND + seed as u32 * 130 * MILLISECOND);
        let expected_leaders = list_leaders(script);
        let placement_leader = script.get_placement_leader().unwrap();
        script.inject(Fault::PauseProcess(placement_leader));
        script.advance(4 * SECOND);
        assert_eq!(list_leaders(script), expected_leaders, "seed {seed}");
    }
}

pub fn start_cross_region_writers(script: &mut Script) {
    for (index, client) in script.get_clients().into_iter().cycle().take(12).enumerate() {
        script.start_loop(client, async move |session, iteration| {
            let get_region = |offset| RegionId(1 + ((index + iteration + offset) % 6) as u64);
            let keys = [0, 1 + iteration % 5].map(|offset| get_key(get_region(offset), index));
            session.commit(create_draft(&keys, iteration.to_string())).await.is_ok()
        });
    }
}

/// After the placement election, each lock needs a decision and a commit.
#[test]
fn feed_stays_fresh_if_a_distant_zone_fails_under_cross_region_transactions() {
    for seed in 0..100 {
        let lag = measure_zone_loss_lag(seed, 196 * MILLISECOND, start_cross_region_writers);
        assert!(lag < MAX_LAG, "the feed has stalled for {lag:?} with seed {seed}");
    }
}

/// This consumer has no time left to check its history after the stores have recovered.
#[test]
fn feed_stays_fresh_if_the_nodes_of_its_own_distant_zone_fail() {
    let start_load = |script: &mut Script| {
        let client = script.find_client(script.get_placement_leader().unwrap());
        let options = ConsumerOptions::default();
        script.progress = options.progress.clone();
        script.start_consumer(client, options);
        start_cross_region_writers(script);
    };
    let lags = (0..32).map(|seed| measure_zone_loss_lag(seed, 196 * MILLISECOND, start_load));
    let max_lag = lags.max().unwrap();
    assert!(max_lag < MAX_LAG, "the feed has stalled for {max_lag:?}");
}

/// Orders a merge every 3 s, while the source gets about 20 transactions a second.
fn check_merge_of_busy_region(is_cross_region: bool) {
    let script = &mut Script::new(create_config(3, 3));
    let placement_leader = script.get_placement_leader().unwrap();
    assert!(!is_same_zone(script.find_leader(NEXT_REGION).unwrap(), placement_leader));
    for zone in script.get_stores().iter().map(get_zone) {
        let links = Links::one_way(zone, NodeSet::ALL - zone);
        script.inject(Fault::DelayLinks(links, 95 * MILLISECOND));
    }
    for (index, client) in script.get_clients().into_iter().cycle().take(12).enumerate() {
        script.start_loop(client, async move |session, iteration| {
            let keys = [NEXT_REGION, RegionId(3)].map(|region| get_key(region, index));
            let keys = if is_cross_region { &keys[..] } else { &keys[..1] };
            session.commit(create_draft(keys, iteration.to_string())).await.is_ok()
        });
        script.advance(50 * MILLISECOND);
    }
    for _ in 0..5 {
        script.advance(3 * SECOND);
        if script.get_count("merges") > 0 {
            return;
        }
        script.start_merge();
    }
    panic!("no merge has committed, with {} rollbacks", script.get_count("merge_rollbacks"));
}

#[test]
fn busy_region_merges_between_distant_zones() {
    check_merge_of_busy_region(false);
}

#[test]
fn region_with_cross_region_transactions_merges_between_distant_zones() {
    check_merge_of_busy_region(true);
}

/// Returns a script at `round_trip` whose clients run about 20 transactions a second across `regions`.
fn start_busy_script(
    mut config: ClusterConfig,
    round_trip: Duration,
    regions: [RegionId; 2],
) -> Script {
    config.settings.is_balancing_enabled = false;
    let mut script = Script::new(config);
    for zone in script.get_stores().iter().map(get_zone) {
        script.inject(Fault::DelayLinks(Links::one_way(zone, NodeSet::ALL - zone), round_trip / 2));
    }
    for (index, client) in script.get_clients().into_iter().cycle().take(12).enumerate() {
        script.start_loop(client, async move |session, iteration| {
            let keys = regions.map(|region| get_key(region, index));
            session.commit(create_draft(&keys, iteration.to_string())).await.is_ok()
        });
        script.advance(50 * MILLISECOND);
    }
    script.advance(3 * SECOND);
    script
}

#[test]
fn feed_stays_fresh_if_a_store_fails_while_a_busy_region_merges_between_distant_zones() {
    for (store_index, step) in (0..3).flat_map(|index| (0..8).map(move |step| (index, step))) {
        let regions = [NEXT_REGION, RegionId(3)];
        let script = &mut start_busy_script(create_config(3, 3), 150 * MILLISECOND, regions);
        script.start_merge();
        script.advance(step * 250 * MILLISECOND);
        let store = script.get_stores().iter().nth(store_index).unwrap();
        script.inject(Fault::PauseProcess(store));
        let lag = script.measure_max_lag(2 * MAX_LAG);
        assert!(lag < MAX_LAG, "the lag is {lag:?} for store {store} at step {step}");
    }
}

/// An open bug: each step of a move waits until the locks leave the resolved timestamp under 750 ms late.
#[test]
#[should_panic(expected = "the move has not ended")]
fn region_with_cross_region_transactions_moves_promptly_between_distant_zones() {
    for seed in 0..12 {
        let config = ClusterConfig { seed, ..create_config(6, 3) };
        let script = &mut start_busy_script(config, 150 * MILLISECOND, [REGION, NEXT_REGION]);
        let from = script.get_replica_stores(REGION).iter().nth(seed as usize % 3).unwrap();
        let to = script.find_spare_store(from);
        for _ in 0..12 {
            if script.find_leader(REGION).is_some() && script.inspect_replica(REGION, to).is_none()
            {
                script.start_move(REGION, from);
            }
            script.advance(500 * MILLISECOND);
        }
        let has_ended =
            script.inspect_replica(REGION, to).is_some_and(|it| it.0.replica_move.is_none());
        assert!(has_ended, "the move has not ended within 6 s with seed {seed}");
    }
}

/// An open bug: a split waits for the same moment, which overlapping locks can leave out for a minute.
#[test]
#[should_panic(expected = "the split has not ended")]
fn region_with_many_cross_region_transactions_splits_promptly_between_distant_zones() {
    for seed in 0..60 {
        let config = ClusterConfig { seed, ..create_config(3, 6) };
        let script = &mut start_busy_script(config, 200 * MILLISECOND, [RegionId(5), RegionId(6)]);
        for (index, client) in script.get_clients().into_iter().cycle().take(120).enumerate() {
            script.start_loop(client, async move |session, iteration| {
                let get_region = |offset| RegionId(3 + ((index + iteration + offset) % 4) as u64);
                let mut keys = Vec::from_iter((0..3).map(|it| get_key(get_region(it), 20 + index)));
                keys.push(get_key(NEXT_REGION, index));
                keys.sort();
                session.commit(create_draft(&keys, iteration.to_string())).await.is_ok()
            });
            script.advance(37 * MILLISECOND);
        }
        script.advance(9 * SECOND);
        let (client, change) = (script.consumer, ClusterChange::Split(get_key(RegionId(3), 30)));
        let _split = script.spawn(client, async move |session| {
            session
                .get_admin_client()
                .follow_change(change, 10 * SECOND)
                .try_collect::<Vec<_>>()
                .await
        });
        script.advance(10 * SECOND);
        assert!(
            script.get_count("splits") > 0,
            "the split has not ended within 10 s with seed {seed}"
        );
    }
}
