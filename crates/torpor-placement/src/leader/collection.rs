//! The collection point that tells stores which history they may drop.

use torpor_proto::Timestamp;
use torpor_proto::placement::CollectionPoint;
use torpor_raft::RaftGroup;

use super::Leadership;
use crate::config::Tuning;
use crate::state::{Command, State};

/// Derived from an issued timestamp and not from a clock, so it never passes a fresh read. The named
/// feeds lower it when it is applied.
fn get_collectable_point(state: &State, last_issued: Timestamp) -> CollectionPoint {
    let settings = &state.directory.settings;
    CollectionPoint {
        history_ts: last_issued.saturating_sub(settings.history_retention),
        first_try_ms: last_issued.saturating_sub(settings.retry_window).physical_ms(),
    }
}

impl Leadership {
    /// Waits for a directory entry in flight, which may be a setting that retains more.
    pub(super) fn advance_collection_point(
        &mut self,
        raft: &mut RaftGroup,
        state: &State,
        last_issued: Timestamp,
        tuning: &Tuning,
    ) {
        let current = self.proposed_collection_point.merge(state.store_collection_point);
        let delayed =
            get_collectable_point(state, last_issued.saturating_sub(tuning.collection_interval));
        if current.merge(delayed) != current && raft.get_applied().index >= self.directory_index {
            self.proposed_collection_point = get_collectable_point(state, last_issued);
            raft.propose(Command::CollectSpans(self.proposed_collection_point).encode());
        }
    }
}
