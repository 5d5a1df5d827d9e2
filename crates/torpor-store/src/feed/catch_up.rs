//! Reads the changes that are no longer in memory from the engine's change index.

use std::sync::Arc;

use torpor_proto::feed::{FeedBatch, SubscriptionId};
use torpor_proto::txn::{CommittedWrite, slice_mutations};
use torpor_proto::{Error, KeyRange, RegionId, Timestamp};

use crate::engine::Engine;
use crate::io::Token;

/// The most regions in one task, so that a frame is not delayed by many small reads.
pub(super) const MAX_CATCH_UP_REGIONS: usize = 1024;

/// One region's interval `(from, to]`, which is at or below its resolved timestamp.
#[derive(Debug)]
pub(super) struct Interval {
    pub region: RegionId,
    pub range: KeyRange,
    pub from: Timestamp,
    pub to: Timestamp,
    /// The region has no write above this timestamp in the interval.
    pub newest_commit_ts: Timestamp,
}

#[derive(Debug)]
pub(crate) struct CatchUp {
    pub(super) subscription: SubscriptionId,
    pub(super) token: Token,
    pub(super) ranges: Arc<[KeyRange]>,
    pub(super) intervals: Vec<Interval>,
    pub(super) byte_limit: usize,
}

#[derive(Debug)]
pub(crate) struct CatchUpResult {
    pub(super) subscription: SubscriptionId,
    pub(super) token: Token,
    pub(super) batches: Vec<FeedBatch>,
    pub(super) dropped: Vec<(RegionId, Error)>,
    pub(super) has_more: bool,
}

impl CatchUp {
    pub fn run(self, engine: &dyn Engine) -> CatchUpResult {
        let (subscription, token) = (self.subscription, self.token);
        let mut result = CatchUpResult {
            subscription,
            token,
            batches: Vec::new(),
            dropped: Vec::new(),
            has_more: false,
        };
        let mut remaining_bytes = self.byte_limit;
        for Interval { region, range, from, to, newest_commit_ts } in self.intervals {
            if remaining_bytes == 0 {
                result.has_more = true;
                break;
            }
            let last_ts = to.min(newest_commit_ts);
            let page = engine.read_changes(&range, from, last_ts, remaining_bytes);
            if let Err(error) = engine.get_collection_point().check_history(from) {
                result.dropped.push((region, error));
                continue;
            }
            result.has_more |= page.to < last_ts;
            let page_bytes = page.writes.iter().map(|write| write.count_bytes()).sum();
            remaining_bytes = remaining_bytes.saturating_sub(page_bytes);
            let writes = select_writes(page.writes.iter(), &range, &self.ranges);
            let to = if page.to < last_ts { page.to } else { to };
            result.batches.push(FeedBatch { region, from, to, writes });
        }
        result
    }
}

/// Narrows the writes of a region with `region_range` to the sorted, disjoint `ranges`.
pub(super) fn select_writes<'a>(
    writes: impl Iterator<Item = &'a Arc<CommittedWrite>>,
    region_range: &KeyRange,
    ranges: &[KeyRange],
) -> Vec<Arc<CommittedWrite>> {
    let ranges = &ranges[ranges.partition_point(|range| !range.ends_after(&region_range.start))..];
    let ranges = &ranges[..ranges.partition_point(|range| region_range.ends_after(&range.start))];
    if ranges.first().is_some_and(|range| range.contains_range(region_range)) {
        return writes.cloned().collect();
    }
    let select = |write: &Arc<CommittedWrite>| {
        let selected = ranges.iter().flat_map(|range| slice_mutations(&write.mutations, range));
        let mutations: Vec<_> = selected.cloned().collect();
        let (commit_ts, header) = (write.commit_ts, write.header.clone());
        (!mutations.is_empty()).then(|| Arc::new(CommittedWrite { commit_ts, header, mutations }))
    };
    writes.filter_map(select).collect()
}
