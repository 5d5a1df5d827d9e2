//! A cluster that is created from a backup. Its stores load their own regions before their first start.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::named_feed::{ChangeTotal, FeedDefinition, FeedPosition};
use crate::operator::Setting;

/// Determines every version of every initial replica, so all replicas of a region start equal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreSource {
    /// A URL of a bucket, or an absolute path.
    pub location: String,
    /// An absolute path.
    pub encryption_key_file: Option<String>,
    /// Of the backup's files up to `restored_ts`. It stays the same while the backup grows.
    pub backup_hash: String,
    /// A timestamp of the backup.
    pub restored_ts: Timestamp,
    /// A timestamp of the backup, at most `restored_ts`. The history above it is restored too.
    pub replay_ts: Timestamp,
    /// Of the backup's snapshot at which the restore starts, at most `replay_ts`.
    pub snapshot_ts: Timestamp,
    /// The new cluster has issued it before it had regions.
    pub created_ts: Timestamp,
}

impl RestoreSource {
    /// Returns what is subtracted from each timestamp of the backup. It is zero unless the old cluster's
    /// time was ahead of the new one's, whose own commits must follow every restored one.
    pub fn get_timestamp_offset(&self) -> u64 {
        self.restored_ts.0.saturating_sub(self.created_ts.previous().0)
    }

    /// Maps a timestamp of the backup to the new cluster's. The order is strict above `replay_ts`.
    pub fn map_timestamp(&self, original_ts: Timestamp) -> Timestamp {
        Timestamp(original_ts.0.saturating_sub(self.get_timestamp_offset()).max(1))
    }

    /// Returns the first GC safe point of the new cluster.
    pub fn get_history_ts(&self) -> Timestamp {
        self.map_timestamp(self.replay_ts)
    }
}

/// What the placement service creates together with the regions, in one log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredCluster {
    pub source: RestoreSource,
    /// The size that the directory assumes for each region until its first report.
    pub mean_region_bytes: u32,
    /// The operator has chosen split keys, so no initial boundary is removed automatically.
    pub has_fixed_boundaries: bool,
    pub settings: Vec<Setting>,
    pub feeds: Vec<InitialFeed>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitialFeed {
    pub name: String,
    pub definition: FeedDefinition,
    /// What each shard has acknowledged, in timestamps of the new cluster.
    pub shards: Vec<(FeedPosition, ChangeTotal)>,
}

/// Needs version 7. Every request is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreRequest {
    /// Gives `Restore`.
    Describe,
    /// Is [`CreateRegions`](crate::placement::PlacementRequest::CreateRegions) for a restored cluster.
    CreateRegions { split_key_count: u64, split_key_hash: u64, cluster: Box<RestoredCluster> },
    /// Records that the command has seen every region serve. Gives `Done`.
    Confirm,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreDescription {
    /// Set from the creation of the regions until the confirmation.
    pub unconfirmed_source: Option<RestoreSource>,
    /// It was issued for this request.
    pub current_ts: Timestamp,
}

/// How far one store has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadProgress {
    pub loaded_bytes: u64,
    /// An estimate, which grows while the store sorts the changes.
    pub total_bytes: u64,
    /// The store keeps repeating the failed step.
    pub failure: Option<LoadFailure>,
    /// How many failures of any step the store had counted at that one.
    pub failure_count: u64,
}

impl fmt::Display for LoadProgress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of about {} bytes", self.loaded_bytes, self.total_bytes)?;
        self.failure.iter().try_for_each(|failure| write!(formatter, "; {}", failure.cause))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadFailure {
    /// The step can succeed without an operator's help, as after an outage of the bucket.
    pub is_transient: bool,
    pub cause: String,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_source(replay_ts: u64, restored_ts: u64, created_ts: u64) -> RestoreSource {
        let [replay_ts, restored_ts, created_ts] =
            [replay_ts, restored_ts, created_ts].map(Timestamp);
        let (location, encryption_key_file, backup_hash) = Default::default();
        RestoreSource {
            location,
            encryption_key_file,
            backup_hash,
            restored_ts,
            replay_ts,
            snapshot_ts: replay_ts,
            created_ts,
        }
    }

    #[test]
    fn earlier_timestamps_are_kept() {
        let source = create_source(50, 99, 100);
        assert_eq!([7, 99].map(|it| source.map_timestamp(Timestamp(it)).0), [7, 99]);
        assert_eq!(source.get_history_ts(), Timestamp(50));
    }

    #[test]
    fn backup_from_the_future_ends_below_the_creation() {
        let source = create_source(950, 1000, 100);
        let mapped = [7, 950, 951, 1000].map(|it| source.map_timestamp(Timestamp(it)).0);
        assert_eq!(mapped, [1, 49, 50, 99]);
    }
}
