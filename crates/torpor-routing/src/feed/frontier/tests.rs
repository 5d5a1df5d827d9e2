//! Sequences of frames that a store rarely produces, on one region with replicas at stores 1 to 3.

use torpor_proto::feed::{FeedBatch, FeedFrame, FeedPoll, GroupId, SubscriptionId};
use torpor_proto::region::{Peer, RegionDescriptor};
use torpor_proto::{Epoch, KeyRange, NodeId, RegionId, ReplicaId, Timestamp};

use super::Frontier;
use crate::Delivery;
use crate::route_page::RoutePage;

const REGION: RegionId = RegionId(1);
const STORE: NodeId = NodeId(1);

/// Returns a frontier at timestamp 10 whose region is subscribed at `STORE`.
fn create_frontier() -> Frontier {
    let (range, start_ts) = (KeyRange::default(), Timestamp(10));
    let mut frontier = Frontier::new(vec![range.clone()], start_ts, start_ts, Delivery::Ordered);
    let voters = (1..=3).map(|id| Peer { replica: ReplicaId(id), store: NodeId(id) }).collect();
    let descriptor =
        RegionDescriptor { id: REGION, epoch: Epoch(1), range, voters, replica_move: None };
    assert!(frontier.insert_page(RoutePage::from_descriptors(&[descriptor]).unwrap()));
    assert_eq!(build_poll(&mut frontier).added.len(), 1);
    frontier
}

fn build_poll(frontier: &mut Frontier) -> FeedPoll {
    let mut poll = FeedPoll {
        filter: Default::default(),
        subscription: SubscriptionId(1),
        sequence: 1,
        ranges: Vec::new(),
        removed: Vec::new(),
        added: Vec::new(),
        ceiling: Timestamp::MAX,
        is_immediate: false,
    };
    frontier.fill_poll(STORE, &mut poll);
    poll
}

/// Applies a frame with `groups`, in which the region joins `joined`. Returns the minimum.
fn apply_groups(frontier: &mut Frontier, joined: Option<u32>, groups: &[(u32, u64)]) -> u64 {
    let frame = FeedFrame {
        joined: Vec::from_iter(joined.map(|group| (GroupId(group), vec![REGION]))),
        groups: groups.iter().map(|&(group, ts)| (GroupId(group), Timestamp(ts))).collect(),
        ..FeedFrame::default()
    };
    frontier.apply_frame(STORE, frame, Timestamp::MAX).unwrap();
    frontier.get_minimum().0
}

#[test]
fn batch_above_the_resolved_timestamp_is_ignored_until_the_region_is_added_again() {
    let mut frontier = create_frontier();
    let batch =
        FeedBatch { region: REGION, from: Timestamp(11), to: Timestamp(20), writes: vec![] };
    let frame = FeedFrame { batches: vec![batch], ..FeedFrame::default() };
    frontier.apply_frame(STORE, frame, Timestamp::MAX).unwrap();
    assert_eq!(apply_groups(&mut frontier, Some(1), &[(1, 30)]), 10);

    let poll = build_poll(&mut frontier);
    assert_eq!((poll.removed, poll.added[0].from), (vec![REGION], Timestamp(10)));
    assert_eq!(apply_groups(&mut frontier, Some(1), &[(1, 40)]), 40);
}

#[test]
fn region_that_changes_groups_takes_neither_the_old_advance_nor_a_lower_timestamp() {
    let mut frontier = create_frontier();
    assert_eq!(apply_groups(&mut frontier, Some(1), &[(1, 20)]), 20);
    assert_eq!(apply_groups(&mut frontier, Some(2), &[(1, 50), (2, 15)]), 20);
    assert_eq!(apply_groups(&mut frontier, None, &[(1, 60), (2, 25)]), 25);
}

#[test]
fn group_whose_timestamp_decreases_does_not_lower_its_members() {
    let mut frontier = create_frontier();
    assert_eq!(apply_groups(&mut frontier, Some(1), &[(1, 20)]), 20);
    assert_eq!(apply_groups(&mut frontier, None, &[(1, 15)]), 20);
    assert_eq!(apply_groups(&mut frontier, None, &[(1, 25)]), 25);
}
