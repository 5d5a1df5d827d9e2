//! Change feeds that could skip a write, or stall. The feed checker compares what each consumer has
//! received with the committed transactions.

use std::cell::Cell;
use std::time::Duration;

use torpor_feed::FeedClient;
use torpor_proto::{NodeId, RegionId, Timestamp};
use torpor_sim::{ClusterConfig, ConsumerOptions, Fault, FeedProgress, Links, NodeSet, get_key};

use crate::fixture::*;

fn create_resuming_options(start_ts: Timestamp, is_ordered: bool) -> ConsumerOptions {
    let progress = FeedProgress::starting_after(start_ts);
    ConsumerOptions { is_ordered, progress, ..ConsumerOptions::default() }
}

#[track_caller]
fn wait_for_checkpoint(script: &mut Script, options: &ConsumerOptions, timestamp: Timestamp) {
    script.wait_until(10 * SECOND, |_| options.progress.get_resolved_ts() >= Some(timestamp));
}

fn find_nearest_store(script: &Script) -> NodeId {
    script.get_stores().iter().find(|store| is_same_zone(*store, script.consumer)).unwrap()
}

/// Runs `disrupt` while a consumer is in the middle of a backlog of `REGION` and `NEXT_REGION`. That
/// consumer reads on for a while, and then another one resumes from its checkpoint.
pub fn interrupt_catch_up(disrupt: impl Fn(&mut Script)) {
    let mut config = ClusterConfig::default();
    config.store_tuning.feed_frame_bytes = 1;
    run_script_with_config(config, |script| {
        let mut options = create_resuming_options(script.fetch_timestamp(), true);
        options.processing_duration = 5 * MILLISECOND;
        let mut commit_timestamps = Vec::new();
        for index in 0..40 {
            let key = get_key([REGION, NEXT_REGION][index % 2], index / 4);
            commit_timestamps.push(script.put(&key, "backlog").unwrap());
            script.advance(200 * MILLISECOND);
        }
        script.advance(2 * SECOND);
        let client = script.consumer;
        let consumer = script.start_consumer(client, options.clone());
        wait_for_checkpoint(script, &options, commit_timestamps[2]);
        assert!(options.progress.get_resolved_ts() < Some(commit_timestamps[30]));
        assert!(script.get_count("feed_catch_up_batches") > 0);

        disrupt(script);
        wait_for_checkpoint(script, &options, commit_timestamps[35]);
        consumer.cancel();
        script.start_consumer(client, options.clone());
        let last_ts = script.put_value("live");
        wait_for_checkpoint(script, &options, last_ts);
    });
}

#[test]
fn resolved_timestamp_does_not_overtake_a_rare_write_at_a_slow_consumer() {
    for is_ordered in [false, true] {
        run_script(|script| {
            let mut options = create_resuming_options(script.fetch_timestamp(), is_ordered);
            options.processing_duration = 700 * MILLISECOND;
            let client = script.consumer;
            script.start_consumer(client, options.clone());
            for _ in 0..5 {
                script.advance(1530 * MILLISECOND);
                assert!(script.is_hibernated(REGION));
                script.put_value("rare");
            }
            let last_ts = script.put_value("last");
            wait_for_checkpoint(script, &options, last_ts);
        });
    }
}

