//! More size reports than the leader can replicate within any timeout, as after a bulk load.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_placement::{Counter, MEMBER_IDS, Tuning};
use torpor_proto::placement::{
    BatchId, FromPlacement, RegionReport, RegionStatistics, ToPlacement,
};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Epoch, NodeId, RegionId};

use crate::cluster::{Cluster, ONE_WAY_DELAY_US};
use crate::mock_stores::MockCluster;
use crate::timestamps::get_timestamp;

const STORES_PER_ZONE: usize = 40;
const BATCH_LENGTH: usize = 512;
const REGION_COUNT: u64 = (3 * STORES_PER_ZONE * BATCH_LENGTH) as u64;
const SYNC_LATENCY: Duration = Duration::from_millis(10);
/// The stores of this test do not back off, so the members alone must bound the duplicates.
const RESEND_INTERVAL_MS: u64 = 300;
const SIZE_BATCH_ID: BatchId = BatchId { incarnation: 2, sequence: 0 };

fn create_report(descriptor: &RegionDescriptor, size_bytes: Option<u64>) -> RegionReport {
    let statistics = size_bytes.map(|size_bytes| RegionStatistics {
        size_bytes,
        write_rate: 0,
        split_key: None,
    });
    let replica = descriptor.voters[0].replica;
    RegionReport {
        descriptor: descriptor.clone(),
        replica,
        statistics,
        load: None,
        is_retained: false,
    }
}

/// Reports the next epoch of `descriptor`, and returns the time until the answer.
fn measure_descriptor_latency(
    cluster: &mut Cluster,
    member: NodeId,
    descriptor: &mut RegionDescriptor,
) -> Duration {
    descriptor.epoch = Epoch(descriptor.epoch.0 + 1);
    let (sent_at, reports) = (cluster.now, vec![create_report(descriptor, None)]);
    let sequence = cluster.send_batch(member, |id| ToPlacement::Regions { id, reports });
    cluster.run_until(5000, |cluster| {
        cluster.store_messages.iter().any(
            |(_, message)| matches!(message, FromPlacement::Regions { id, .. } if id.sequence == sequence),
        )
    });
    cluster.now - sent_at
}

#[test]
fn size_report_flood_is_examined_once_and_delays_neither_timestamps_nor_descriptors() {
    let MockCluster { mut cluster, stores, regions, .. } =
        MockCluster::start(1, Tuning::default(), STORES_PER_ZONE, REGION_COUNT);
    MEMBER_IDS.into_iter().for_each(|id| cluster.get_node(id).sync_latency = SYNC_LATENCY);
    let reports =
        Vec::from_iter(regions.values().map(|it| create_report(&it.descriptor, Some(100_000))));
    let mut unanswered_batches =
        BTreeMap::from_iter(stores.keys().copied().zip(reports.chunks(BATCH_LENGTH)));
    let mut descriptor = regions[&RegionId(1)].descriptor.clone();
    let started_at = cluster.now;
    let (mut max_descriptor_latency, mut max_interleaved_count) = (Duration::ZERO, 0);
    while !unanswered_batches.is_empty() && cluster.now - started_at < Duration::from_secs(60) {
        let resend_at = cluster.now + Duration::from_millis(RESEND_INTERVAL_MS);
        for (store, reports) in &unanswered_batches {
            let message = ToPlacement::Regions { id: SIZE_BATCH_ID, reports: reports.to_vec() };
            cluster.send_store_message(*store, MEMBER_IDS[stores[store].zone_index], message);
        }
        for member in MEMBER_IDS {
            let (sent_at, report_count) =
                (cluster.now, cluster.sum_counter(Counter::RegionReports));
            get_timestamp(&mut cluster, member);
            assert!(cluster.now - sent_at <= Duration::from_micros(2 * ONE_WAY_DELAY_US));
            let interleaved_count = cluster.sum_counter(Counter::RegionReports) - report_count;
            max_interleaved_count = max_interleaved_count.max(interleaved_count);
        }
        let member = cluster.get_roles()[1];
        let latency = measure_descriptor_latency(&mut cluster, member, &mut descriptor);
        max_descriptor_latency = max_descriptor_latency.max(latency);
        cluster.run_until(RESEND_INTERVAL_MS, |cluster| cluster.now >= resend_at);
        for (store, message) in cluster.store_messages.drain(..) {
            if matches!(message, FromPlacement::Regions { id: SIZE_BATCH_ID, .. }) {
                unanswered_batches.remove(&store);
            }
        }
    }
    let (duration, report_count) =
        (cluster.now - started_at, cluster.sum_counter(Counter::RegionReports));
    println!(
        "{REGION_COUNT} sizes: {duration:?}, {} batches unanswered, {report_count} reports \
         examined, at most {max_interleaved_count} during a timestamp request, descriptor latency \
         at most {max_descriptor_latency:?}",
        unanswered_batches.len()
    );
    assert!(unanswered_batches.is_empty());
    assert!(duration > Duration::from_secs(3), "the backlog must outlast the members' timeouts");
    assert!(report_count <= REGION_COUNT + REGION_COUNT / 20);
    assert!(max_interleaved_count <= 2 * BATCH_LENGTH as u64);
    assert!(max_descriptor_latency <= 5 * SYNC_LATENCY);
}

#[test]
fn bytes_are_balanced_only_after_the_sizes_have_arrived() {
    const REGION_COUNT: usize = 24_000;
    const REPORTS_PER_STEP: usize = 200;
    let mut mock = MockCluster::start(1, Tuning::default(), 4, REGION_COUNT as u64);
    // One store's sizes arrive first, so it seems to have more bytes than the others for 12 s.
    let mut ids = Vec::from_iter(mock.regions.keys().copied());
    ids.sort_by_key(|id| mock.regions[id].descriptor.find_peer(NodeId(4)).is_none());
    for chunk in ids.chunks(REPORTS_PER_STEP) {
        chunk.iter().for_each(|id| mock.set_statistics(*id, 20_000_000, 0, None));
        mock.run_for_ms(100);
    }
    mock.run_until_idle();
    assert_eq!(mock.cluster.sum_counter(Counter::MovesOrdered), 0);

    // An imbalance that remains after the last report is corrected without a further event.
    ids[..REGION_COUNT / 4].iter().for_each(|id| mock.set_statistics(*id, 30_000_000, 0, None));
    mock.run_for_seconds(10);
    assert!(mock.cluster.sum_counter(Counter::MovesOrdered) > 0);
}
