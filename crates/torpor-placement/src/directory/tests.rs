//! Compares the table with a model, for histories whose reports arrive in random order.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use torpor_proto::KeyRange;
use torpor_proto::placement::{PlacementRequest, RegionReport};
use torpor_proto::region::Peer;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::request::Response;
use torpor_proto::route_page::{Position, RoutePage};
use torpor_proto::route_request::RouteQuery;
use torpor_proto::{Epoch, ReplicaId, codec};

use super::page::ChangedPage;
use super::record::Region;
use super::*;
use crate::state::{Chunk, State};

const KEY_COUNT: u16 = 2000;

fn make_key(index: u16) -> Key {
    index.to_be_bytes().to_vec().into()
}

fn create_state(split_key_count: u16) -> State {
    let mut state = State::default();
    let keys: Vec<Key> = (1..=split_key_count).map(|index| make_key(index * 5)).collect();
    if !keys.is_empty() {
        let keys = KeyPage::new(keys.iter().map(|key| &key[..]));
        state.directory.apply_command(DirectoryCommand::StageSplitKeys { offset: 0, keys });
    }
    let zones = [[4, 5], [6, 7], [8, 9]].map(|ids| ids.map(NodeId));
    let layout = Layout::new([&zones[0], &zones[1], &zones[2]]);
    let region_count = u64::from(split_key_count) + 1;
    state.directory.apply_command(DirectoryCommand::CreateRegions { region_count, layout });
    state
}

fn list_routes(state: &State) -> Vec<RegionDescriptor> {
    let (regions, range) = (state.directory.get_created_regions().unwrap(), KeyRange::default());
    regions.list_overlapping(&range).map(|region| region.into_descriptor()).collect()
}

/// Changes `regions` at random, and returns every descriptor that they have had.
fn make_history(regions: &mut Vec<RegionDescriptor>, rng: &mut SmallRng) -> Vec<RegionDescriptor> {
    let mut history = regions.clone();
    for step in 0..1500 {
        let key = make_key(rng.random_range(1..KEY_COUNT));
        let index = regions.partition_point(|region| region.range.start <= key) - 1;
        let merge_probability = if step < 900 { 0.1 } else { 0.8 };
        regions[index].epoch.0 += 1;
        if index + 1 < regions.len() && rng.random_bool(merge_probability) {
            let source = regions.remove(index + 1);
            regions[index].epoch = regions[index].epoch.max(Epoch(source.epoch.0 + 1));
            regions[index].range.end = source.range.end;
        } else if key > regions[index].range.start && rng.random_bool(0.7) {
            let mut child = regions[index].clone();
            (child.id, child.range.start) = (RegionId(10_000 + step), key.clone());
            regions[index].range.end = key;
            history.push(child.clone());
            regions.insert(index + 1, child);
        } else {
            let replica = ReplicaId(regions[index].epoch.0 + 3);
            let voter = &mut regions[index].voters[rng.random_range(0..3)];
            *voter = Peer { replica, store: NodeId(voter.store.0 ^ 1) };
        }
        history.push(regions[index].clone());
    }
    history
}

fn copy_through_image(state: &State) -> State {
    let (mut image, mut copy) = (state.take_image(4096), State::default());
    while let Some(chunk) = image.encode_next_chunk() {
        copy.load_chunk(&chunk).unwrap();
    }
    copy
}

fn assert_indexes_match(state: &State) {
    let table = &state.directory.regions;
    let mut expected: BTreeMap<Copyset, Vec<Key>> = BTreeMap::new();
    for region in table.list_regions_from(&[]) {
        expected.entry(region.record.get_copyset()).or_default().push(region.range.start);
    }
    assert!(expected.keys().eq(table.totals.copysets.keys()));
    for (copyset, start_keys) in expected {
        let find_page = |min_id| table.find_copyset_page(copyset, min_id);
        let mut found = Vec::new();
        for id in std::iter::successors(find_page(PageId(0)), |id| find_page(id.next())) {
            assert!(table.list_copyset_regions(id, copyset).next().is_some());
            found.extend(table.list_copyset_regions(id, copyset).map(|region| region.range.start));
        }
        found.sort();
        assert_eq!(found, start_keys);
        assert_eq!(table.totals.copysets[&copyset].count_regions(), found.len() as u64);
    }
}

