use std::sync::Arc;

use torpor_proto::disaster::RECOVERY_EPOCH_STEP;
use torpor_proto::elapsed_time::Tick;
use torpor_proto::feed::Shard;
use torpor_proto::named_feed::{
    ConsumerId, FeedDefinition, FeedPurpose, FeedTarget, FeedUpdate, RECOVERY_FEED_NAME,
};
use torpor_proto::placement::{Decision, GcSafePoint, NodeRole};
use torpor_proto::region::{Peer, RegionDescriptor};
use torpor_proto::timeline::{HistoryPosition, TimelineRecord};
use torpor_proto::{Epoch, RegionId, ReplicaId, codec};

use super::*;
use crate::feeds::identify_consumer;
use crate::state::Command;

const UNIX_MS: u64 = 1000;

fn create_node(id: u32, role: NodeRole) -> (u64, NodeInfo) {
    let zone = format!("zone-{}", id % 3);
    (id.into(), NodeInfo { id: NodeId(id), role, zone, addresses: Default::default() })
}

fn create_nodes(store_ids: &[u32]) -> RecoveredNodes {
    RecoveredNodes {
        members: [1_000_001, 1_000_002, 1_000_003].map(|id| create_node(id, NodeRole::Placement)),
        stores: store_ids.iter().map(|id| create_node(*id, NodeRole::Store)).collect(),
        lost_stores: Vec::new(),
    }
}

