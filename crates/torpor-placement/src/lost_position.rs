//! Accepts a feed's position that only lost stores have served.
//!
//! A recovery of the placement service records the time after the surviving stores' newest timestamp as
//! an outage. But a region whose majority is lost can have served then. Nothing tells its positions from
//! abandoned ones, and nothing has to: the consumer must replace all keys of a gap before it continues.

use torpor_proto::keys::{merge_ranges, subtract_ranges};
use torpor_proto::placement::MAX_ROUTE_RANGES;
use torpor_proto::timeline::{FeedKeys, HistoryPosition};
use torpor_proto::{Error, KeyRange};

use crate::state::State;

/// Bounds the work of one request. Beyond it, a refusal waits for the recovery of the regions.
const MAX_EXAMINED_REGIONS: u32 = 1024;

impl State {
    /// Succeeds if gaps cover `keys` from before `position` on. A stale state is as good as the current
    /// one: each has the recovery's outage, and a gap is recorded before its regions have a majority.
    pub fn check_lost_position(
        &self,
        position: HistoryPosition,
        keys: &FeedKeys,
    ) -> Result<(), Error> {
        let create_refusal = || position.create_abandoned_error();
        let outage = self.timelines.find_recovery_outage(position).ok_or_else(create_refusal)?;
        let ranges = match keys {
            FeedKeys::Ranges(ranges) => ranges.clone(),
            FeedKeys::Named(name) => match &self.feeds.get_feed(name)?.definition.ranges[..] {
                [] => vec![KeyRange::default()],
                ranges => ranges.to_vec(),
            },
        };
        let gap_ranges = (self.directory.gaps.iter().filter(|gap| gap.to_ts >= outage.to_ts))
            .flat_map(|gap| &gap.spans)
            .filter(|span| span.from_ts <= outage.from_ts)
            .map(|span| span.range.clone());
        let mut uncovered_ranges =
            subtract_ranges(&merge_ranges(ranges), &merge_ranges(gap_ranges.collect()));
        if uncovered_ranges.is_empty() {
            return Ok(());
        }
        uncovered_ranges.truncate(MAX_ROUTE_RANGES);
        let regions = self
            .directory
            .get_created_regions()?
            .get_routes_of_ranges(&uncovered_ranges, MAX_EXAMINED_REGIONS)?;
        let removed_stores = Vec::from_iter(self.directory.list_removed_stores());
        if regions.iter().any(|region| !region.has_lost_majority(&removed_stores, &[])) {
            return Err(create_refusal());
        }
        Err(Error::Unavailable(format!(
            "the feed's regions have lost their majority, so it can continue from timestamp {} only \
             after `torpor recover --lost`",
            position.timestamp
        )))
    }
}
