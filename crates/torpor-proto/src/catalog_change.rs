//! What the placement service records of earlier named feeds and settings, so that a backup has those of
//! each of its timestamps.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::named_feed::{FeedPurpose, NamedFeed, is_hold_name};
use crate::operator::ClusterSettings;
use crate::recovery_hold::is_recovery_hold;

/// A drop or a seek of a feed, or a change of the settings. A feed itself records its creation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogChange {
    /// The change follows this timestamp, and precedes those that were issued after its answer.
    pub received_ts: Timestamp,
    pub previous: CatalogEntry,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogEntry {
    Feed(NamedFeed),
    Settings(ClusterSettings),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogChanges {
    /// Changes that were received below this timestamp can be missing.
    pub complete_ts: Timestamp,
    /// The oldest first.
    pub changes: Vec<Arc<CatalogChange>>,
}

/// Returns whether a backup holds `feed`.
pub fn is_user_feed(feed: &NamedFeed) -> bool {
    !is_hold_name(&feed.name)
        && !is_recovery_hold(feed)
        && !matches!(feed.definition.purpose, Some(FeedPurpose::ChangeLog { .. }))
}