/// Each frame is full and needs the engine, which takes about as long as the quickest of these consumers.
#[test]
fn slow_or_hung_consumer_slows_no_writer() {
    let success_counts = [None, Some(15), Some(200), Some(700), Some(60_000)].map(|pause_ms| {
        let mut config = ClusterConfig::default();
        config.latencies.disk = 20 * MILLISECOND;
        let tuning = &mut config.store_tuning;
        (tuning.feed_frame_bytes, tuning.recent_write_bytes, tuning.unsent_write_bytes) =
            (2000, 1, 0);
        let success_count = Cell::new(0);
        run_script_with_config(config, |script| {
            let client = script.consumer;
            let consumer = pause_ms.map(|pause_ms| {
                let processing_duration = pause_ms * MILLISECOND;
                script.start_consumer(
                    client,
                    ConsumerOptions { processing_duration, ..Default::default() },
                )
            });
            script.advance(SECOND);
            let writers = Vec::from_iter((0..10).map(|index| {
                script.start_loop(script.get_clients()[1], async move |session, _| {
                    session.put(get_key(REGION, index), vec![0; 1000]).await.is_ok()
                })
            }));
            script.advance(5 * SECOND);
            success_count.set(writers.iter().map(|writer| writer.success_count.get()).sum());
            assert_eq!(script.get_count("feed_congested_rounds"), 0, "pause_ms {pause_ms:?}");
            assert!(script.get_count("feed_catch_up_batches") > 0);
            if let Some(consumer) = consumer {
                consumer.cancel();
            }
        });
        success_count.get()
    });
    let min_count = success_counts[0] * 9 / 10;
    assert!(success_counts.iter().all(|count| *count > min_count), "{success_counts:?}");
}

#[test]
fn subscription_during_retried_locks_of_large_values_reproduces_the_store() {
    let mut config = ClusterConfig::default();
    config.store_tuning.recent_write_bytes = 100_000;
    config.store_tuning.unsent_write_bytes = 0;
    run_script_with_config(config, |script| {
        let options = create_resuming_options(script.fetch_timestamp(), true);
        let client = script.get_clients()[0];
        let writer = script.start_loop(client, async |session, iteration| {
            let keys = [get_key(REGION, iteration % 3), get_key(NEXT_REGION, iteration % 3)];
            let draft = create_draft(&keys, vec![iteration as u8; 20_000]);
            let delays = [Duration::ZERO, 3 * MILLISECOND, 30 * MILLISECOND];
            session.commit_repeatedly(draft, &delays).await.iter().all(Result::is_ok)
        });
        script.advance(SECOND);
        script.wait_for_count("locks", SECOND);
        script.start_consumer(client, options.clone());
        script.advance(SECOND);

        let end_ts = script.fetch_timestamp();
        wait_for_checkpoint(script, &options, end_ts);
        assert!(writer.success_count.get() > 10 && script.get_count("retries_deduplicated") > 10);
        assert!(script.get_count("feed_catch_up_batches") > 0);
    });
}

#[test]
fn disconnect_during_catch_up_leaves_no_gap() {
    interrupt_catch_up(|script| {
        let (consumer, stores) = (script.consumer, script.get_stores());
        script.break_connections(consumer, stores);
    });
}

#[test]
fn loss_of_the_leader_or_the_serving_store_during_catch_up_leaves_no_gap() {
    interrupt_catch_up(|script| _ = script.cut_power(script.leader));
    interrupt_catch_up(|script| _ = script.cut_power(find_nearest_store(script)));
}

#[test]
fn loss_of_the_store_that_serves_the_whole_feed_scans_no_unchanged_region() {
    run_script_with_config(create_config(3, 99), |script| {
        script.cut_power(find_nearest_store(script));
        let max_lag = script.measure_max_lag(4 * SECOND);

        assert!(max_lag < FAILOVER_TIMEOUT && script.get_lag() < SECOND / 2, "{max_lag:?}");
        assert_eq!(script.get_count("elections"), 33);
        assert_eq!(script.get_count("feed_catch_up_batches"), 0);
    });
}

#[test]
fn feed_continues_when_the_leader_is_cut_only_from_the_consumer() {
    run_script(|script| {
        // The consumer's own zone, and the leader.
        let stores = [find_nearest_store(script), script.leader];
        let writer = script.start_writer(script.key.clone());
        script.cut_links(stores, script.consumer);

        assert!(script.measure_max_lag(5 * SECOND) < FAILOVER_TIMEOUT);
        assert!(writer.success_count.get() > 100);
        assert_eq!(script.find_leader(REGION), Some(script.leader));
    });
}

