//! A commit waits for its last voter or for a certification, whichever is faster.

use std::time::Duration;

use torpor_sim::{ClusterConfig, Fault, Links, NodeSet};

use crate::fixture::*;

const PUT_COUNT: u32 = 100;

/// Returns the mean latency of a put after `inject_fault`, and the certifications of all puts.
fn measure_puts(inject_fault: impl FnOnce(&mut Script)) -> (Duration, u64) {
    let mut script = Script::new(ClusterConfig::default());
    inject_fault(&mut script);
    script.advance(MAX_LAG);
    script.put_value("first");
    let (start_time, first_count) = (script.get_time(), script.get_count("certification_requests"));
    (0..PUT_COUNT).for_each(|_| _ = script.put_value("new"));
    let latency = (script.get_time() - start_time) / PUT_COUNT;
    let certification_count = script.get_count("certification_requests") - first_count;
    script.run_checkers();
    (latency, certification_count)
}

fn delay_follower(script: &mut Script) {
    let links = Links::one_way(script.followers[0], script.leader);
    script.inject(Fault::DelayLinks(links, 30 * MILLISECOND));
}

#[test]
fn slow_follower_or_lost_zone_costs_a_commit_only_its_certification() {
    let (healthy_latency, certification_count) = measure_puts(|_| {});
    assert_eq!(certification_count, 0);
    let (certified_latency, _) = measure_puts(|script| _ = script.cut_power(script.followers[0]));
    let (slow_latency, _) = measure_puts(delay_follower);
    let (zone_latency, _) = measure_puts(|script| {
        let nodes = (script.get_members() | script.get_stores()).iter();
        let zone = NodeSet::from_iter(nodes.filter(|it| is_same_zone(*it, script.followers[0])));
        zone.iter().for_each(|node| _ = script.cut_power(node));
    });
    println!("{healthy_latency:?} {certified_latency:?} {slow_latency:?} {zone_latency:?}");
    assert!(slow_latency < certified_latency + MILLISECOND);
    // The commit of the placement service then needs a certification too.
    assert!(zone_latency < certified_latency + (certified_latency - healthy_latency));
}

#[test]
fn certifications_end_once_the_slow_follower_has_recovered() {
    let (_, certification_count) = measure_puts(|script| {
        delay_follower(script);
        (0..10).for_each(|_| _ = script.put_value("slow"));
        script.repair_all();
    });
    assert_eq!(certification_count, 0);
}

#[test]
fn first_entries_of_many_new_leaders_share_their_certifications() {
    let mut script = Script::new(create_config(3, 99));
    let counters = ["elections", "certification_requests"];
    let first_counts = counters.map(|counter| script.get_count(counter));
    script.cut_power(script.leader);
    script.advance(FAILOVER_TIMEOUT);
    let [election_count, certification_count] =
        [0, 1].map(|index| script.get_count(counters[index]) - first_counts[index]);
    assert!(election_count >= 33, "{election_count} elections");
    // Two stores with two workers each.
    assert!((1..=8).contains(&certification_count), "{certification_count} certifications");
    script.run_checkers();
}
