//! The map of the key space: a bounded number of cells, each a span of consecutive regions.

use std::cmp::Reverse;

use serde::Serialize;
use serde_json::{Value, json};
use torpor_proto::inspection::{AwakeLeader, RegionSpan};

use super::document::describe_key;

/// A region with this many log entries per second is hot.
const HOT_ENTRY_RATE: f64 = 10.0;
const LISTED_REGION_COUNT: usize = 8;

#[derive(Debug, Default, Serialize)]
struct Cell {
    start: String,
    regions: u64,
    /// Includes the hot regions.
    awake: u64,
    hot: u64,
}

/// `leaders` holds each awake region's log entries per second, if that is known.
pub fn describe_key_map(
    spans: &[RegionSpan],
    mut leaders: Vec<(AwakeLeader, Option<f64>)>,
) -> Value {
    let mut cells = Vec::from_iter(spans.iter().map(|span| Cell {
        start: describe_key(&span.start_key),
        regions: span.region_count,
        ..Cell::default()
    }));
    for (leader, rate) in &leaders {
        let end = spans.partition_point(|span| span.start_key <= leader.start_key);
        if let Some(cell) = cells[..end].last_mut() {
            cell.awake += 1;
            cell.hot += u64::from(*rate >= Some(HOT_ENTRY_RATE));
        }
    }
    leaders.sort_by_key(|(leader, rate)| {
        (Reverse(rate.map(|rate| rate.ceil() as u64)), leader.region)
    });
    let busiest = leaders.iter().take(LISTED_REGION_COUNT).map(|(leader, rate)| {
        json!({ "region": leader.region.0, "start": describe_key(&leader.start_key), "entries_per_s": rate })
    });
    json!({ "cells": cells, "busiest": Vec::from_iter(busiest), "hot_entries_per_s": HOT_ENTRY_RATE })
}

#[cfg(test)]
mod tests {
    use torpor_proto::{LogIndex, RegionId};

    use super::*;

    #[test]
    fn regions_are_counted_in_the_cell_that_holds_their_start_key() {
        let spans = ["", "m"].map(|key| RegionSpan { start_key: key.into(), region_count: 5 });
        let leaders = [(1, "", 0.0), (2, "m", 50.0), (3, "z", 1.0)].map(|(id, key, rate)| {
            let (region, applied_index) = (RegionId(id), LogIndex(1));
            (AwakeLeader { region, start_key: key.into(), applied_index }, Some(rate))
        });
        let key_map = describe_key_map(&spans, leaders.into());
        let expected = json!([
            { "start": "", "regions": 5, "awake": 1, "hot": 0 },
            { "start": "m", "regions": 5, "awake": 2, "hot": 1 },
        ]);
        assert_eq!(key_map["cells"], expected);
        assert_eq!(key_map["busiest"][0]["region"], 2);
    }
}
