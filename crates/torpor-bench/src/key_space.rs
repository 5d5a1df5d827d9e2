//! The keys of one run.
//!
//! ```text
//! <prefix><range>/<run>/<padding><row>                     a shipment's status, or an account
//! <prefix><range>/<run>/<padding><row>/<number><process>   an event of that shipment
//! <prefix><range>/cold/<padding><index>                    a row of the bulk preload
//! <prefix>runs/<run>/<name>                                coordination of a run's processes
//! ```
//!
//! The run's tag keeps it apart from earlier runs and foreign keys. Ranges are ranked: accounts,
//! hot shipments, warm shipments, then cold ranges. A permutation scatters the ranks over the keys.

use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::{BufMut, BytesMut};
use torpor_proto::{Key, KeyRange};

use crate::byte_arena::build_bytes;
use crate::digits::{append_digits, append_hex, take_hex};
use crate::workload::Workload;

const RANGE_DIGITS: usize = 10;
/// That of an event's key.
const MAX_SUFFIX_BYTES: usize = 21;
/// Bounds the memory of the checks, which keep a record for each row.
const MAX_ROW_COUNT: u64 = 100_000_000;

/// Numbers the rows of all hot and warm ranges consecutively, in rank order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowIndex(pub u32);

/// Orders the events of one shipment as their keys are ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventId {
    pub number: u32,
    pub process_index: u16,
}

/// A key that the run can write after its preload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Row(RowIndex),
    Event(RowIndex, EventId),
}

impl Target {
    pub fn get_row(self) -> RowIndex {
        let (Self::Row(row) | Self::Event(row, _)) = self;
        row
    }
}

#[derive(Debug)]
pub struct KeySpace {
    pub range_count: u32,
    pub account_range_count: u32,
    /// The shipment ranges that are hot at one time.
    pub hot_shipment_range_count: u32,
    /// The account ranges, and the shipment ranges that can become hot.
    pub preloaded_range_count: u32,
    pub warm_range_count: u32,
    pub rows_per_hot_range: u32,
    pub rows_per_warm_range: u32,
    /// Zero without a bulk preload.
    pub cold_rows_per_range: u64,
    prefix: String,
    run_tag: u32,
    run_infix: String,
    cold_infix: String,
    /// Coprime with `range_count`, so multiplying by it permutes the ranks.
    stride: u64,
    offset: u64,
}

impl KeySpace {
    pub fn new(
        workload: &Workload,
        range_count: u32,
        run_tag: u32,
        cold_bytes: u64,
    ) -> Result<Self> {
        let ranges = &workload.ranges;
        let scale = |count: u32, fraction: f64| (f64::from(count) * fraction).round() as u32;
        let hot_count = scale(range_count, ranges.hot_fraction).max(ranges.min_hot_count);
        let mut account_range_count = scale(hot_count, ranges.account_fraction);
        if workload.transactions.mix.transfer > 0.0 {
            account_range_count = account_range_count.max(2);
        }
        ensure!(
            account_range_count < hot_count,
            "{account_range_count} account ranges leave no shipment range among the {hot_count} \
             hot ranges; raise ranges.min_hot_count"
        );
        let hot_shipment_range_count = hot_count - account_range_count;
        let pool_factor = workload.drift.as_ref().map_or(1, |drift| drift.pool_factor);
        let preloaded_range_count = hot_shipment_range_count
            .saturating_mul(pool_factor)
            .saturating_add(account_range_count);
        ensure!(
            preloaded_range_count <= range_count,
            "the workload has {preloaded_range_count} hot ranges, but the range count is \
             {range_count}; raise --ranges"
        );
        let warm_range_count =
            scale(range_count, ranges.written_fraction).saturating_sub(preloaded_range_count);
        let row_count = u64::from(preloaded_range_count) * u64::from(ranges.rows_per_hot_range)
            + u64::from(warm_range_count) * u64::from(ranges.rows_per_warm_range);
        ensure!(
            row_count <= MAX_ROW_COUNT,
            "the hot and warm ranges have {row_count} rows, above the limit of {MAX_ROW_COUNT}"
        );
        let padding = "_".repeat(workload.keys.padding_bytes);
        let bytes_per_cold_row = u64::from(range_count) * workload.values.mean_bytes as u64;
        Ok(Self {
            range_count,
            account_range_count,
            hot_shipment_range_count,
            preloaded_range_count,
            warm_range_count,
            rows_per_hot_range: ranges.rows_per_hot_range,
            rows_per_warm_range: ranges.rows_per_warm_range,
            cold_rows_per_range: cold_bytes.div_ceil(bytes_per_cold_row),
            prefix: workload.keys.prefix.clone(),
            run_tag,
            run_infix: format!("/{run_tag:08x}/{padding}"),
            cold_infix: format!("/cold/{padding}"),
            stride: find_stride(range_count.into()),
            offset: workload.seed % u64::from(range_count),
        })
    }

    pub fn count_account_rows(&self) -> u32 {
        self.account_range_count * self.rows_per_hot_range
    }

    pub fn count_preloaded_rows(&self) -> u32 {
        self.preloaded_range_count * self.rows_per_hot_range
    }

    pub fn count_rows(&self) -> u32 {
        self.count_preloaded_rows() + self.warm_range_count * self.rows_per_warm_range
    }

    /// Returns the row indexes of the range with `rank`, which are empty if it is cold.
    pub fn get_rows(&self, rank: u32) -> Range<u32> {
        match rank.checked_sub(self.preloaded_range_count) {
            None => rank * self.rows_per_hot_range..(rank + 1) * self.rows_per_hot_range,
            Some(warm_rank) if warm_rank < self.warm_range_count => {
                let start = self.count_preloaded_rows() + warm_rank * self.rows_per_warm_range;
                start..start + self.rows_per_warm_range
            }
            Some(_) => 0..0,
        }
    }

