//! Lost frames, spans that merge at different resolved timestamps, ceilings and named feeds.

use torpor_proto::message::NodeMessage;
use torpor_proto::request::Response;
use torpor_sim::{ConsumerOptions, Fault, FeedProgress, Links, NodeSet, filters, get_key};

use crate::fixture::*;

/// Writes `key` while the consumer's only store loses its frames, so that no other replica sends it.
fn write_during_lost_frames(script: &mut Script) {
    let consumer = script.consumer;
    let store = script.get_stores().iter().find(|store| is_same_zone(*store, consumer)).unwrap();
    script.cut_links(consumer, script.get_stores() - store);
    script.hold_messages(store, NodeSet::ALL, filters::REQUESTS);
    // The next poll stays in the network until the write is resolved.
    let polls = script.hold_messages(consumer, store, filters::REQUESTS);
    script.advance(150 * MILLISECOND);
    let commit_ts = script.put_value("new");
    script.wait_until(SECOND, |script| script.get_resolved_ts(store) > commit_ts);
    let cut = script.inject(Fault::CutLinks(Links::one_way(store, consumer)));
    script.repair(polls);
    script.advance(200 * MILLISECOND);
    script.repair(cut);

    assert!(script.progress.get_resolved_ts() < Some(commit_ts));
    script.wait_until(2 * MAX_LAG, |script| script.progress.get_resolved_ts() > Some(commit_ts));
}

#[test]
fn lost_frame_of_a_hibernated_region_leaves_no_gap() {
    let mut config = create_config(3, 24);
    config.store_tuning.hibernation_delay = 50 * MILLISECOND;
    run_script_with_config(config, write_during_lost_frames);
}

#[test]
fn lost_frame_of_an_awake_region_leaves_no_gap() {
    run_script(|script| {
        script.start_writer(get_key(REGION, 1));
        script.advance(SECOND);
        write_during_lost_frames(script);
    });
}

/// The source's resolved timestamp stalls below its last write, while the target's passes a later one.
#[test]
fn regions_that_merge_at_different_resolved_timestamps_deliver_each_write_once() {
    run_script(|script| {
        let (source_leader, _) = script.get_next_region_roles();
        let checks = script.hold_messages(source_leader, NodeSet::ALL, filters::CHECKS);
        script.put(&get_key(NEXT_REGION, 0), "source").unwrap();
        let reports = script.hold_all_messages(filters::MERGE_REPORTS);
        script.start_merge();
        script.expect_message(filters::MERGE_REPORTS);
        script.repair(checks);
        script.put_value("target");
        script.advance(350 * MILLISECOND);

        script.repair(reports);
        script.wait_for_count("merges", SECOND);
        script.advance(2 * SECOND);
    });
}

#[test]
fn named_feed_keeps_its_checkpoint_and_its_history_beyond_the_retention() {
    run_script_with_config(create_collection_config(), |script| {
        let (client, progress) = (script.consumer, FeedProgress::default());
        let options = ConsumerOptions {
            is_ordered: true,
            feed_name: Some("billing"),
            progress: progress.clone(),
            ..ConsumerOptions::default()
        };
        let consumer = script.start_consumer(client, options.clone());
        script.advance(SECOND);
        consumer.cancel();
        let first_commit_ts = script.put_value("first");
        let last_commit_ts = script.put_value("last");
        script.advance(15 * SECOND);

        script.start_consumer(client, options);
        let checkpoint_ts = progress.get_resolved_ts();
        script.wait_until(SECOND, |_| progress.get_resolved_ts() > Some(last_commit_ts));
        assert!(checkpoint_ts < Some(first_commit_ts));
    });
}

#[test]
fn store_sends_no_change_above_the_ceiling_of_a_stalled_ordered_consumer() {
    run_script(|script| {
        let client = script.get_clients()[4];
        script.start_consumer(client, ConsumerOptions { is_ordered: true, ..Default::default() });
        script.advance(SECOND);
        script.hold_all_messages(MESSAGES_OF_NEXT_REGION);
        script.start_commit(&[get_key(NEXT_REGION, 0)], "stalled");
        script.advance(2 * MAX_LAG);
        // Only one frame of a step is captured, so the other consumer must not poll.
        script.cut_links(script.consumer, NodeSet::ALL);
        script.start_writer(script.key.clone());

        let (end_time, mut frame_count) = (script.get_time() + SECOND, 0);
        while script.get_time() < end_time {
            let (sent, message) = script.capture_message(filters::REPLIES, SECOND).unwrap();
            if let NodeMessage::Reply { reply, .. } = message
                && let Ok(Response::Feed(frame)) = *reply
                && sent.to == client
            {
                assert!(frame.batches.iter().all(|batch| batch.writes.is_empty()), "{frame:?}");
                frame_count += 1;
            }
        }
        assert!(frame_count > 0);
    });
}
