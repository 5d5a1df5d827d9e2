//! What one subscription receives of a region's writes.

use std::sync::Arc;

use torpor_proto::feed::{FeedFilter, ShardBy};
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Error, KeyRange, Timestamp};

use torpor_engine::HistoryBounds;

use crate::region::SharedWrite;

#[derive(Debug)]
pub(super) struct Selection {
    /// Sorted and disjoint.
    pub ranges: Vec<KeyRange>,
    pub filter: FeedFilter,
}

impl Selection {
    /// Refuses to continue above `from` if the history of a subscribed key in `region_range` may be
    /// incomplete. The GC safe points never fall, so a check after a read also covers the read.
    pub fn check_history(
        &self,
        region_range: &KeyRange,
        from: Timestamp,
        engine: &(impl HistoryBounds + ?Sized),
    ) -> Result<(), Error> {
        let (gc_safe_point, range_safe_points) = engine.get_history_bounds(from);
        gc_safe_point.check_history(from)?;
        let Some(points) = range_safe_points else { return Ok(()) };
        let ranges = self.get_overlapping_ranges(region_range).iter();
        ranges
            .filter_map(|range| range.intersect(region_range))
            .try_for_each(|range| points.check_history(&range, from))
    }

    fn get_overlapping_ranges(&self, region_range: &KeyRange) -> &[KeyRange] {
        let first_index = self.ranges.partition_point(|it| !it.ends_after(&region_range.start));
        let ranges = &self.ranges[first_index..];
        &ranges[..ranges.partition_point(|it| region_range.ends_after(&it.start))]
    }

    /// Is [`Self::select_writes`] for writes in memory. Several live feeds share each decoded write.
    pub fn select_recent_writes<'a>(
        &self,
        writes: impl Iterator<Item = &'a SharedWrite> + Clone,
        region_range: &KeyRange,
        live_feed_count: usize,
    ) -> Vec<Arc<CommittedWrite>> {
        writes.clone().for_each(SharedWrite::prefetch_encoding);
        let decode_write = |write: &SharedWrite| match live_feed_count {
            0 | 1 => write.decode_once(),
            _ => Arc::clone(write.get_decoded()),
        };
        self.select_writes(writes.map(decode_write), region_range)
    }

    /// Narrows the writes of a region with `region_range` to the subscribed transactions and keys.
    pub fn select_writes(
        &self,
        writes: impl Iterator<Item = Arc<CommittedWrite>>,
        region_range: &KeyRange,
    ) -> Vec<Arc<CommittedWrite>> {
        let writes = writes.filter(|write| self.filter.is_selected(&write.header));
        let ranges = self.get_overlapping_ranges(region_range);
        let shard = self.filter.shard;
        if shard.by == ShardBy::Transaction
            && ranges.first().is_some_and(|range| range.contains_range(region_range))
        {
            return writes.collect();
        }
        let select = |write: Arc<CommittedWrite>| {
            let selected = write.mutations.iter().filter(|mutation| {
                let index = ranges.partition_point(|range| !range.ends_after(mutation.key()));
                ranges.get(index).is_some_and(|range| range.start <= *mutation.key())
            });
            let selected = selected
                .filter(|it| shard.contains_change(|| it.key(), || write.header.partition_hash));
            let mutations: Vec<_> = selected.cloned().collect();
            (!mutations.is_empty()).then(|| {
                Arc::new(CommittedWrite::new(write.commit_ts, write.header.clone(), mutations))
            })
        };
        writes.filter_map(select).collect()
    }
}
