//! The part of the key space whose feed one process of a run follows.

use std::ops::Range;
use std::sync::Arc;

use torpor_proto::KeyRange;

use crate::key_space::{KeySpace, RowIndex};

/// Consecutive ranges. A process writes only the shipments of its partition, so its feed holds a
/// part of each of its transactions, and every write of those rows by any process.
#[derive(Clone, Debug)]
pub struct KeyPartition {
    key_space: Arc<KeySpace>,
    range_indexes: Range<u32>,
    partition_count: u16,
}

impl KeyPartition {
    /// Returns part `index` of `partition_count` equal parts.
    pub fn new(key_space: Arc<KeySpace>, index: u16, partition_count: u16) -> Self {
        let get_bound = |index: u16| {
            (u64::from(key_space.range_count) * u64::from(index) / u64::from(partition_count))
                as u32
        };
        Self { range_indexes: get_bound(index)..get_bound(index + 1), key_space, partition_count }
    }

    pub fn cover_all(key_space: Arc<KeySpace>) -> Self {
        Self::new(key_space, 0, 1)
    }

    pub fn is_whole(&self) -> bool {
        self.partition_count == 1
    }

    pub fn count_partitions(&self) -> u16 {
        self.partition_count
    }

    pub fn contains_rank(&self, rank: u32) -> bool {
        self.is_whole() || self.range_indexes.contains(&self.key_space.get_range_index(rank))
    }

    pub fn contains_row(&self, row: RowIndex) -> bool {
        self.is_whole() || self.contains_rank(self.key_space.get_rank(row))
    }

    /// The partitions' key ranges together cover every key, also outside the run's prefix.
    pub fn build_key_range(&self) -> KeyRange {
        let build_bound = |range_index: u32| match range_index % self.key_space.range_count {
            0 => Default::default(),
            _ => self.key_space.build_range_start(range_index),
        };
        KeyRange::new(build_bound(self.range_indexes.start), build_bound(self.range_indexes.end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key_space::Target;
    use crate::workload::Workload;

    #[test]
    fn each_row_is_in_the_key_range_of_exactly_its_partition() {
        let keys = Arc::new(KeySpace::new(&Workload::default(), 1000, 7, 0).unwrap());
        let partitions = [0, 1, 2].map(|index| KeyPartition::new(keys.clone(), index, 3));
        for row in (0..keys.count_rows()).map(RowIndex) {
            let key = keys.build_key(Target::Row(row));
            let by_key = partitions.each_ref().map(|it| it.build_key_range().contains(&key));
            assert_eq!(by_key, partitions.each_ref().map(|it| it.contains_row(row)));
            assert_eq!(by_key.into_iter().filter(|is_contained| *is_contained).count(), 1);
        }
        assert_eq!(KeyPartition::cover_all(keys).build_key_range(), KeyRange::default());
    }
}
