//! The records and messages of one witness.

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_log::SyncPosition;
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::ToPlacement;
use torpor_proto::routed::{Origin, Routed, RoutedPayload};
use torpor_proto::stamp::Observation;
use torpor_proto::{MonotonicTime, NodeId};
use torpor_witness::{
    Action, Incarnation, Recovery, RollbackDetector, StaleReason, Stamp, StampRegistry, Status,
};

use crate::cluster::{COORDINATOR, MEMBERS, create_config};

const START: MonotonicTime = MonotonicTime(0);

fn start_witness(node: NodeId, records: &[&[u8]]) -> (RollbackDetector, Vec<u8>) {
    let mut recovery = Recovery::default();
    records.iter().for_each(|record| recovery.replay(record).unwrap());
    let config = create_config(node, records.len() as u64);
    let (mut witness, record) = recovery.finish(config, SyncPosition(0), START);
    witness.handle_log_synced(SyncPosition(1));
    (witness, record)
}

fn create_stamp(counter: u64, position: u64) -> Stamp {
    let incarnation = Incarnation { counter, random_id: u64::MAX };
    Stamp { incarnation, position: SyncPosition(position) }
}

fn flush_record(witness: &mut RollbackDetector, second: u64) -> Option<Vec<u8>> {
    witness.flush(START + Duration::from_secs(second));
    witness.drain_actions().find_map(|action| match action {
        Action::AppendLog { record } => Some(record),
        _ => None,
    })
}

fn take_payload(witness: &mut RollbackDetector) -> Bytes {
    match witness.drain_actions().next() {
        Some(Action::Send { message: NodeMessage::Witness(payload), .. }) => payload,
        action => panic!("expected a message, got {action:?}"),
    }
}

#[test]
fn record_for_a_thousand_stores_has_six_bytes_for_each() {
    let (mut witness, _) = start_witness(MEMBERS[0], &[]);
    let record_sizes = [(1, 1000), (2, 1000), (3, 0)].map(|(second, store_count)| {
        for store in 0..store_count {
            assert!(witness.admit(START, NodeId(100 + store), create_stamp(1, 1 << (25 + second))));
        }
        witness.handle_log_synced(SyncPosition(second));
        flush_record(&mut witness, second).unwrap().len()
    });
    assert!(record_sizes[1] <= 6000 && record_sizes[2] <= 9, "{record_sizes:?}");
}

#[test]
fn hung_disk_gets_no_further_records() {
    let (mut witness, _) = start_witness(MEMBERS[0], &[]);
    assert!(flush_record(&mut witness, 1).is_some());
    assert!(flush_record(&mut witness, 2).is_none());
    witness.handle_log_synced(SyncPosition(2));
    assert!(flush_record(&mut witness, 3).is_some());
}

#[test]
fn log_truncated_without_a_snapshot_is_stale() {
    let record = flush_record(&mut start_witness(MEMBERS[0], &[]).0, 1).unwrap();
    let (witness, _) = start_witness(MEMBERS[0], &[&record]);
    assert_eq!(witness.get_status(), Status::Stale(StaleReason::MissingHistory));
}

#[test]
fn unverified_frames_cause_one_request_per_interval() {
    let (mut witness, _) = start_witness(MEMBERS[0], &[]);
    assert!(witness.admit(START, COORDINATOR, create_stamp(1, 5)));
    assert!((0..100).all(|_| !witness.admit(START, COORDINATOR, create_stamp(2, 9))));
    assert_eq!(witness.drain_actions().count(), 1);
}

#[test]
fn delayed_frame_of_the_previous_incarnation_revokes_verification() {
    let (mut member, _) = start_witness(MEMBERS[0], &[]);
    let (previous, record) = start_witness(COORDINATOR, &[]);
    let previous_stamp = |position| Stamp { position, ..previous.get_stamp() };
    let mut recovery = Recovery::default();
    recovery.replay(&record).unwrap();
    let (mut store, _) = recovery.finish(create_config(COORDINATOR, 7), SyncPosition(5), START);

    assert!(member.admit(START, COORDINATOR, previous_stamp(SyncPosition(5))));
    let handshake = store.create_handshake(MEMBERS[0]);
    member.handle_message(START, COORDINATOR, store.get_stamp(), &handshake).unwrap();
    member.drain_actions().for_each(drop);
    assert!(member.admit(START, COORDINATOR, store.get_stamp()));
    assert!(member.admit(START, COORDINATOR, previous_stamp(SyncPosition(6))));
    assert!(!member.admit(START, COORDINATOR, store.get_stamp()));
    let request = take_payload(&mut member);
    store.handle_message(START, MEMBERS[0], member.get_stamp(), &request).unwrap();
    assert!(matches!(store.get_status(), Status::Stale(StaleReason::PositionBehind { .. })));
}

