//! Sequences of frames that a store rarely produces, on one region with replicas at stores 1 to 3.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_proto::feed::{FeedBatch, FeedFrame, FeedPoll, GroupId, SubscriptionId};
use torpor_proto::region::{Peer, RegionDescriptor};
use torpor_proto::route_page::RoutePage;
use torpor_proto::{Epoch, KeyRange, NodeId, RegionId, ReplicaId, Timestamp};

use super::Frontier;
use crate::Delivery;

const REGION: RegionId = RegionId(1);
const STORE: NodeId = NodeId(1);

/// Returns a frontier at timestamp 10 whose region is subscribed at `STORE`.
fn create_frontier() -> Frontier {
    let (range, start_ts) = (KeyRange::default(), Timestamp(10));
    let mut frontier = Frontier::new(vec![range], start_ts, start_ts, Delivery::Ordered);
    insert_route(&mut frontier, Epoch(1));
    assert_eq!(build_poll(&mut frontier).added.len(), 1);
    frontier
}

fn insert_route(frontier: &mut Frontier, epoch: Epoch) {
    insert_route_of_range(frontier, epoch, KeyRange::default());
}

fn insert_route_of_range(frontier: &mut Frontier, epoch: Epoch, range: KeyRange) {
    let voters = (1..=3).map(|id| Peer { replica: ReplicaId(id), store: NodeId(id) }).collect();
    let descriptor = RegionDescriptor { id: REGION, epoch, range, voters, replica_move: None };
    assert!(frontier.insert_page(RoutePage::from_descriptors(&[descriptor]).unwrap()));
}

/// Runs `tick_count` ticks, and returns the number of route loads that they request.
fn count_route_requests(frontier: &mut Frontier, tick_count: usize) -> usize {
    let requests = (0..tick_count).filter_map(|_| {
        frontier.handle_tick(Timestamp::MAX);
        frontier.take_route_requests(&BTreeSet::new()).pop()
    });
    requests.count()
}

fn build_poll(frontier: &mut Frontier) -> FeedPoll {
    let mut poll = FeedPoll {
        max_frame_bytes: None,
        is_reserved: false,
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

#[test]
fn route_of_a_stalled_region_is_checked_until_it_advances() {
    let mut frontier = create_frontier();
    apply_groups(&mut frontier, Some(1), &[(1, 20)]);
    assert_eq!(count_route_requests(&mut frontier, 29), 0);
    assert_eq!(count_route_requests(&mut frontier, 40), 4);
    apply_groups(&mut frontier, None, &[(1, 30)]);
    assert_eq!(count_route_requests(&mut frontier, 29), 0);
}

#[test]
fn new_route_is_subscribed_at_every_replica_only_if_its_keys_lag() {
    for (lag_ms, expected_store_count) in [(900, 1), (1100, 3)] {
        let mut frontier = create_frontier();
        let newest_ts = Timestamp(20).saturating_add(Duration::from_millis(lag_ms));
        apply_groups(&mut frontier, Some(1), &[(1, 20), (2, newest_ts.0)]);
        insert_route(&mut frontier, Epoch(2));
        let streams = frontier.streams.values().filter(|stream| !stream.queued.is_empty());
        assert_eq!(streams.count(), expected_store_count);
    }
}

#[test]
fn region_behind_full_frames_is_hedged_sooner_unless_it_reads_history() {
    for (lag_seconds, expected_tick_count) in [(1, 60), (10, 200)] {
        let mut frontier = create_frontier();
        frontier.newest_ts = Timestamp(10).saturating_add(Duration::from_secs(lag_seconds));
        let hedge_tick_count = (1..=300).find(|_| {
            let frame = FeedFrame { has_more: true, ..FeedFrame::default() };
            frontier.apply_frame(STORE, frame, Timestamp::MAX).unwrap();
            frontier.handle_tick(Timestamp::MAX);
            frontier.streams.len() == 3
        });
        assert_eq!(hedge_tick_count, Some(expected_tick_count));
    }
}

#[test]
fn region_that_keeps_changing_groups_without_an_advance_is_hedged() {
    let mut frontier = create_frontier();
    for group in 1..=10 {
        apply_groups(&mut frontier, Some(group), &[(group, 20)]);
        (0..8).for_each(|_| frontier.handle_tick(Timestamp::MAX));
    }
    assert_eq!(frontier.streams.len(), 3);
}

#[test]
fn stalled_region_waits_for_an_election_only_if_it_does_not_lag_yet() {
    for (lag_ms, expected_tick_counts) in [(900, 36..40), (1100, 13..14)] {
        for group in [None, Some(1)] {
            let mut frontier = create_frontier();
            let newest_ts = Timestamp(20).saturating_add(Duration::from_millis(lag_ms));
            let groups = [(1, 20), (2, newest_ts.0)];
            apply_groups(&mut frontier, group, &groups);
            let hedge_tick_count = (1..).find(|_| {
                apply_groups(&mut frontier, None, &groups);
                frontier.handle_tick(Timestamp::MAX);
                frontier.streams.len() == 3
            });
            assert!(
                expected_tick_counts.contains(&hedge_tick_count.unwrap()),
                "{lag_ms} ms, {group:?}"
            );
        }
    }
}

#[test]
fn missing_route_becomes_overdue_although_another_keeps_changing() {
    let mut frontier = create_frontier();
    let overdue_range = (2..40).find_map(|epoch| {
        insert_route_of_range(&mut frontier, Epoch(epoch), KeyRange::new("", "m"));
        frontier.handle_tick(Timestamp::MAX);
        frontier.take_overdue_range()
    });
    assert_eq!(overdue_range, Some(KeyRange::new("m", "")));
}
