//! Orders a worker's replicas by their start keys, in about 16 bytes for each.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use torpor_proto::RegionId;

const MAX_BUCKET_LENGTH: usize = 128;

/// It copies only one key for each bucket. The callers supply the others through `get_start`, which is
/// possible because the start key of a region never changes.
#[derive(Default)]
pub(crate) struct KeyIndex {
    /// The regions that start from each key up to the next, ascending. No bucket is empty.
    buckets: BTreeMap<Box<[u8]>, Vec<RegionId>>,
}

impl KeyIndex {
    pub fn insert_region<'a>(
        &mut self,
        region: RegionId,
        get_start: impl Fn(RegionId) -> &'a [u8],
    ) {
        let start = get_start(region);
        let mut buckets = self.buckets.range_mut::<[u8], _>((Unbounded, Included(start)));
        let Some((_, bucket)) = buckets.next_back() else {
            self.buckets.insert(start.into(), vec![region]);
            return;
        };
        bucket.insert(bucket.partition_point(|other| get_start(*other) <= start), region);
        if bucket.len() >= MAX_BUCKET_LENGTH {
            let separator = get_start(bucket[bucket.len() / 2]);
            if let index @ 1.. = bucket.partition_point(|other| get_start(*other) < separator) {
                let upper_half = bucket.split_off(index);
                self.buckets.insert(separator.into(), upper_half);
            }
        }
    }

    pub fn remove_region(&mut self, region: RegionId, start: &[u8]) {
        let mut buckets = self.buckets.range_mut::<[u8], _>((Unbounded, Included(start)));
        let (separator, bucket) = buckets.next_back().expect("the region has been inserted");
        let index = bucket.iter().position(|other| *other == region);
        bucket.remove(index.expect("the start key of a region never changes"));
        if bucket.is_empty() {
            let separator = separator.clone();
            self.buckets.remove(&separator);
        }
    }

    /// Lists the regions that start at or below `key`, in descending order.
    pub fn list_preceding_regions<'a>(
        &self,
        key: &[u8],
        get_start: impl Fn(RegionId) -> &'a [u8],
    ) -> impl Iterator<Item = RegionId> {
        let buckets = self.buckets.range::<[u8], _>((Unbounded, Included(key))).rev();
        buckets.flat_map(move |(_, bucket)| {
            bucket[..bucket.partition_point(|other| get_start(*other) <= key)].iter().rev().copied()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn lookup_finds_the_preceding_regions_and_reads_few_keys() {
        const REGION_COUNT: u64 = 20_000;
        // Regions `2 * n` and `2 * n + 1` share a start key.
        let starts = Vec::from_iter((0..REGION_COUNT).map(|id| (id / 2).to_be_bytes()));
        let read_count = Cell::new(0);
        let get_start = |region: RegionId| {
            read_count.update(|count| count + 1);
            &starts[region.0 as usize][..]
        };
        let mut index = KeyIndex::default();
        for number in 0..REGION_COUNT {
            index.insert_region(RegionId((number + 1) * 7919 % REGION_COUNT), get_start);
        }
        let is_removed = |id: &u64| *id < 300 || (5000..6000).contains(id) || id.is_multiple_of(7);
        for id in (0..REGION_COUNT).filter(is_removed) {
            index.remove_region(RegionId(id), &starts[id as usize]);
        }
        for last_id in (1..REGION_COUNT).step_by(2) {
            read_count.set(0);
            let actual = index.list_preceding_regions(&starts[last_id as usize], get_start);
            let expected = (0..=last_id).rev().filter(|id| !is_removed(id)).map(|id| id / 2);
            assert!(
                actual.map(|region| region.0 / 2).take(3).eq(expected.take(3)),
                "last_id {last_id}"
            );
            assert!(read_count.get() <= 24, "{} keys read", read_count.get());
        }
    }
}