fn assert_routes_partition_the_keys(state: &State) {
    let routes = list_routes(state);
    assert!(routes[0].range.start.is_empty() && routes[routes.len() - 1].range.end.is_empty());
    for pair in routes.windows(2) {
        assert!(
            pair[0].range.start < pair[0].range.end && pair[0].range.end == pair[1].range.start
        );
    }
    let range = KeyRange::new(make_key(333), make_key(1280));
    let regions: Vec<_> =
        state.directory.get_created_regions().unwrap().list_overlapping(&range).collect();
    let count_whole = |regions: &mut dyn Iterator<Item = &Region>| {
        regions.take_while(|region| !region.record.is_fragment).count()
    };
    let (head_count, tail_count) =
        (count_whole(&mut regions.iter()), count_whole(&mut regions.iter().rev()));
    let descriptors: Vec<_> = regions.into_iter().map(Region::into_descriptor).collect();
    assert_eq!(
        state.directory.get_created_regions().unwrap().get_routes(&range, 8192).unwrap_or_default(),
        descriptors[..head_count]
    );
    let query = RouteQuery::new(Position::Before(&range.end), range.clone(), 8192);
    assert_eq!(
        state.directory.regions.get_routes_around(&query).ok(),
        RoutePage::from_descriptors(&descriptors[descriptors.len() - tail_count..]).ok()
    );
    check_excerpts(&state.directory.regions);
}

/// Checks that a read on an excerpt equals the same read on `table`.
fn check_excerpts(table: &RegionTable) {
    let mut deferred_count = 0;
    for (index, limit) in (0..1400).step_by(37).zip([130, 300, 700, u32::MAX].into_iter().cycle()) {
        let key = make_key(index);
        let range = KeyRange::new(make_key(index / 2), make_key(index + 400));
        let ranges = vec![range.clone(), KeyRange::new(make_key(index + 700), "")];
        let query = |position, range| RouteQuery::new(position, range, limit);
        for request in [
            PlacementRequest::GetRoutes { range: range.clone(), limit },
            PlacementRequest::GetRoutesOfRanges { ranges, limit },
            PlacementRequest::GetRoutesAround(query(Position::At(&key), range)),
            PlacementRequest::GetRoutesAround(query(Position::Before(&key), KeyRange::default())),
        ] {
            let Some(read) = RouteRead::prepare(table, &request) else { continue };
            let expected = table.read_routes(&request).map(|it| Response::Placement(it.into()));
            assert!(read.execute() == expected, "{request:?}");
            deferred_count += 1;
        }
    }
    assert_eq!(
        deferred_count > 0,
        table.list_regions_from(&[]).filter(|it| !it.record.is_fragment).count() > 256
    );
}

#[test]
fn reports_in_any_order_converge_and_never_remove_a_live_replica() {
    for seed in 0..20 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut state = create_state(if seed % 2 == 0 { 0 } else { 390 });
        let mut regions = list_routes(&state);
        let mut history = make_history(&mut regions, rng);
        let is_live = |report: &RegionReport| {
            regions.iter().any(|it| it.id == report.descriptor.id && it.has_voter(report.replica))
        };
        let make_report = |descriptor: &RegionDescriptor| RegionReport {
            load: None,
            is_retained: false,
            descriptor: descriptor.clone(),
            replica: descriptor.voters[0].replica,
            statistics: None,
        };
        history.shuffle(rng);
        for (index, report) in history.iter().map(make_report).enumerate() {
            let table = &mut state.directory.regions;
            table.plan_update(&report).into_iter().for_each(|update| table.apply_update(&update));
            let range = &report.descriptor.range;
            assert!(
                table.list_overlapping(range).all(|it| it.record.epoch >= report.descriptor.epoch)
            );
            assert!(!(table.is_replica_removed(&report) && is_live(&report)), "{report:?}");
            if index % 97 == 3 {
                state = copy_through_image(&state);
            }
            if index % 31 == 0 {
                assert_routes_partition_the_keys(&state);
                assert_indexes_match(&state);
            }
        }
        assert_eq!(list_routes(&state), regions, "seed {seed}");
        let table = &state.directory.regions;
        assert!(table.list_regions_from(&[]).all(|region| !region.record.is_fragment));
        for report in history.iter().map(make_report) {
            assert_eq!(table.is_replica_removed(&report), !is_live(&report), "{report:?}");
        }
    }
}

