//! The map of the key space: a bounded number of cells, each a span of consecutive regions.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::{Value, json};
use torpor_proto::inspection::{AwakeLeader, RegionSpan};
use torpor_proto::traffic::{Subject, TrafficEntry};
use torpor_proto::{Key, RegionId};

use super::document::describe_key;

/// A region with this many requests or log entries per second is hot.
const HOT_RATE: f64 = 10.0;
const LISTED_REGION_COUNT: usize = 8;

#[derive(Debug, Default, Serialize)]
struct Cell {
    start: String,
    regions: u64,
    awake: u64,
    /// A region that is only read is hot without being awake.
    hot: u64,
}

#[derive(Default)]
struct BusyRegion {
    /// Known only for an awake region.
    start_key: Option<Key>,
    /// One that has been requested.
    example_key: Option<Key>,
    request_rate: f64,
    /// `None` if the region has just woken.
    entry_rate: Option<f64>,
}

impl BusyRegion {
    fn get_rate(&self) -> f64 {
        self.request_rate.max(self.entry_rate.unwrap_or(0.0))
    }
}

fn merge_regions(
    leaders: Vec<(AwakeLeader, Option<f64>)>,
    traffic: &[TrafficEntry],
) -> Vec<(RegionId, BusyRegion)> {
    let mut regions = BTreeMap::from_iter(leaders.into_iter().map(|(leader, entry_rate)| {
        (
            leader.region,
            BusyRegion { start_key: Some(leader.start_key), entry_rate, ..BusyRegion::default() },
        )
    }));
    for entry in traffic {
        if let Subject::Region(id) = entry.subject {
            let hibernated = BusyRegion { entry_rate: Some(0.0), ..BusyRegion::default() };
            let region = regions.entry(id).or_insert(hibernated);
            region.request_rate += entry.get_rate();
            region.example_key.get_or_insert_with(|| entry.example_key.clone());
        }
    }
    regions.into_iter().collect()
}

/// `leaders` holds each awake region's log entries per second, if that is known. `traffic` is by region.
pub fn describe_key_map(
    spans: &[RegionSpan],
    leaders: Vec<(AwakeLeader, Option<f64>)>,
    traffic: &[TrafficEntry],
) -> Value {
    let mut cells = Vec::from_iter(spans.iter().map(|span| Cell {
        start: describe_key(&span.start_key),
        regions: span.region_count,
        ..Cell::default()
    }));
    let mut regions = merge_regions(leaders, traffic);
    for (_, region) in &regions {
        let key = region.start_key.as_ref().or(region.example_key.as_ref());
        let end = spans.partition_point(|span| Some(&span.start_key) <= key);
        if let Some(cell) = cells[..end].last_mut() {
            cell.awake += u64::from(region.start_key.is_some());
            cell.hot += u64::from(region.get_rate() >= HOT_RATE);
        }
    }
    regions.sort_by(|(_, left), (_, right)| {
        right.get_rate().ceil().total_cmp(&left.get_rate().ceil())
    });
    let busiest = regions.iter().take(LISTED_REGION_COUNT).map(|(id, region)| {
        json!({
            "region": id.0,
            "key": region.example_key.as_ref().map(|it| describe_key(it)),
            "requests_per_s": region.request_rate,
            "entries_per_s": region.entry_rate,
        })
    });
    json!({ "cells": cells, "busiest": Vec::from_iter(busiest), "hot_rate": HOT_RATE })
}

#[cfg(test)]
mod tests {
    use torpor_proto::LogIndex;

    use super::*;

    #[test]
    fn regions_are_counted_in_the_cell_that_holds_their_start_key() {
        let spans = ["", "m"].map(|key| RegionSpan { start_key: key.into(), region_count: 5 });
        let leaders = [(1, "", 0.0), (2, "m", 50.0), (3, "z", 1.0)].map(|(id, key, rate)| {
            let (region, applied_index) = (RegionId(id), LogIndex(1));
            (AwakeLeader { region, start_key: key.into(), applied_index }, Some(rate))
        });
        let key_map = describe_key_map(&spans, leaders.into(), &[]);
        let expected = json!([
            { "start": "", "regions": 5, "awake": 1, "hot": 0 },
            { "start": "m", "regions": 5, "awake": 2, "hot": 1 },
        ]);
        assert_eq!(key_map["cells"], expected);
        assert_eq!(key_map["busiest"][0]["region"], 2);
        assert_eq!(key_map["busiest"][0]["key"], Value::Null);
    }

    #[test]
    fn example_key_of_an_awake_region_is_a_requested_one() {
        let (region, applied_index) = (RegionId(1), LogIndex(1));
        let leader = AwakeLeader { region, start_key: "m".into(), applied_index };
        let (subject, example_key) = (Subject::Region(region), "written".into());
        let writes = TrafficEntry { is_write: true, subject, example_key, request_count: 10 };
        let key_map = describe_key_map(&[], vec![(leader, Some(1.0))], &[writes]);
        assert_eq!(key_map["busiest"][0]["key"], "written");
    }

    #[test]
    fn region_that_is_only_read_is_hot_and_can_be_the_busiest() {
        let spans = ["", "m"].map(|key| RegionSpan { start_key: key.into(), region_count: 5 });
        let leader =
            AwakeLeader { region: RegionId(1), start_key: "".into(), applied_index: LogIndex(1) };
        let (subject, example_key) = (Subject::Region(RegionId(7)), "read".into());
        let reads = TrafficEntry { is_write: false, subject, example_key, request_count: 70_000 };
        let key_map = describe_key_map(&spans, vec![(leader, Some(50.0))], &[reads]);
        assert_eq!(
            key_map["cells"][1],
            json!({ "start": "m", "regions": 5, "awake": 0, "hot": 1 })
        );
        let expected =
            json!({ "region": 7, "key": "read", "requests_per_s": 7000.0, "entries_per_s": 0.0 });
        assert_eq!(key_map["busiest"][0], expected);
    }
}
