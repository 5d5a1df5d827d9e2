//! The messages of a member among many stores, whose disks and links take no time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use torpor_log::SyncPosition;
use torpor_proto::message::NodeMessage;
use torpor_proto::raft::LogPosition;
use torpor_proto::stamp::WitnessEpoch;
use torpor_proto::{LogIndex, MonotonicTime, NodeId, Term};
use torpor_witness::{Action, Recovery, RollbackDetector, WitnessSets};

use crate::cluster::{MEMBERS, create_config};

const LEADER: NodeId = MEMBERS[0];
const STORE_IDS: std::ops::Range<u32> = 100..200;
const STEP: Duration = Duration::from_millis(10);

/// The third zone is down.
#[derive(Default)]
struct LargeCluster {
    now: MonotonicTime,
    witnesses: BTreeMap<NodeId, RollbackDetector>,
    certified_index: LogIndex,
}

impl LargeCluster {
    /// The stores start evenly within a second.
    fn start() -> Self {
        let sets = Arc::new(WitnessSets {
            epoch: WitnessEpoch { generation: 0, number: 1 },
            current: STORE_IDS.map(|id| (NodeId(id), create_config(NodeId(id), 0).zone)).collect(),
            ..WitnessSets::default()
        });
        let mut cluster = Self::default();
        for node in MEMBERS.into_iter().chain(STORE_IDS.map(NodeId)) {
            let config = create_config(node, 0);
            if config.zone != config.placement_members[&MEMBERS[2]] {
                let (mut witness, _) =
                    Recovery::default().finish(config, SyncPosition(0), cluster.now);
                witness.handle_log_synced(SyncPosition(1));
                witness.adopt_sets(sets.clone());
                witness.attest_disk(cluster.now);
                cluster.witnesses.insert(node, witness);
            }
            cluster.run_step();
        }
        (0..200).for_each(|_| _ = cluster.run_step());
        cluster
    }

    /// Returns the stores to which the leader has sent a message.
    fn run_step(&mut self) -> BTreeSet<NodeId> {
        self.now = self.now + STEP;
        self.witnesses.values_mut().for_each(|witness| witness.flush(self.now));
        // Each store asks the member of its zone for a timestamp in every tenth step.
        let step = (self.now.0 / STEP.as_micros() as u64) as u32;
        for store in STORE_IDS.filter(|id| (id + step).is_multiple_of(10)).map(NodeId) {
            if let Some(stamp) = self.witnesses.get(&store).map(RollbackDetector::get_stamp) {
                let member = MEMBERS[(store.0 as usize - 1) % MEMBERS.len()];
                self.witnesses.get_mut(&member).unwrap().admit(self.now, store, stamp);
            }
        }
        self.perform_actions()
    }

    fn perform_actions(&mut self) -> BTreeSet<NodeId> {
        let mut receivers = BTreeSet::new();
        while let Some((&from, witness)) = self.witnesses.iter_mut().find(|it| it.1.has_actions()) {
            witness.take_stamp_record();
            witness.handle_batch_synced();
            let stamp = witness.get_stamp();
            for action in Vec::from_iter(witness.drain_actions()) {
                match action {
                    Action::Send { to, message } => {
                        receivers
                            .extend((from == LEADER && STORE_IDS.contains(&to.0)).then_some(to));
                        self.deliver_message(from, stamp, to, message);
                    }
                    Action::MemberWitnessed { position, .. } => {
                        self.certified_index = position.index
                    }
                    _ => {}
                }
            }
        }
        receivers
    }

    fn deliver_message(
        &mut self,
        from: NodeId,
        stamp: torpor_witness::Stamp,
        to: NodeId,
        message: NodeMessage,
    ) {
        let Some(witness) = self.witnesses.get_mut(&to) else { return };
        match message {
            NodeMessage::Witness(payload) => {
                witness.handle_message(self.now, from, stamp, &payload).unwrap()
            }
            NodeMessage::Routed(mut routed) => {
                _ = witness
                    .handle_routed(self.now, from, stamp, &mut routed, |_, _, _| false)
                    .unwrap()
            }
            message => panic!("a witness sent {message:?}"),
        }
    }

    /// Waits for the interval between two requests, and returns the stores that the leader then asks to certify its next entry.
    fn certify_next_entry(&mut self) -> BTreeSet<NodeId> {
        (0..3).for_each(|_| _ = self.run_step());
        let position = LogPosition { index: self.certified_index.next(), term: Term(1) };
        self.witnesses.get_mut(&LEADER).unwrap().certify_member_log(self.now, LEADER, position);
        self.perform_actions()
    }
}

#[test]
fn member_spreads_its_heartbeats_over_the_second() {
    let mut cluster = LargeCluster::start();
    let counts = Vec::from_iter((0..100).map(|_| cluster.run_step().len()));
    assert_eq!(counts.iter().sum::<usize>(), cluster.witnesses.len() - 2);
    assert!(counts.iter().all(|count| *count <= 2), "{counts:?}");
}

#[test]
fn member_keeps_asking_the_same_stores_and_replaces_failed_ones() {
    let mut cluster = LargeCluster::start();
    (0..30).for_each(|_| _ = cluster.certify_next_entry());
    let stores = cluster.certify_next_entry();
    assert_eq!(stores.len(), 2 * (5 + 2));
    (0..69).for_each(|_| assert_eq!(cluster.certify_next_entry(), stores));
    let certified_index = cluster.certified_index;
    assert!(certified_index >= LogIndex(99), "{certified_index}");

    cluster.witnesses.retain(|node, _| !stores.contains(node));
    (0..30).for_each(|_| _ = cluster.certify_next_entry());
    assert!(cluster.certified_index > certified_index);
}

#[test]
fn member_asks_for_certifications_at_a_rate_that_does_not_follow_its_syncs() {
    let mut cluster = LargeCluster::start();
    (0..30).for_each(|_| _ = cluster.certify_next_entry());
    let mut request_count = 0;
    for index in 0..1000 {
        cluster.now = cluster.now + STEP / 10;
        let position = LogPosition { index: LogIndex(1000 + index), term: Term(1) };
        cluster.witnesses.get_mut(&LEADER).unwrap().certify_member_log(
            cluster.now,
            LEADER,
            position,
        );
        request_count += cluster.perform_actions().len();
    }
    assert!((400..=700).contains(&request_count), "{request_count} requests in a second");
}

#[test]
fn start_among_300_silent_stores_sends_few_requests_and_asks_every_store_late() {
    let (store, stores) = (NodeId(100), BTreeSet::from_iter((100..400).map(NodeId)));
    let (mut witness, _) =
        Recovery::default().finish(create_config(store, 0), SyncPosition(0), MonotonicTime(0));
    let epoch = WitnessEpoch { generation: 0, number: 1 };
    witness.adopt_sets(Arc::new(WitnessSets { epoch, stores, ..WitnessSets::default() }));
    let mut list_receivers = |steps: std::ops::Range<u32>| {
        steps.for_each(|step| witness.flush(MonotonicTime(0) + STEP * step));
        Vec::from_iter(witness.drain_actions().filter_map(|action| match action {
            Action::Send { to, .. } => Some(to),
            _ => None,
        }))
    };
    let first_receivers = list_receivers(0..1000);
    assert!(first_receivers.len() <= 110, "{} requests in 10 s", first_receivers.len());
    let later_receivers = list_receivers(1000..2000);
    assert!(later_receivers.len() <= 5000, "{} requests in 10 s", later_receivers.len());
    assert_eq!(BTreeSet::from_iter(later_receivers).len(), MEMBERS.len() + 299);
}
