//! The holds of feeds while the placement service is down.

use torpor_feed::CreateFeedOptions;
use torpor_sim::{ConsumerOptions, Fault, NodeSet};

use crate::fixture::*;
use crate::witness_sets::{restart_nodes, stop_nodes};

/// All members are down for `outage_s`, and their clocks step ahead by `step_s` meanwhile.
fn has_shard_failed_after(outage_s: u32, step_s: i64) -> bool {
    let mut script = Script::new(create_config(3, 1));
    let (client, mut options) = (script.consumer, CreateFeedOptions::default());
    options.definition.max_hold = Some(90 * SECOND);
    let creation = script.execute(client, async |session| {
        session.get_feed_client().create_feed("billing", options, None, SECOND).await
    });
    creation.unwrap();
    script.advance(5 * SECOND);
    let crashes = Vec::from_iter(NodeSet::MEMBERS.iter().map(|member| script.cut_power(member)));
    for node in NodeSet::MEMBERS.iter() {
        script.inject(Fault::StepClock { node, offset_ms: 1000 * step_s });
    }
    script.advance(outage_s * SECOND);
    crashes.into_iter().for_each(|crash| script.repair(crash));
    script.advance(4 * SECOND);
    let feeds = script.execute(client, async |it| it.get_feed_client().list_feeds(MAX_LAG).await);
    feeds.unwrap()[0].shards[0].failed_ts.is_some()
}

#[test]
fn shard_fails_at_once_after_an_outage_that_only_the_stores_have_run_through() {
    assert!(has_shard_failed_after(120, 0));
}

#[test]
fn step_of_the_clocks_during_a_short_outage_fails_no_shard() {
    assert!(!has_shard_failed_after(5, 3600));
}

/// The limit of a digest's hold leaves out the outage.
#[test]
fn slow_feed_that_has_just_passed_an_outage_survives_a_second_restart() {
    let script = &mut Script::new(create_collection_config());
    let (client, nodes) = (script.consumer, script.get_members() | script.get_stores());
    let options = ConsumerOptions { processing_duration: 4 * SECOND, ..Default::default() };
    let progress = options.progress.clone();
    let consumer = script.start_consumer(client, options);
    script.advance(SECOND);
    let outages = stop_nodes(script, nodes);
    script.advance(20 * SECOND);
    outages.into_iter().for_each(|outage| script.repair(outage));
    script.advance(5500 * MILLISECOND);
    restart_nodes(script, nodes);
    script.advance(2 * SECOND);
    let last_ts = Some(script.put_value("new"));
    script
        .wait_until(20 * SECOND, |_| consumer.has_ended() || progress.get_resolved_ts() >= last_ts);
    // The position is within the retention: a feed continues from its plain timestamp, as the error advises.
    let options = ConsumerOptions { progress: progress.clone(), ..Default::default() };
    script.start_consumer(client, options);
    script.wait_until(MAX_LAG, |_| progress.get_resolved_ts() >= last_ts);
    assert!(!consumer.has_ended(), "the feed has ended within the retention");
}
