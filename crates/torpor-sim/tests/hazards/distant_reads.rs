//! Fresh reads behind the writes of their region, with round trips between zones near their limit.

use std::time::Duration;

use torpor_routing::ReadOptions;
use torpor_sim::{Fault, Links, NodeSet, get_key};

use crate::distant_zones::get_zone;
use crate::fixture::*;

/// Gets a key that is written 20 times a second, at the leader and at a follower.
fn count_refused_reads(round_trip: Duration, is_zone_down: bool) -> u64 {
    let script = &mut Script::new(create_config(3, 3));
    let placement_leader = script.get_placement_leader().unwrap();
    let is_distant = |store| !is_same_zone(store, placement_leader);
    let mut regions = (1..=3).map(torpor_proto::RegionId);
    let region = regions.find(|it| script.find_leader(*it).is_some_and(is_distant)).unwrap();
    let (key, leader) = (get_key(region, 0), script.find_leader(region).unwrap());
    let mut followers = (script.get_stores() - leader).to_vec();
    followers.sort_by_key(|store| is_distant(*store));
    if is_zone_down {
        for node in (get_zone(followers[1]) & (script.get_stores() | script.get_members())).iter() {
            script.cut_power(node);
        }
    }
    for zone in script.get_stores().iter().map(get_zone) {
        script.inject(Fault::DelayLinks(Links::one_way(zone, NodeSet::ALL - zone), round_trip / 2));
    }
    script.advance(5 * SECOND);
    let client = script.find_client(leader);
    let readers = [leader, followers[0]].map(|store| {
        let (key, options) =
            (key.clone(), ReadOptions { store: Some(store), ..Default::default() });
        script.start_loop(client, async move |session, _| {
            session.get(key.clone(), options).await.is_ok()
        })
    });
    for index in 0..300 {
        let draft = create_draft(std::slice::from_ref(&key), index.to_string());
        script.spawn(client, async |session| session.commit(draft).await);
        script.advance(50 * MILLISECOND);
    }
    assert!(readers.iter().all(|reader| reader.success_count.get() > 0));
    script.get_count("reads_refused")
}

/// A refused get would start again behind later writes, and never get closer.
#[test]
fn get_of_a_busy_key_is_not_refused_between_distant_zones() {
    for round_trip_ms in [40, 98, 150, 196] {
        for is_zone_down in [false, true] {
            let refusal_count = count_refused_reads(round_trip_ms * MILLISECOND, is_zone_down);
            assert_eq!(refusal_count, 0, "at {round_trip_ms} ms, is_zone_down={is_zone_down}");
        }
    }
}
