//! What a store tells an operator about itself. Only `ConfirmSeek` needs the placement service, and none a majority.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::region::ResolvedBlocker;
use crate::request::ClientId;
use crate::traffic::Grouping;
use crate::{Key, LogIndex, RegionId, Timestamp};

/// The most spans in the answer to `GetRegionSpans`.
pub const MAX_REGION_SPANS: u64 = 1024;

/// The replica with the lowest resolved timestamp in one store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowestReplica {
    /// Zero if the replica has had none since it was created or its store started.
    pub resolved_ts: Timestamp,
    pub region: RegionId,
    /// `None` unless the replica is late.
    pub blocker: Option<ResolvedBlocker>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inspection {
    /// Gives `Response::Report`.
    GetReport,
    /// Gives `Response::Activity`.
    GetActivity,
    /// Gives `Response::Slowest`. Like `GetReport`, it does not wait for a busy worker.
    GetSlowestReplica,
    /// Gives `PlacementResponse::Regions` with the descriptors of the local replicas that hold the keys.
    LocateKeys(KeySearch),
    /// Gives `Response::Survivors` with the local copies of this key. It visits every replica.
    ListSurvivors(Key),
    /// Gives `Response::ContendedKeys`.
    GetContendedKeys,
    /// Gives `Response::Traffic`.
    GetTraffic(Grouping),
    /// Gives `Response::ClientNames`, with one for each of these connections of the store.
    NameClients(Vec<ClientId>),
    /// Gives `Response::Done` once the store has saved this seek of a named feed, or a later one. Needs version 6.
    ConfirmSeek { name: String, seek_ts: Timestamp },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeySearch {
    /// Up to [`MAX_LOCATED_KEYS`] keys. It can miss a replica that overlaps several others.
    Indexed(Vec<Key>),
    /// Visits every replica, so an empty result proves that the store has none with the key.
    Exhaustive(Key),
}

pub const MAX_LOCATED_KEYS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreActivity {
    /// For each kind of request, the count in each latency bucket since the store started.
    pub latency_counts: Vec<Vec<u64>>,
    /// The tries that are in no bucket, because they were refused or committed nothing.
    pub failure_count: u64,
    /// A bounded number of the awake leaders, starting with those that are being written.
    pub awake_leaders: Vec<AwakeLeader>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwakeLeader {
    pub region: RegionId,
    pub start_key: Key,
    pub applied_index: LogIndex,
}

/// Consecutive regions, which end where the next span starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionSpan {
    pub start_key: Key,
    pub region_count: u64,
}

/// The most keys in a list of [`ContendedKey`].
pub const MAX_CONTENDED_KEYS: usize = 10;
pub const CONTENTION_WINDOW: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContendedKey {
    pub key: Key,
    /// The requests that found the key in use or overwritten, in the last one to two
    /// [`CONTENTION_WINDOW`]s.
    pub conflict_count: u64,
}

/// Returns the [`MAX_CONTENDED_KEYS`] most contended of `keys`, the most contended first. A key whose
/// leader has moved occurs twice, so the counts of equal keys are summed.
pub fn rank_contended_keys(keys: impl IntoIterator<Item = ContendedKey>) -> Vec<ContendedKey> {
    let mut counts = BTreeMap::<Key, u64>::new();
    for ContendedKey { key, conflict_count } in keys {
        *counts.entry(key).or_default() += conflict_count;
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, conflict_count)| Reverse(*conflict_count));
    counts.truncate(MAX_CONTENDED_KEYS);
    counts.into_iter().map(|(key, conflict_count)| ContendedKey { key, conflict_count }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contended_keys_are_summed_ranked_and_bounded() {
        let build_key =
            |byte: u8, conflict_count| ContendedKey { key: vec![byte].into(), conflict_count };
        let keys = (1..=50).map(|byte| build_key(byte, byte.into())).chain([build_key(30, 25)]);
        let ranked = rank_contended_keys(keys);
        assert_eq!(ranked[..2], [build_key(30, 55), build_key(50, 50)]);
        assert_eq!(ranked.len(), MAX_CONTENDED_KEYS);
    }
}