    pub fn get_rank(&self, row: RowIndex) -> u32 {
        match row.0.checked_sub(self.count_preloaded_rows()) {
            None => row.0 / self.rows_per_hot_range,
            Some(warm_row) => self.preloaded_range_count + warm_row / self.rows_per_warm_range,
        }
    }

    pub fn build_key(&self, target: Target) -> Key {
        let row = target.get_row();
        let range_index = self.get_range_index(self.get_rank(row));
        self.assemble_key(range_index, &self.run_infix, |key| {
            append_hex(key, row.0.into(), 8);
            if let Target::Event(_, event) = target {
                key.put_u8(b'/');
                append_hex(key, event.number.into(), 8);
                append_hex(key, event.process_index.into(), 4);
            }
        })
    }

    /// Returns the position of the range with `rank` in key order.
    pub fn get_range_index(&self, rank: u32) -> u32 {
        ((u64::from(rank) * self.stride + self.offset) % u64::from(self.range_count)) as u32
    }

    pub fn build_range_start(&self, range_index: u32) -> Key {
        self.assemble_key(range_index, "", |_| {})
    }

    pub fn build_cold_key(&self, rank: u32, index: u64) -> Key {
        self.build_cold_key_at(self.get_range_index(rank), index)
    }

    pub fn build_cold_key_at(&self, range_index: u32, index: u64) -> Key {
        self.assemble_key(range_index, &self.cold_infix, |key| append_hex(key, index, 10))
    }

    pub fn build_coordination_key(&self, name: &str) -> Key {
        format!("{}runs/{:08x}/{name}", self.prefix, self.run_tag).into()
    }

    /// Returns the keys of the events of `row`.
    pub fn build_event_range(&self, row: RowIndex) -> KeyRange {
        KeyRange::from_prefix(&[&self.build_key(Target::Row(row))[..], b"/"].concat())
    }

    /// Returns the keys of this run in the range with `rank`.
    pub fn build_run_range(&self, rank: u32) -> KeyRange {
        KeyRange::from_prefix(&self.assemble_key(
            self.get_range_index(rank),
            &self.run_infix,
            |_| {},
        ))
    }

    /// Inverts `build_key`. Returns `None` for a key of another run or application.
    pub fn parse_key(&self, key: &[u8]) -> Option<Target> {
        let after_range = key.strip_prefix(self.prefix.as_bytes())?.get(RANGE_DIGITS..)?;
        let mut suffix = after_range.strip_prefix(self.run_infix.as_bytes())?;
        let row = RowIndex(take_hex(&mut suffix, 8)? as u32);
        if row.0 >= self.count_rows() {
            return None;
        }
        if suffix.is_empty() {
            return Some(Target::Row(row));
        }
        suffix = suffix.strip_prefix(b"/")?;
        let number = take_hex(&mut suffix, 8)? as u32;
        let process_index = take_hex(&mut suffix, 4)? as u16;
        suffix.is_empty().then_some(Target::Event(row, EventId { number, process_index }))
    }

    fn assemble_key(
        &self,
        range_index: u32,
        infix: &str,
        append_suffix: impl FnOnce(&mut BytesMut),
    ) -> Key {
        build_bytes(self.prefix.len() + RANGE_DIGITS + infix.len() + MAX_SUFFIX_BYTES, |key| {
            key.extend_from_slice(self.prefix.as_bytes());
            append_digits::<10>(key, range_index.into(), RANGE_DIGITS);
            key.extend_from_slice(infix.as_bytes());
            append_suffix(key);
        })
    }
}

/// Returns a stride near `range_count` over the golden ratio, which spreads consecutive ranks evenly.
fn find_stride(range_count: u64) -> u64 {
    let is_coprime = |stride: &u64| {
        let (mut left, mut right) = (*stride, range_count);
        while right != 0 {
            (left, right) = (right, left % right);
        }
        left == 1
    };
    ((range_count as f64 * 0.618_034) as u64..range_count).find(is_coprime).unwrap_or(1)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn remora_range_counts_follow_the_range_count() {
        for (range_count, accounts, hot, warm) in
            [(1000, 3, 30, 20), (2_000_000, 300, 3000, 97_000)]
        {
            let keys = KeySpace::new(&Workload::default(), range_count, 7, 0).unwrap();
            let actual =
                (keys.account_range_count, keys.preloaded_range_count, keys.warm_range_count);
            assert_eq!(actual, (accounts, hot, warm));
        }
    }

    #[test]
    fn ranks_cover_every_range_once() {
        let keys = KeySpace::new(&Workload::default(), 1000, 7, 1).unwrap();
        let actual: BTreeSet<Key> = (0..1000).map(|rank| keys.build_cold_key(rank, 0)).collect();
        let expected = (0..1000).map(|range| format!("bench/{range:010}/cold/0000000000").into());
        assert_eq!(actual, expected.collect());
        assert_eq!(keys.cold_rows_per_range, 1);
    }

    #[test]
    fn parsing_inverts_building_and_rejects_other_runs() {
        let [keys, other_keys] =
            [7, 8].map(|run_tag| KeySpace::new(&Workload::default(), 1000, run_tag, 0).unwrap());
        let row = RowIndex(keys.count_rows() - 1);
        for target in
            [Target::Row(row), Target::Event(row, EventId { number: 9, process_index: 2 })]
        {
            let key = keys.build_key(target);
            assert_eq!(keys.parse_key(&key), Some(target));
            assert_eq!(other_keys.parse_key(&key), None);
            assert_eq!(keys.build_event_range(row).contains(&key), target != Target::Row(row));
        }
        assert_eq!(keys.parse_key(b"bench/foreign"), None);
    }
}