#[test]
fn malformed_page_of_an_image_is_refused() {
    let empty_keys = KeyPage::new(std::iter::empty());
    let truncated_keys: KeyPage = codec::decode(&codec::encode(&("a", vec![2_u32]))).unwrap();
    let without_records =
        |start_keys| Page::Changed(Arc::new(ChangedPage { start_keys, records: Vec::new() }));
    let make_chunk = |id, page| Chunk::Regions(vec![(PageId(id), page)]);
    let load_chunk = |chunk: Chunk| create_state(1).load_chunk(&codec::encode(&chunk));
    let chunks = [
        make_chunk(1, without_records(empty_keys.clone())),
        make_chunk(1, without_records(KeyPage::new([&b"a"[..]].into_iter()))),
        make_chunk(1, Page::Initial(1..1)),
        make_chunk(1, Page::Initial(2..3)),
        make_chunk(0, Page::Initial(1..2)),
        make_chunk(u32::MAX, Page::Initial(1..2)),
        Chunk::SplitKeys(vec![Arc::new(empty_keys)]),
        Chunk::SplitKeys(vec![Arc::new(truncated_keys)]),
    ];
    for (index, chunk) in chunks.into_iter().enumerate() {
        assert!(load_chunk(chunk).is_err(), "chunk {index} was accepted");
    }
    // Memory does not follow the page ID.
    load_chunk(make_chunk(u32::MAX - 1, Page::Initial(1..2))).unwrap();
}

/// A server masks the boundaries in a response for a caller with prefixes, but not those in an error.
#[test]
fn error_for_an_unreported_region_does_not_depend_on_its_boundaries() {
    let [first_errors, second_errors] = [(6, 10), (7, 11)].map(|(start_index, end_index)| {
        let mut state = create_state(0);
        let parent = list_routes(&state).remove(0);
        for (id, range) in [
            (parent.id, KeyRange::new(Key::new(), make_key(start_index))),
            (RegionId(10_000), KeyRange::new(make_key(end_index), Key::new())),
        ] {
            let epoch = Epoch(parent.epoch.0 + 2);
            let report = RegionReport {
                load: None,
                is_retained: false,
                descriptor: RegionDescriptor { id, epoch, range, ..parent.clone() },
                replica: parent.voters[0].replica,
                statistics: None,
            };
            let table = &mut state.directory.regions;
            table.plan_update(&report).into_iter().for_each(|update| table.apply_update(&update));
        }
        let range = KeyRange::new(make_key(8), make_key(9));
        let query = RouteQuery::new(Position::Before(&range.end), range.clone(), 0);
        [
            state.directory.get_created_regions().unwrap().get_routes(&range, 1).unwrap_err(),
            state.directory.regions.get_routes_around(&query).unwrap_err(),
            state
                .directory
                .get_created_regions()
                .unwrap()
                .get_routes_of_ranges(&[range], 1)
                .unwrap_err(),
        ]
    });
    assert!(first_errors.iter().all(|it| matches!(it, Error::Unavailable(_))), "{first_errors:?}");
    assert_eq!(first_errors, second_errors);
}
