//! Loads of several times the capacity.

use std::cell::Cell;
use std::rc::Rc;

use torpor_proto::operator::OperatorRequest;
use torpor_routing::{Freshness, Network};
use torpor_sim::{ClusterConfig, ConsumerOptions, Fault, LoadKind, get_key};

use crate::fixture::*;

fn create_overload_config() -> ClusterConfig {
    ClusterConfig { worker_counts: vec![1; 3], ..ClusterConfig::with_scaled_limits() }
}

fn assert_excess_is_refused(kinds: &[LoadKind]) {
    run_overload_script(create_overload_config(), kinds, 2);
}

/// The consumers read from one follower, and none may lag by more than 1 s.
fn run_overload_script(config: ClusterConfig, kinds: &[LoadKind], consumer_count: usize) {
    run_script_with_config(config, |script| {
        let max_lag_ms = Rc::new(Cell::new(0));
        let (client, mut progresses) = (script.consumer, vec![script.progress.clone()]);
        for _ in 1..consumer_count {
            let options = ConsumerOptions::default();
            progresses.push(options.progress.clone());
            script.start_consumer(client, options);
        }
        script.advance(SECOND);
        let shared_lag_ms = max_lag_ms.clone();
        script.start_loop(client, async move |session, _| {
            let unix_ms = session.get_router().get_network().get_unix_ms();
            let resolved_ts = progresses.iter().map(|it| it.get_resolved_ts().unwrap()).min();
            let lag_ms = unix_ms - resolved_ts.unwrap().physical_ms();
            shared_lag_ms.update(|max_lag_ms| lag_ms.max(max_lag_ms));
            true
        });
        script.run_overload(kinds, 10 * SECOND);
        println!("{kinds:?}: lag {} ms", max_lag_ms.get());
        assert!(max_lag_ms.get() <= 1000, "a consumer lags by more than 1 s");
        assert_eq!(script.get_count("elections"), 0);
        for kind in kinds {
            let [served_count, refused_count] = ["overload_served", "overload_refused"]
                .map(|component| script.get_coverage().get_count(component, kind.into()));
            println!("{kinds:?}: {kind:?} has {served_count} served, {refused_count} refused");
            assert!((50..refused_count).contains(&served_count));
        }
    });
}

#[test]
fn overload_of_reads_ends_with_its_cause() {
    assert_excess_is_refused(&[LoadKind::Get]);
    assert_excess_is_refused(&[LoadKind::Scan]);
}

#[test]
fn overload_of_small_puts_ends_with_its_cause() {
    assert_excess_is_refused(&[LoadKind::Put]);
}

/// The follower that serves both consumers is slower than the majority, and its queue adds to the lag.
#[test]
fn overload_of_large_puts_ends_with_its_cause() {
    run_overload_script(create_overload_config(), &[LoadKind::LargePut], 1);
    for seed in 0..8 {
        let config = ClusterConfig { seed, ..create_overload_config() };
        run_overload_script(config, &[LoadKind::LargePut], 2);
    }
}

#[test]
fn overload_of_cross_region_puts_ends_with_its_cause() {
    assert_excess_is_refused(&[LoadKind::CrossRegionPut]);
    assert_excess_is_refused(&[LoadKind::WidePut]);
}

#[test]
fn mixed_overload_starves_no_kind_of_request() {
    assert_excess_is_refused(&[
        LoadKind::Get,
        LoadKind::Scan,
        LoadKind::CrossRegionPut,
        LoadKind::LargePut,
    ]);
}

/// Both consumers read from one follower, which is then busier than the leader.
#[test]
fn feeds_keep_up_with_a_long_overload_of_large_puts() {
    run_script_with_config(create_overload_config(), |script| {
        let consumer = script.consumer;
        assert!(!is_same_zone(consumer, script.leader));
        script.start_consumer(consumer, Default::default());
        script.run_overload(&[LoadKind::LargePut], 15 * SECOND);
    });
}

#[test]
fn overload_of_scans_across_regions_discards_no_served_read() {
    run_script_with_config(create_overload_config(), |script| {
        for key_index in [30, 45, 60, 75] {
            script.operate(OperatorRequest::Split(get_key(REGION, key_index))).unwrap();
        }
        script.advance(SECOND);
        assert_eq!(script.get_regions().len(), 7);
        script.run_overload(&[LoadKind::Scan], 5 * SECOND);
        let page_count = script.get_coverage().get_count("overload_served", "scan");
        println!("{page_count} pages for {} reads", script.get_count("reads"));
        assert!(script.get_count("reads") <= 5 * page_count);
    });
}

#[test]
fn follower_catches_up_after_its_full_queue_has_dropped_appends() {
    run_script_with_config(create_overload_config(), |script| {
        // The message queue then holds 64 KiB.
        script.set_cpu_slowdown(256);
        let store = script.followers[0];
        let pause = script.inject(Fault::PauseWorker { store, worker_index: 0 });
        let keys = [script.key.clone()];
        for byte in 1..=8 {
            let (client, draft) =
                (script.find_client(script.leader), create_draft(&keys, vec![byte; 16 << 10]));
            let commit = script.spawn(client, async |session| session.commit(draft).await);
            script.wait_for_commit(commit);
        }
        assert!(script.get_coverage().get_count("simulator", "full_inbox_drops") > 0);
        script.set_cpu_slowdown(1);
        script.repair(pause);
        script.wait_until(MAX_LAG, |it| !it.is_behind(store));
        assert_eq!(script.read_value(store, Freshness::Fresh).unwrap(), vec![8; 16 << 10]);
    });
}