#[test]
fn feed_continues_when_the_leader_is_cut_only_from_the_timestamp_service() {
    run_script(|script| {
        script.cut_links(script.leader, NodeSet::MEMBERS);
        assert!(script.measure_max_lag(5 * SECOND) < MAX_LAG);
        assert!(script.followers.contains(&script.find_leader(REGION).unwrap()));
    });
}

/// A step visits 128 regions, and the polls that arrive within 5 ms share one. So the consumers take turns.
#[test]
fn deferred_polls_of_many_consumers_lose_no_write_across_a_store_failure() {
    let mut config = create_config(3, 600);
    (config.store_tuning.round_slice_length, config.latencies.scheduling) = (1, 5 * MILLISECOND);
    run_script_with_config(config, |script| {
        let (client, start_ts) = (script.consumer, script.fetch_timestamp());
        script.start_loop(script.get_clients()[1], async |session, iteration| {
            let key = get_key(RegionId(1 + iteration as u64 % 90), 1);
            session.put(key, iteration.to_string()).await.is_ok()
        });
        let consumers = [0, 1, 2, 3, 4, 5].map(|it| create_resuming_options(start_ts, it % 2 == 0));
        for options in &consumers {
            script.start_consumer(client, options.clone());
        }
        script.advance(2 * SECOND);
        let counters = ["feed_polls_deferred", "feed_additions_deferred"];
        let counts = counters.map(|counter| script.get_count(counter));
        let store = find_nearest_store(script);
        script.cut_power(store);
        script.advance(2 * SECOND);
        let last_ts = script.put_value("last");
        consumers.iter().for_each(|options| wait_for_checkpoint(script, options, last_ts));
        for (counter, count) in counters.into_iter().zip(counts) {
            assert!(script.get_count(counter) > count, "{counter} is still {count}");
        }
    });
}

#[test]
fn copy_of_a_refused_create_stays_refused_after_a_failover() {
    let script = &mut Script::new(create_config(3, 1));
    let (client, request_ts) = (script.consumer, script.fetch_timestamp());
    let create_feed = |script: &mut Script, index: usize| {
        script.execute(client, async move |session| {
            let (router, name) = (session.get_router(), format!("feed-{index}"));
            FeedClient::new(router)
                .create_feed(&name, Default::default(), Some(request_ts), 10 * SECOND)
                .await
        })
    };
    let refused_index = (0..).find(|index| create_feed(script, *index).is_err()).unwrap();
    let drop_feed = script.execute(client, async |session| {
        session.get_feed_client().drop_feed("feed-0", None, MAX_LAG).await
    });
    drop_feed.unwrap();
    let leader = script.get_placement_leader().unwrap();
    script.cut_power(leader);
    assert!(create_feed(script, refused_index).is_err(), "the copy has created the feed");
}

/// At one frame of 512 KiB in each round trip, the backlog would need 48 of them.
#[test]
fn distant_consumer_reads_history_in_few_round_trips() {
    let script = &mut Script::new(create_config(3, 1));
    let options = create_resuming_options(script.fetch_timestamp(), true);
    let (value, mut last_ts) = (&*"v".repeat(30_000).leak(), Timestamp::ZERO);
    for index in 0..80 {
        let keys = Vec::from_iter((0..10).map(|offset| get_key(REGION, 10 * index + offset)));
        let commit = script.start_commit(&keys, value);
        last_ts = script.wait_for_commit(commit);
    }
    script.advance(15 * SECOND);
    let (client, stores) = (script.consumer, script.get_stores());
    script.inject(Fault::DelayLinks(Links::between(client, stores), 50 * MILLISECOND));
    let initial_count = script.get_count("feed_catch_up_batches");
    script.start_consumer(client, options.clone());
    wait_for_checkpoint(script, &options, last_ts);
    let frame_count = script.get_count("feed_catch_up_batches") - initial_count;
    assert!((1..24).contains(&frame_count), "the history has taken {frame_count} frames");
}