#[test]
fn routed_message_needs_an_origin_that_is_verified_and_not_refused() {
    let (mut member, _) = start_witness(MEMBERS[0], &[]);
    member.attest_disk(START);
    let relay = NodeId(COORDINATOR.0 + 1);
    let relay_stamp = start_witness(relay, &[]).0.get_stamp();
    let mut is_delivered = |random_id, refused_node| {
        let stamp =
            Stamp { incarnation: Incarnation { counter: 1, random_id }, position: SyncPosition(1) };
        let payload = RoutedPayload::ToPlacement(ToPlacement::LaggingStores(Vec::new()));
        let mut routed = Routed::from_relay(relay, Origin::from_frame(COORDINATOR, stamp), payload);
        let result =
            member.handle_routed(START, relay, relay_stamp, &mut routed, |_, origin, _| {
                Some(origin) == refused_node
            });
        result.unwrap()
    };
    assert!(is_delivered(1, None));
    assert!(!is_delivered(1, Some(COORDINATOR)));
    assert!(!is_delivered(2, None), "another copy of the origin's disk is admitted");
    let actions = Vec::from_iter(member.drain_actions());
    let [Action::Send { to, message: NodeMessage::Routed(probe) }] = &actions[..] else {
        panic!("expected a routed probe, got {actions:?}");
    };
    assert_eq!((*to, &probe.remaining_nodes[..]), (relay, &[COORDINATOR][..]));
}

#[test]
fn answer_to_an_earlier_incarnation_does_not_count() {
    let (mut member, _) = start_witness(MEMBERS[0], &[]);
    let (mut previous, record) = start_witness(COORDINATOR, &[]);
    previous.flush(START);
    let request = take_payload(&mut previous);
    member.handle_message(START, COORDINATOR, previous.get_stamp(), &request).unwrap();
    let answer = take_payload(&mut member);

    let (current, _) = start_witness(COORDINATOR, &[&record]);
    for (mut store, expected_count) in [(previous, 2), (current, 3)] {
        store.handle_message(START, MEMBERS[0], member.get_stamp(), &answer).unwrap();
        assert_eq!(store.get_unanswered_witnesses().count(), expected_count);
    }
}

#[test]
fn arbitrary_bytes_are_rejected_or_leave_the_node_not_serving() {
    let mut random = SmallRng::seed_from_u64(0);
    let (mut message_count, mut record_count) = (0, 0);
    for _ in 0..100_000 {
        let bytes: Vec<u8> = (0..random.random_range(0..16))
            .map(|_| [0, 0, 1, random.random()][random.random_range(0..4)])
            .collect();
        let mut recovery = Recovery::default();
        record_count += usize::from(recovery.replay(&bytes).is_ok());
        let (mut witness, _) =
            recovery.finish(create_config(COORDINATOR, 1), SyncPosition(1), START);
        let result = witness.handle_message(START, MEMBERS[0], create_stamp(1, 1), &bytes);
        message_count += usize::from(result.is_ok());
        assert_ne!(witness.get_status(), Status::Serving);
    }
    assert!(message_count > 100 && record_count > 100, "{message_count}, {record_count}");
}

#[test]
fn placement_log_registers_one_of_two_copies_that_start_together_and_its_restart() {
    let first = create_stamp(1, 0);
    let copy = Stamp { incarnation: Incarnation { counter: 1, random_id: 7 }, ..first };
    let mut registry = StampRegistry::default();
    let starts = [(first, None), (copy, None), (create_stamp(2, 0), Some(create_stamp(1, 5)))];
    let results = starts.map(|(stamp, end)| {
        let observation = Observation { node: COORDINATOR, stamp, ends: Vec::from_iter(end) };
        registry.record_observations(vec![observation.clone()]);
        registry.list_refusals(&[observation]).is_empty()
    });
    assert_eq!(results, [true, false, true]);
}

#[test]
fn process_that_resumes_from_a_memory_snapshot_stops_at_a_later_position() {
    let ((mut member, _), (mut store, _)) =
        (start_witness(MEMBERS[0], &[]), start_witness(COORDINATOR, &[]));
    assert!(member.admit(
        START,
        COORDINATOR,
        Stamp { position: SyncPosition(2), ..store.get_stamp() }
    ));
    let handshake = member.create_handshake(COORDINATOR);
    store.handle_message(START, MEMBERS[0], member.get_stamp(), &handshake).unwrap();
    assert!(matches!(store.get_status(), Status::Stale(StaleReason::PositionBehind { .. })));
}
