//! Lets a new leader look up the deleted rows that its predecessor had no time for.
//!
//! Only that leader's memory said which deletions those are. So the new one looks at all recent ones, and
//! measures the whole region if their rows were large.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_proto::{RegionId, Timestamp};

use crate::replica::Replica;
use crate::worker::{Context, Worker};

/// A leader looks up a deletion within a second of the region's last write. This also covers a slow failover.
const RECENT_DURATION: Duration = Duration::from_secs(60);
const MAX_REGIONS_PER_ROUND: usize = 256;

/// The regions whose new leader has yet to take over its deletions.
#[derive(Default)]
pub(crate) struct InheritedDeletions(BTreeSet<RegionId>);

impl Replica {
    /// For a new leader. An awake one may have yet to apply the deletions.
    pub(crate) fn inherit_deletions(&self, context: &mut Context) {
        if self.get_awake().is_some() || self.has_recent_deletions(context) {
            context.regions.inherited_deletions.0.insert(self.get_region_id());
        }
    }

    fn has_recent_deletions(&self, context: &Context) -> bool {
        let summary = &self.state.summary;
        summary.deleted_key_count > 0
            && summary.newest_delete_ts > context.env.round_ts.saturating_sub(RECENT_DURATION)
            && self.is_size_significant(context)
    }

    pub(super) fn get_inherited_delete_ts(&self) -> Timestamp {
        self.state.summary.newest_delete_ts.saturating_sub(RECENT_DURATION).next()
    }
}

impl Worker {
    /// Once a round.
    pub(crate) fn take_over_deletions(&mut self) {
        let regions = self.context.regions.inherited_deletions.0.extract_if(.., |_| true);
        for region in Vec::from_iter(regions.take(MAX_REGIONS_PER_ROUND)) {
            let Some(replica) = self.replicas.get_mut(&region).filter(|it| it.is_leader()) else {
                continue;
            };
            if replica.get_awake().is_some() && replica.get_pipeline().is_none() {
                replica.inherit_deletions(&mut self.context);
            } else if replica.has_recent_deletions(&self.context) {
                replica.wake(&mut self.context);
                replica.request_inherited_lookup();
            }
        }
    }
}
