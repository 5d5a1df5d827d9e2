//! What a verification has found.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use torpor_proto::checksum::{Checksum, RowDigest};
use torpor_proto::{Key, KeyRange, NodeId, RegionId, Timestamp};

/// The most keys in [`Divergence::first_keys`].
const MAX_LISTED_KEYS: usize = 10;

/// The counts are totals. In a stream, the two lists hold what is new since the previous item.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    /// Set in the last item of a stream.
    pub is_complete: bool,
    /// Issued after the verification began. Once its history is collected, the remaining rows are
    /// compared at a later timestamp.
    pub read_ts: Timestamp,
    pub region_count: u64,
    /// The rows that were compared between at least two replicas.
    pub row_count: u64,
    /// The size of those rows' keys and values in one replica.
    pub byte_count: u64,
    pub divergent_region_count: u64,
    pub unchecked_replica_count: u64,
    pub divergences: Vec<Divergence>,
    pub unchecked_replicas: Vec<UncheckedReplica>,
}

/// A region whose replicas hold different rows at one timestamp.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Divergence {
    pub region: RegionId,
    /// The compared part of the region.
    pub range: KeyRange,
    /// The stores that agree with no other store about some key. Such a store can be the only right one.
    pub stores: BTreeSet<NodeId>,
    /// For each compared store, the rows that another store has, and that it lacks or has in an older version.
    pub missing_row_counts: BTreeMap<NodeId, u64>,
    /// The number of keys that differ.
    pub key_count: u64,
    /// The first 10 of them, in ascending order.
    pub first_keys: Vec<DivergentKey>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DivergentKey {
    pub key: Key,
    pub read_ts: Timestamp,
    /// The version at each compared store, or `None` if the key is absent there.
    pub versions: BTreeMap<NodeId, Option<RowDigest>>,
}

/// A replica whose rows in `range` were not compared.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UncheckedReplica {
    pub region: RegionId,
    pub range: KeyRange,
    pub store: NodeId,
    pub reason: String,
}

impl VerifyReport {
    /// Returns whether every replica was checked, and none differs.
    pub fn is_verified(&self) -> bool {
        self.is_complete && self.divergent_region_count == 0 && self.unchecked_replica_count == 0
    }

    /// Returns the next item of the stream, and leaves the lists empty.
    pub(super) fn take_item(&mut self) -> Self {
        let divergences = mem::take(&mut self.divergences);
        let unchecked_replicas = mem::take(&mut self.unchecked_replicas);
        Self { divergences, unchecked_replicas, ..self.clone() }
    }

    pub(super) fn merge_item(mut self, item: Self) -> Self {
        self.divergences.extend(item.divergences);
        self.unchecked_replicas.extend(item.unchecked_replicas);
        Self { divergences: self.divergences, unchecked_replicas: self.unchecked_replicas, ..item }
    }
}

impl Divergence {
    /// Adds the keys that differ between `checksums`, which list the rows of one range at `read_ts`.
    pub(super) fn add_keys(&mut self, checksums: &[(NodeId, Checksum)], read_ts: Timestamp) {
        let absent = BTreeMap::from_iter(checksums.iter().map(|(store, _)| (*store, None)));
        let mut rows = BTreeMap::new();
        for (store, checksum) in checksums {
            for (key, digest) in &checksum.rows {
                rows.entry(key).or_insert_with(|| absent.clone()).insert(*store, Some(*digest));
            }
        }
        for (key, versions) in rows {
            let is_unique = |version| versions.values().filter(|it| **it == version).count() == 1;
            let mut outliers = versions.iter().filter(|(_, it)| is_unique(**it)).peekable();
            if outliers.peek().is_none() {
                continue;
            }
            self.stores.extend(outliers.map(|(store, _)| *store));
            self.key_count += 1;
            let get_ts = |version: &Option<RowDigest>| version.map(|digest| digest.commit_ts);
            let newest_ts = versions.values().filter_map(get_ts).max();
            for (store, version) in &versions {
                *self.missing_row_counts.entry(*store).or_default() +=
                    u64::from(get_ts(version) < newest_ts);
            }
            if self.first_keys.len() < MAX_LISTED_KEYS {
                self.first_keys.push(DivergentKey { key: key.clone(), read_ts, versions });
            }
        }
    }
}
