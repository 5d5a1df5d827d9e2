//! The limit of a named feed's hold also runs while the placement service is down.

use torpor_feed::CreateFeedOptions;
use torpor_sim::{Fault, NodeSet};

use crate::fixture::*;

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