/// A replica of a region on the stores 4 to 6, with a lock on its start key for each of `txns`.
fn create_replica(id: u64, epoch: u32, range: [&'static str; 2], txns: &[u8]) -> ReplicaInventory {
    let voters = (4..=6).map(|id| Peer { replica: ReplicaId(id), store: NodeId(id) }).collect();
    let create_lock = |txn: &u8| LockInventory {
        attempt: create_attempt(*txn),
        txn: TxnId([*txn; 16]),
        min_commit_ts: Timestamp(100 + u64::from(*txn)),
        range: KeyRange::from_key(range[0].as_bytes()),
    };
    let (id, epoch, locks) = (RegionId(id), Epoch(epoch), txns.iter().map(create_lock).collect());
    let range = KeyRange::new(range[0], range[1]);
    let descriptor = RegionDescriptor { id, epoch, range, voters, replica_move: None };
    ReplicaInventory {
        descriptor,
        log_end: FIRST_POSITION,
        complete_ts: Timestamp(20),
        has_unlogged_versions: false,
        is_log_only: false,
        size_bytes: 1,
        locks,
    }
}

fn create_attempt(txn: u8) -> AttemptId {
    AttemptId { begin_ts: Timestamp(50), nonce: txn.into() }
}

fn create_inventory(replicas: impl Into<Vec<ReplicaInventory>>) -> Inventory {
    Inventory { replicas: replicas.into(), last_region_id: RegionId(9), ..Inventory::default() }
}

/// Returns the state that the log records hold.
fn rebuild_state(
    survivor: Option<&State>,
    inventory: &Inventory,
    nodes: &RecoveredNodes,
    found_commits: &[(TxnId, Timestamp)],
) -> Result<(State, RebuildReport), Error> {
    let images = survivor.map(|state| Vec::from_iter(state.take_image(256).encode_chunks()));
    let rebuild = Rebuild::new(images.as_slice(), inventory, Default::default(), nodes, UNIX_MS)?;
    finish_rebuild(rebuild, found_commits)
}

fn finish_rebuild(
    rebuild: Rebuild,
    found_commits: &[(TxnId, Timestamp)],
) -> Result<(State, RebuildReport), Error> {
    let (records, report) = rebuild.finish(&found_commits.iter().copied().collect());
    let chunks = records.iter().filter_map(|record| match codec::decode(&record[1..]).unwrap() {
        Record::Chunk(chunk) => Some(chunk),
        _ => None,
    });
    Ok((load_image(&Vec::from_iter(chunks))?, report))
}

#[test]
fn directory_takes_the_newest_descriptors_and_reuses_no_identifier() {
    let inventory = create_inventory([
        create_replica(1, 2, ["", "m"], &[]),
        create_replica(1, 1, ["", ""], &[]),
        create_replica(7, 2, ["m", ""], &[]),
    ]);
    let (state, report) = rebuild_state(None, &inventory, &create_nodes(&[4, 5]), &[]).unwrap();
    let directory = &state.directory;
    let routes =
        directory.get_created_regions().unwrap().get_routes(&KeyRange::default(), 10).unwrap();
    assert_eq!(routes, [0, 2].map(|index| inventory.replicas[index].descriptor.clone()));
    assert!(directory.regions.list_regions_from(b"").all(|region| region.record.is_fixed));
    assert_eq!((report.region_count, report.gap), (2, None));
    assert!(directory.last_region_id > RegionId(1 << 32));
    assert!((1..=3).all(|id| directory.is_member_removed(NodeId(id))));
    let removed_store = directory.find_node(NodeId(6)).unwrap();
    assert_eq!((removed_store.state, &*removed_store.info.zone), (StoreState::Removed, "zone-0"));
}

#[test]
fn keys_without_a_replica_are_refused_unless_a_survivor_has_their_region() {
    let [left, right] =
        [create_replica(1, 1, ["", "m"], &[]), create_replica(2, 1, ["m", ""], &[])];
    let (nodes, partial_inventory) = (create_nodes(&[4, 5, 6]), create_inventory([left.clone()]));
    assert!(rebuild_state(None, &partial_inventory, &nodes, &[]).is_err());
    let (survivor, _) = rebuild_state(None, &create_inventory([left, right]), &nodes, &[]).unwrap();
    let (_, report) = rebuild_state(Some(&survivor), &partial_inventory, &nodes, &[]).unwrap();
    assert_eq!(report.region_count, 2);
}

#[test]
fn timestamps_continue_above_the_survivor_the_stores_and_the_clock() {
    let get_bound = |survivor_ms, store_ms| {
        let timestamp_bound = Timestamp::from_physical_ms(survivor_ms);
        let survivor = State { timestamp_bound, ..State::default() };
        let mut inventory = create_inventory([create_replica(1, 1, ["", ""], &[])]);
        inventory.newest_ts = Timestamp::from_physical_ms(store_ms);
        let rebuilt = rebuild_state(Some(&survivor), &inventory, &create_nodes(&[4, 5, 6]), &[]);
        rebuilt.unwrap().0.timestamp_bound.physical_ms()
    };
    assert_eq!(
        [get_bound(1, 1), get_bound(50_000, 1), get_bound(1, 70_000)],
        [3000, 52_000, 72_000]
    );
}

#[test]
fn attempt_commits_everywhere_if_any_part_has_and_is_otherwise_in_the_gap() {
    let [decided, logged, stored, lost, ended] = [1, 2, 3, 4, 5];
    let mut survivor = State::default();
    survivor.decisions.decide(DecisionRecord::new_commit(create_attempt(decided), Timestamp(201)));
    let log_end = LogPosition::default();
    let lagging_replica = ReplicaInventory { log_end, ..create_replica(2, 1, ["m", ""], &[ended]) };
    let mut inventory = create_inventory([
        create_replica(1, 1, ["", "m"], &[decided, logged, stored]),
        create_replica(2, 1, ["m", ""], &[lost]),
        lagging_replica,
    ]);
    inventory.commits.push((create_attempt(logged), Timestamp(202)));
    let found_commits = [(TxnId([stored; 16]), Timestamp(203))];
    let (state, report) =
        rebuild_state(Some(&survivor), &inventory, &create_nodes(&[4, 5, 6]), &found_commits)
            .unwrap();

    let get_decision = |txn| state.decisions.get_decision(create_attempt(txn)).unwrap();
    let expected = [201, 202, 203].map(|ts| Decision::Committed(Timestamp(ts)));
    assert_eq!([decided, logged, stored].map(get_decision), expected);
    assert_eq!([lost, ended].map(get_decision), [Decision::Expired; 2]);
    let outcomes = report.txns.iter().map(|txn| (txn.id.0[0], txn.commit_ts.map(|ts| ts.0)));
    assert_eq!(Vec::from_iter(outcomes), [(logged, Some(202)), (stored, Some(203)), (lost, None)]);
    let spans = vec![GapSpan { range: KeyRange::from_key(b"m"), from_ts: Timestamp(103) }];
    assert_eq!(*state.directory.gaps, [Gap { spans, to_ts: state.timestamp_bound }]);
}

#[test]
fn copy_of_a_discarded_replica_of_the_first_epoch_describes_its_keys() {
    let mut inventory = create_inventory([create_replica(1, 1, ["", "m"], &[])]);
    inventory.retained_copies.push(create_replica(2, 0, ["m", ""], &[]));
    let (state, _) = rebuild_state(None, &inventory, &create_nodes(&[4, 5, 6]), &[]).unwrap();
    assert_eq!(state.directory.count_regions(), 2);
}

#[test]
fn lost_gap_of_a_region_is_recorded_again_over_the_retained_history() {
    let mut inventory = create_inventory([
        create_replica(1, 1, ["", "m"], &[]),
        create_replica(2, RECOVERY_EPOCH_STEP + 1, ["m", ""], &[]),
    ]);
    inventory.gc_safe_point.history_ts = Timestamp(30);
    let nodes = create_nodes(&[4, 5, 6]);
    let (state, report) = rebuild_state(None, &inventory, &nodes, &[]).unwrap();
    let expected = GapSpan { range: KeyRange::new("m", ""), from_ts: Timestamp(30) };
    assert_eq!(report.gap.unwrap().spans, [expected]);
    let (state, report) = rebuild_state(Some(&state), &inventory, &nodes, &[]).unwrap();
    assert_eq!((report.gap, state.directory.gaps.len()), (None, 1));
}

#[test]
fn consumers_are_fenced_and_history_is_held_for_the_feeds_that_were_lost() {
    let create_feed = |request_ts, start_ts| FeedUpdate::Create {
        request_ts,
        definition: Arc::default(),
        start_ts,
        allows_existing: true,
    };
    let mut survivor = State { timestamp_bound: Timestamp(100), ..State::default() };
    let attach = FeedUpdate::Attach { request_ts: Timestamp(70), shard_index: None, start: None };
    for update in [create_feed(Timestamp(60), Timestamp(60)), attach] {
        survivor.feeds.apply_update("kept".into(), &update, &survivor.get_history());
    }
    let feed = survivor.feeds.get_feed("kept").unwrap();
    let consumer: ConsumerId = identify_consumer(feed, None, Timestamp(70)).unwrap();
    let mut inventory = create_inventory([create_replica(1, 1, ["", ""], &[])]);
    inventory.gc_safe_point.history_ts = Timestamp(30);
    let (mut state, report) =
        rebuild_state(Some(&survivor), &inventory, &create_nodes(&[4, 5, 6]), &[]).unwrap();
    assert_eq!(report.feeds[0].shards[0].acknowledged.timestamp, Timestamp(60));

    let (history, now) = (&state.get_history(), state.timestamp_bound);
    let acknowledge = FeedUpdate::Acknowledge { consumer, position: Timestamp(80).into() };
    let result = state.feeds.plan_update("kept", &acknowledge, history);
    assert!(matches!(result, Err(Error::Fenced(_))));
    let result = state.feeds.plan_update("lost", &create_feed(now, now), history);
    assert!(matches!(result, Err(Error::InvalidArgument(it)) if it.contains(RECOVERY_FEED_NAME)));
    assert!(state.feeds.plan_update("lost", &create_feed(now, Timestamp(30)), history).is_ok());
    let point = GcSafePoint { history_ts: now, first_try_ms: 0 };
    assert_eq!(state.feeds.limit_collection(point, history).history_ts, Timestamp(30));
}

#[test]
fn rollback_supersedes_a_newer_directory_that_has_been_through_a_recovery() {
    let nodes = create_nodes(&[4, 5, 6]);
    let merged = create_inventory([create_replica(1, RECOVERY_EPOCH_STEP + 10, ["", ""], &[])]);
    let (survivor, _) = rebuild_state(None, &merged, &nodes, &[]).unwrap();
    let mut inventory = create_inventory([
        create_replica(1, 1, ["", "m"], &[]),
        create_replica(2, 1, ["m", ""], &[]),
    ]);
    let images = [Vec::from_iter(survivor.take_image(256).encode_chunks())];
    let plan = plan_rollback(&images, &[(NodeId(4), inventory.clone())].into()).unwrap();
    let expected = Vec::from_iter(plan.kept_replicas[&NodeId(4)].values().flatten().cloned());
    for (replica, descriptor) in inventory.replicas.iter_mut().zip(&expected) {
        replica.descriptor = descriptor.clone();
    }
    let (state, _) = rebuild_state(Some(&survivor), &inventory, &nodes, &[]).unwrap();
    assert_eq!(
        state
            .directory
            .get_created_regions()
            .unwrap()
            .get_routes(&KeyRange::default(), 10)
            .unwrap(),
        expected
    );
}

#[test]
fn recorded_loss_becomes_a_gap_below_the_retained_history_and_outlasts_all_members() {
    let (nodes, from_ts) = (create_nodes(&[4, 5, 6]), Timestamp(20));
    let mut inventory = create_inventory([create_replica(1, 1, ["", ""], &[])]);
    inventory.gc_safe_point.history_ts = Timestamp(30);
    inventory.loss_record = Some(LossRecord { gaps: Vec::new(), pending_from_ts: Some(from_ts) });
    let gap = rebuild_state(None, &inventory, &nodes, &[]).unwrap().1.gap.unwrap();
    assert_eq!(gap.spans, [GapSpan { range: KeyRange::default(), from_ts }]);

    inventory.loss_record = Some(LossRecord { gaps: vec![gap.clone()], pending_from_ts: None });
    let (state, report) = rebuild_state(None, &inventory, &nodes, &[]).unwrap();
    assert!(state.timestamp_bound > gap.to_ts);
    assert_eq!(*state.directory.gaps, report.earlier_gaps);
    assert_eq!((report.gap, report.earlier_gaps), (None, vec![gap]));
}

/// A rollback at 30 s has abandoned the history after 20 s. The stores have run until 50 s.
#[test]
fn abandoned_position_is_refused_after_a_recovery_without_a_survivor() {
    let timelines = [(0, 10), (20, 30)].map(|(previous_end, start)| Timeline {
        id: TimelineId(create_ts(start)),
        previous_end_ts: create_ts(previous_end),
        is_contiguous: true,
    });
    let (timelines, bound_ts) = (timelines.into(), create_ts(31));
    let mut inventory = create_inventory([create_replica(1, 1, ["", ""], &[])]);
    inventory.newest_ts = create_ts(50);
    inventory.timeline_record = TimelineRecord { timelines, bound_ts, ..Default::default() };
    for stores in [&[4, 5, 6][..], &[4]] {
        let rebuild =
            Rebuild::new(&[], &inventory, Default::default(), &create_nodes(stores), 90_000)
                .unwrap();
        let (state, _) = finish_rebuild(rebuild, &[]).unwrap();
        let is_refused = |(timeline_seconds, seconds)| {
            let position = create_position(timeline_seconds, seconds);
            state.timelines.check_position(position, create_ts(100)).is_err()
        };
        assert_eq!([(10, 25), (22, 25)].map(is_refused), [true; 2]);
        assert_eq!([(10, 15), (30, 35), (40, 50)].map(is_refused), [false; 3]);
    }
}

/// The stores have reached 50 s. The survivor has continued at 60 s from a copy of 20 s.
#[test]
fn restored_stores_keep_their_own_history_beside_a_diverged_survivor() {
    let create_timeline = |seconds, previous_end_ts| Timeline {
        id: TimelineId(create_ts(seconds)),
        previous_end_ts,
        is_contiguous: true,
    };
    let mut survivor = State::default();
    survivor.apply_command(Command::StartStrictTimeline(create_timeline(10, Timestamp::ZERO)));
    let mut inventory = create_inventory([create_replica(1, 1, ["", ""], &[])]);
    (inventory.newest_ts, inventory.reached_ts) = (create_ts(50), create_ts(50));
    inventory.timeline_record = survivor.timelines.get_record(create_ts(11));
    inventory.loss_record = Some(LossRecord { gaps: vec![], pending_from_ts: Some(create_ts(1)) });
    survivor.apply_command(Command::StartTimelineAfterRestart(create_timeline(60, create_ts(20))));
    let (state, report) =
        rebuild_state(Some(&survivor), &inventory, &create_nodes(&[4, 5, 6]), &[]).unwrap();
    assert!(report.gap.unwrap().to_ts > create_ts(60));
    assert!(state.timelines.check_position(create_position(10, 45), create_ts(100)).is_ok());
}

/// The stores have reached 50 s. Unless one has kept running, they can have been rolled back from 70 s.
#[test]
fn position_needs_a_bound_that_the_restarted_stores_have_reached() {
    let id = TimelineId(create_ts(10));
    let timeline = Timeline { id, previous_end_ts: Timestamp::ZERO, is_contiguous: true };
    let mut survivor = State::default();
    survivor.apply_command(crate::state::Command::StartTimelineAfterRestart(timeline));
    let mut inventory = create_inventory([create_replica(1, 1, ["", ""], &[])]);
    (inventory.newest_ts, inventory.reached_ts) = (create_ts(51), create_ts(50));
    inventory.timeline_record = survivor.timelines.get_record(create_ts(11));
    survivor.timestamp_bound = create_ts(80);
    let newer_images = [Vec::from_iter(survivor.take_image(256).encode_chunks())];
    for (images, stores, is_record_current) in [
        (&[][..], &[4, 5][..], false),
        (&[], &[4], false),
        (&newer_images, &[4, 5], false),
        (&[], &[4], true),
    ] {
        inventory.is_record_current = is_record_current;
        let rebuild =
            Rebuild::new(images, &inventory, Default::default(), &create_nodes(stores), 90_000)
                .unwrap();
        let timelines = finish_rebuild(rebuild, &[]).unwrap().0.timelines;
        let is_proven = |(timeline_seconds, seconds, bound_seconds)| {
            let position = HistoryPosition {
                bound_ts: create_ts(bound_seconds),
                ..create_position(timeline_seconds, seconds)
            };
            timelines.check_position(position, create_ts(100)) == Ok(None)
        };
        assert!(is_proven((10, 49, 50)));
        assert_eq!(
            [(10, 49, 51), (10, 70, 71), (60, 70, 71)].map(is_proven),
            [is_record_current; 3]
        );
    }
}

fn create_ts(seconds: u64) -> Timestamp {
    Timestamp::from_physical_ms(1000 * seconds).next()
}

fn create_position(timeline_seconds: u64, seconds: u64) -> HistoryPosition {
    let timeline = TimelineId(create_ts(timeline_seconds));
    HistoryPosition { timeline, timestamp: create_ts(seconds), ..Default::default() }
}

#[test]
fn feed_of_a_user_with_the_name_of_the_recovery_hold_blocks_no_creation() {
    let mut state = State { timestamp_bound: Timestamp(100), ..State::default() };
    let (history, request_ts, definition) = (state.get_history(), Timestamp(60), Arc::default());
    let create =
        FeedUpdate::Create { request_ts, definition, start_ts: request_ts, allows_existing: true };
    state.feeds.apply_update(RECOVERY_FEED_NAME.into(), &create, &history);
    state.feeds.get_feed(RECOVERY_FEED_NAME).unwrap();
    assert!(state.feeds.plan_update("billing", &create, &history).unwrap().is_some());
}

#[test]
fn newer_excerpt_supplies_the_elapsed_time_and_the_seeks() {
    let build_ts = |seconds: u64| Timestamp::from_physical_ms(1000 * seconds);
    let run_until = |state: &mut State, end_s: u64| {
        for time_s in state.timestamp_bound.physical_ms() / 1000 + 1..=end_s {
            state.timestamp_bound = build_ts(time_s);
            let tick = Tick { interval_ms: 1000, ts: build_ts(time_s), ..Tick::default() };
            state.apply_command(Command::Tick(tick));
        }
    };
    let update_feed = |state: &mut State, update: FeedUpdate| {
        state.feeds.apply_update("billing".into(), &update, &state.get_history());
    };
    let take_image = |state: &State| Vec::from_iter(state.take_image(256).encode_chunks());
    let mut state = State::default();
    run_until(&mut state, 20);
    let (request_ts, definition) = (build_ts(15), Arc::default());
    let create =
        FeedUpdate::Create { request_ts, definition, start_ts: request_ts, allows_existing: false };
    update_feed(&mut state, create);
    let (old_image, old_excerpt) = (take_image(&state), state.take_excerpt());
    run_until(&mut state, 100);
    let target = FeedTarget { position: build_ts(5).into(), shard: None };
    update_feed(
        &mut state,
        FeedUpdate::Seek { request_ts: build_ts(99), shard_index: None, target },
    );

    let inventory = create_inventory([create_replica(1, 1, ["", ""], &[])]);
    for (images, excerpt, expected_checkpoint) in [
        (vec![], state.take_excerpt(), None),
        (vec![old_image], state.take_excerpt(), Some(build_ts(5))),
        (vec![take_image(&state)], old_excerpt, Some(build_ts(5))),
    ] {
        let nodes = create_nodes(&[4, 5, 6]);
        let rebuild = Rebuild::new(&images, &inventory, excerpt, &nodes, UNIX_MS).unwrap();
        let (rebuilt, _) = finish_rebuild(rebuild, &[]).unwrap();
        assert!(rebuilt.timestamp_bound > build_ts(100));
        let cutoff_ts =
            rebuilt.elapsed_time.unwrap().get_cutoff_ts(Timestamp::MAX, Duration::from_secs(30));
        assert!((build_ts(69)..=build_ts(70)).contains(&cutoff_ts), "{cutoff_ts}");
        let feed = rebuilt.feeds.get_feed("billing").ok();
        assert_eq!(feed.map(|feed| feed.shards[0].acknowledged.timestamp), expected_checkpoint);
    }
}

#[test]
fn excerpt_removes_only_a_feed_that_was_dropped_and_created_again() {
    let mut state = State { timestamp_bound: create_ts(100), ..State::default() };
    let update_feed = |state: &mut State, name: &str, update: FeedUpdate| {
        state.feeds.apply_update(name.into(), &update, &state.get_history());
    };
    let build_create = |request_s, start_s| FeedUpdate::Create {
        request_ts: create_ts(request_s),
        definition: Arc::default(),
        start_ts: create_ts(start_s),
        allows_existing: false,
    };
    let take_image = |state: &State| Vec::from_iter(state.take_image(256).encode_chunks());
    update_feed(&mut state, "audit", build_create(20, 20));
    update_feed(&mut state, "billing", build_create(20, 20));
    let (old_image, old_excerpt) = (take_image(&state), state.take_excerpt());
    update_feed(&mut state, "billing", FeedUpdate::Drop { request_ts: create_ts(30) });
    update_feed(&mut state, "billing", build_create(40, 5));
    update_feed(&mut state, "search", build_create(40, 40));
    // Both states have the same `timestamp_bound`, so the result lists both feeds named "billing".
    let mut merged_excerpt = old_excerpt.clone();
    merged_excerpt.merge(state.take_excerpt());
    assert!(!old_excerpt.has_seek("billing", create_ts(40)));
    assert!(merged_excerpt.has_seek("billing", create_ts(40)));

    let inventory = create_inventory([create_replica(1, 1, ["", ""], &[])]);
    for (image, excerpt, expected_names) in [
        (old_image.clone(), state.take_excerpt(), vec!["audit"]),
        (old_image, merged_excerpt.clone(), vec!["audit"]),
        (take_image(&state), old_excerpt, vec!["audit", "billing", "search"]),
        (take_image(&state), merged_excerpt, vec!["audit", "billing", "search"]),
    ] {
        let nodes = create_nodes(&[4, 5, 6]);
        let rebuild = Rebuild::new(&[image], &inventory, excerpt, &nodes, UNIX_MS).unwrap();
        let (_, report) = finish_rebuild(rebuild, &[]).unwrap();
        assert_eq!(Vec::from_iter(report.feeds.iter().map(|it| &it.name)), expected_names);
    }
}

#[test]
fn stale_feed_moves_only_to_what_the_excerpt_shows_and_a_change_log_is_kept() {
    let mut state = State { timestamp_bound: create_ts(100), ..State::default() };
    let update_feed = |state: &mut State, name: &str, update: FeedUpdate| {
        state.feeds.apply_update(name.into(), &update, &state.get_history());
    };
    let create_feed = |state: &mut State, name: &str, definition: FeedDefinition| {
        let (request_ts, definition) = (create_ts(20), Arc::new(definition));
        let (start_ts, allows_existing) = (request_ts, false);
        update_feed(
            state,
            name,
            FeedUpdate::Create { request_ts, definition, start_ts, allows_existing },
        );
    };
    let max_hold = Some(Duration::from_secs(3600));
    create_feed(&mut state, "acknowledged", FeedDefinition::default());
    create_feed(&mut state, "dropped", FeedDefinition::default());
    create_feed(&mut state, "failed", FeedDefinition { max_hold, ..FeedDefinition::default() });
    let old_image = Vec::from_iter(state.take_image(256).encode_chunks());

    state.timestamp_bound = create_ts(100).saturating_add(Duration::from_secs(7200));
    let purpose = Some(FeedPurpose::ChangeLog { url: "s3://b".into(), start_ts: create_ts(20) });
    create_feed(&mut state, "log", FeedDefinition { purpose, ..FeedDefinition::default() });
    update_feed(&mut state, "dropped", FeedUpdate::Drop { request_ts: create_ts(30) });
    let consumer = ConsumerId { shard: Shard::ALL, session: create_ts(30) };
    for name in ["acknowledged", "log"] {
        let (request_ts, position) = (consumer.session, create_ts(90).into());
        update_feed(
            &mut state,
            name,
            FeedUpdate::Attach { request_ts, shard_index: None, start: None },
        );
        update_feed(&mut state, name, FeedUpdate::Acknowledge { consumer, position });
    }
    state.apply_command(Command::Collect(state.timestamp_bound));
    let mut inventory = create_inventory([create_replica(1, 1, ["", ""], &[])]);
    inventory.gc_safe_point = state.store_gc_safe_point;
    assert_eq!(inventory.gc_safe_point.history_ts, create_ts(90));

    let unmoved = vec![("acknowledged", 20, false), ("dropped", 20, false), ("failed", 20, false)];
    let current = vec![("acknowledged", 90, false), ("failed", 20, true), ("log", 90, false)];
    for (images, excerpt, expected) in [
        (vec![old_image.clone()], PlacementExcerpt::default(), unmoved),
        (vec![old_image], state.take_excerpt(), current),
        (vec![], state.take_excerpt(), vec![("log", 90, false)]),
    ] {
        let nodes = create_nodes(&[4, 5, 6]);
        let rebuild = Rebuild::new(&images, &inventory, excerpt, &nodes, UNIX_MS).unwrap();
        let (_, report) = finish_rebuild(rebuild, &[]).unwrap();
        let shards = report.feeds.iter().map(|feed| {
            let shard = &feed.shards[0];
            (feed.name.as_str(), shard.acknowledged.timestamp, shard.failed_ts.is_some())
        });
        let expected = expected.into_iter().map(|it| (it.0, create_ts(it.1), it.2));
        assert_eq!(Vec::from_iter(shards), Vec::from_iter(expected));
    }
}

#[test]
fn late_record_of_losses_drops_no_gap_and_no_later_pending_loss() {
    let build_record = |to_ts: Option<u64>, pending_ts: Option<u64>| {
        let spans = vec![GapSpan { range: KeyRange::default(), from_ts: Timestamp(10) }];
        let gaps = Vec::from_iter(to_ts.map(|it| Gap { spans, to_ts: Timestamp(it) }));
        LossRecord { gaps, pending_from_ts: pending_ts.map(Timestamp) }
    };
    for (update_ts, expected_gap_count, is_pending) in
        [(None, 1, true), (Some(40), 2, true), (Some(60), 2, false)]
    {
        let mut record = build_record(Some(30), Some(20));
        record.apply_update(build_record(update_ts, None), Timestamp(50));
        assert_eq!(
            (record.gaps.len(), record.pending_from_ts.is_some()),
            (expected_gap_count, is_pending),
            "{update_ts:?}"
        );
    }
}
