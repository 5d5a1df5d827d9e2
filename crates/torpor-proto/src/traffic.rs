//! The busiest keys, regions and clients, as the stores estimate them from samples.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::request::ClientId;
use crate::{Key, RegionId};

/// The requests of this much recent time count.
pub const TRAFFIC_WINDOW: Duration = Duration::from_secs(10);
/// The most keys or regions for reads, and for writes, in a store's answer.
pub const MAX_TRAFFIC_ENTRIES: usize = 200;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
#[strum(serialize_all = "snake_case")]
pub enum Grouping {
    Key,
    Region,
    Client,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Key(Key),
    Region(RegionId),
    /// It includes the store that holds the connection.
    Connection(ClientId),
    /// The name that a store gives to its connections from one address and certificate.
    Client(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficEntry {
    pub is_write: bool,
    pub subject: Subject,
    /// One of the keys that were requested.
    pub example_key: Key,
    /// The estimated requests within [`TRAFFIC_WINDOW`].
    pub request_count: u64,
}

impl TrafficEntry {
    pub fn get_rate(&self) -> f64 {
        self.request_count as f64 / TRAFFIC_WINDOW.as_secs_f64()
    }
}

/// Sums the entries of each subject. Returns the `limit` busiest for reads, and then those for writes.
pub fn rank_traffic(
    entries: impl IntoIterator<Item = TrafficEntry>,
    limit: usize,
) -> Vec<TrafficEntry> {
    let mut totals = BTreeMap::<_, TrafficEntry>::new();
    for entry in entries {
        let (key, count) = ((entry.is_write, entry.subject.clone()), entry.request_count);
        totals.entry(key).and_modify(|total| total.request_count += count).or_insert(entry);
    }
    let mut totals = Vec::from_iter(totals.into_values());
    totals.sort_by_key(|total| (total.is_write, Reverse(total.request_count)));
    let kinds = totals.chunk_by(|left, right| left.is_write == right.is_write);
    kinds.flat_map(|entries| entries.iter().take(limit)).cloned().collect()
}

impl std::fmt::Display for Subject {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Key(key) => formatter.write_str(&crate::keys::escape_bytes(key)),
            Self::Region(region) => write!(formatter, "{region}"),
            Self::Connection(id) => {
                let store = id.find_store().unwrap_or_default();
                write!(formatter, "connection {} of store {store}", id.get_number())
            }
            Self::Client(name) => formatter.write_str(name),
        }
    }
}
