//! Records which replicas can hold versions that their logs lack.
//!
//! A pull writes its chunks before it installs their state, and its source can be ahead of its offer.
//! That is harmless while the log continues. The rollback of a restored cluster ends the log, and must
//! not take such a replica for an equal of the others with the same log.

use torpor_proto::message::DataChunk;
use torpor_proto::{RegionId, Timestamp};

use crate::region::LogItem;
use crate::worker::{Context, Worker};

impl Context {
    /// Returns the new bound.
    pub(super) fn raise_import_bound(&mut self, region: RegionId, chunk: &DataChunk) -> Timestamp {
        let max_commit_ts =
            chunk.writes.iter().map(|write| write.commit_ts).fold(Timestamp::ZERO, Timestamp::max);
        let bound = self.pulls.import_bounds.entry(region).or_default();
        if max_commit_ts > *bound {
            *bound = max_commit_ts;
            self.output.log.items.push(LogItem::ImportBound { region, max_commit_ts });
        }
        *bound
    }
}

impl Worker {
    /// For a checkpoint: forgets the bounds that their replicas have reached, and logs the others again.
    pub(super) fn log_import_bounds(&mut self) {
        let context = &mut self.context;
        for (region, max_commit_ts) in std::mem::take(&mut context.pulls.import_bounds) {
            let is_needed = match self.replicas.get(&region) {
                Some(replica) => replica.state.get_complete_ts() < max_commit_ts,
                None => context.pulls.contains(region),
            };
            if is_needed {
                context.pulls.import_bounds.insert(region, max_commit_ts);
                context.output.log.items.push(LogItem::ImportBound { region, max_commit_ts });
            }
        }
    }
}
