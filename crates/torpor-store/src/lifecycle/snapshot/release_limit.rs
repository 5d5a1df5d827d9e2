//! Limits how many retained copies a worker gives up for a full disk.
//!
//! The space of a copy is free only after a checkpoint and a compaction, and each copy can become the last.
//! So they go in batches, which start with one region and double while the disk stays full.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_proto::{MonotonicTime, RegionId};

const BATCH_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct ReleaseLimit {
    /// The regions of the current batch.
    regions: BTreeSet<RegionId>,
    max_region_count: usize,
    batch_ends_at: MonotonicTime,
    has_refused: bool,
}

impl ReleaseLimit {
    pub fn admit_region(&mut self, region: RegionId, now: MonotonicTime) -> bool {
        if now >= self.batch_ends_at {
            let is_still_full = self.has_refused && now < self.batch_ends_at + BATCH_INTERVAL;
            let max_region_count = if is_still_full { 2 * self.max_region_count } else { 1 };
            let batch_ends_at = now + BATCH_INTERVAL;
            *self = Self { max_region_count, batch_ends_at, ..Self::default() };
        }
        if self.regions.len() < self.max_region_count {
            self.regions.insert(region);
        }
        let is_admitted = self.regions.contains(&region);
        self.has_refused |= !is_admitted;
        is_admitted
    }
}
