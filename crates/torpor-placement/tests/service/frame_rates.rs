//! The frames of the members under the load of a large cluster's relays.

use std::collections::BTreeMap;

use torpor_placement::{Input, MEMBER_IDS, Tuning};
use torpor_proto::NodeId;
use torpor_proto::placement::{
    BatchId, DecisionIntent, DecisionRequest, PLACEMENT_FRAME_COST, ToPlacement,
};
use torpor_proto::txn::AttemptId;

use crate::cluster::Cluster;
use crate::timestamps::get_timestamp;

/// In each tick, every store asks for timestamps and for a decision. Returns each member's frames in one second.
fn count_frames(relays_per_zone: u32) -> BTreeMap<NodeId, usize> {
    let mut cluster = Cluster::start(1, Tuning::default());
    let begin_ts = get_timestamp(&mut cluster, MEMBER_IDS[0]);
    cluster.frame_counts.clear();
    let (mut sequence, frame_count) = (0, 1_000_000 / PLACEMENT_FRAME_COST.as_micros() as u32);
    for frame_index in 0..3 * frame_count {
        let relay = 100 + frame_index % (3 * relays_per_zone) * relays_per_zone;
        let mut inputs = Vec::new();
        for from in (relay..relay + relays_per_zone).map(NodeId) {
            sequence += 2;
            let [id, decision_id] =
                [sequence - 1, sequence].map(|sequence| BatchId { incarnation: 1, sequence });
            let attempt = AttemptId { begin_ts, nonce: sequence as _ };
            let requests = vec![DecisionRequest { attempt, intent: DecisionIntent::Abort }];
            let messages = [
                ToPlacement::Timestamps { id, count: 1 },
                ToPlacement::Decisions { id: decision_id, requests, finalized: Vec::new() },
            ];
            inputs.extend(messages.map(|message| Input::FromStore {
                from,
                relay: Some(NodeId(relay)),
                message,
            }));
        }
        cluster.step_member(MEMBER_IDS[frame_index as usize % 3], inputs);
        cluster.run_until_time(cluster.now + PLACEMENT_FRAME_COST / 3, |_| false);
    }
    cluster.run_for_ms(30);
    assert_eq!(cluster.routed_messages.len() as u64, sequence, "requests are unanswered");
    cluster.frame_counts
}

#[test]
fn member_sends_as_few_frames_for_1000_stores_as_for_300() {
    for relays_per_zone in [10, 19] {
        let counts = count_frames(relays_per_zone);
        println!("{} stores: {counts:?}", 3 * relays_per_zone.pow(2));
        assert!(counts.values().all(|count| (2500..6000).contains(count)), "{counts:?}");
    }
}
