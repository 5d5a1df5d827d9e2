//! Records which replicas can hold versions that their logs lack.
//!
//! A pull writes its chunks before it installs their state, and its source can be ahead of its offer.
//! That is harmless while the log continues. The rollback of a restored cluster ends the log, and must
//! not take such a replica for an equal of the others with the same log.

use std::collections::BTreeMap;

use torpor_proto::message::DataChunk;
use torpor_proto::{RegionId, Timestamp};

use super::Pulls;
use crate::region::LogItem;
use crate::worker::{Output, Replicas};

/// The highest commit timestamp that was imported for each region, until its replica reaches it.
#[derive(Default)]
pub(crate) struct ImportBounds(BTreeMap<RegionId, Timestamp>);

impl ImportBounds {
    pub fn load_bound(&mut self, region: RegionId, max_commit_ts: Timestamp) {
        self.0.insert(region, max_commit_ts);
    }

    /// Returns the new bound.
    pub fn raise_bound(
        &mut self,
        region: RegionId,
        chunk: &DataChunk,
        output: &mut Output,
    ) -> Timestamp {
        let max_commit_ts = chunk.writes.iter().map(|it| it.commit_ts).max().unwrap_or_default();
        let bound = self.0.entry(region).or_default();
        if max_commit_ts > *bound {
            *bound = max_commit_ts;
            output.log.items.push(LogItem::ImportBound { region, max_commit_ts });
        }
        *bound
    }

    /// For a checkpoint: forgets the bounds that their replicas have reached, and logs the others again.
    pub fn log_bounds(&mut self, replicas: &Replicas, pulls: &Pulls, output: &mut Output) {
        self.0.retain(|region, max_commit_ts| match replicas.get(region) {
            Some(replica) => replica.state.get_complete_ts() < *max_commit_ts,
            None => pulls.contains(*region),
        });
        for (&region, &max_commit_ts) in &self.0 {
            output.log.items.push(LogItem::ImportBound { region, max_commit_ts });
        }
    }
}
