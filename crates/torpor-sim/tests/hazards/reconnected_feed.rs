//! A feed that runs in a store, which is cut off or frozen while regions split and move.

use std::time::Duration;

use torpor_proto::RegionId;
use torpor_proto::operator::OperatorRequest;
use torpor_proto::placement::PlacementRequest;
use torpor_routing::Network;
use torpor_sim::{ClusterConfig, ConsumerOptions, Fault, Links, NodeSet, get_key};

use crate::fixture::*;

const REGION_COUNT: u64 = 90;

/// Requests about 20 splits and moves a second, and writes to the changed regions.
fn start_region_changes(script: &mut Script) {
    let stores = script.get_stores().to_vec();
    script.start_loop(script.get_clients()[1], async move |session, iteration| {
        let router = session.get_router();
        let draw_index = |count: usize| router.get_network().get_random() as usize % count;
        let key = get_key(RegionId(1 + draw_index(REGION_COUNT as usize) as u64), draw_index(8));
        let request = match iteration % 2 {
            0 => OperatorRequest::Split(key),
            _ => OperatorRequest::Move { key, to: stores[draw_index(stores.len())] },
        };
        router.call_placement(PlacementRequest::Operate(request), SECOND).await.is_ok()
    });
    script.start_loop(script.get_clients()[2], async |session, iteration| {
        let key = get_key(RegionId(1 + iteration as u64 % REGION_COUNT), iteration % 7);
        session.put(key, "new").await.is_ok()
    });
}

#[test]
fn feed_in_a_reconnected_store_catches_up_during_splits_and_moves() {
    for seed in [4, 7, 14, 15] {
        let mut config = ClusterConfig { seed, ..create_config(6, REGION_COUNT) };
        config.latencies.cross_zone = 7 * MILLISECOND;
        run_script_with_config(config, |script| {
            let (store, options) = (script.followers[0], ConsumerOptions::default());
            let progress = options.progress.clone();
            script.start_consumer(store, options);
            start_region_changes(script);
            script.advance(SECOND);
            let fault = script.inject(match seed % 2 {
                0 => Fault::CutLinks(Links::between(store, NodeSet::ALL)),
                _ => Fault::PauseProcess(store),
            });
            script.advance(2 * SECOND + seed as u32 * 700 * MILLISECOND);
            script.repair(fault);
            let (repaired_at, mut max_lag) = (script.get_time(), Duration::ZERO);
            for _ in 0..600 {
                script.advance(10 * MILLISECOND);
                let lag = script.get_age(progress.get_resolved_ts().unwrap());
                max_lag = max_lag.max(lag.min(script.get_time() - repaired_at));
            }
            println!("seed {seed}: lag since the repair {max_lag:?}");
            assert!(max_lag < 1500 * MILLISECOND);
        });
    }
}
