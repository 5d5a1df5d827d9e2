//! The change total of the latest checkpoint that each shard has stored.
//!
//! The digest of a later checkpoint can begin below the acknowledged one, where the history may have been
//! collected. With this total, only the changes that the feed still holds are needed to verify it.

use std::collections::BTreeMap;

use torpor_proto::named_feed::{ChangeTotal, FeedUpdate};

use super::{FeedTable, check_consumer};

/// By shard index.
pub(crate) type ChangeTotals = BTreeMap<u32, ChangeTotal>;

impl FeedTable {
    /// Records `total_hash` for the shards that now have the position of `update`.
    pub fn record_total(&mut self, name: String, update: &FeedUpdate, total_hash: u32) {
        let Some(feed) = self.feeds.get(&name) else { return };
        for (index, shard) in (0..).zip(&feed.shards) {
            let timestamp = shard.acknowledged.timestamp;
            let is_stored = match update {
                FeedUpdate::Acknowledge { consumer, position } => {
                    consumer.shard.index == index
                        && check_consumer(feed, *consumer).is_ok()
                        && shard.acknowledged == *position
                }
                FeedUpdate::Create { request_ts, start_ts, .. } => {
                    shard.seek_ts == *request_ts && timestamp == *start_ts
                }
                FeedUpdate::Seek { request_ts, target, .. } => {
                    shard.seek_ts == *request_ts && shard.acknowledged == target.position
                }
                FeedUpdate::Drop { .. } | FeedUpdate::Attach { .. } => false,
            };
            if is_stored {
                let total = ChangeTotal { timestamp, total_hash };
                self.totals.entry(name.clone()).or_default().insert(index, total);
            }
        }
    }

    pub fn find_total(&self, name: &str, shard_index: u32) -> Option<ChangeTotal> {
        self.totals.get(name)?.get(&shard_index).copied()
    }

    pub fn list_totals(&self) -> impl Iterator<Item = (String, ChangeTotals)> {
        self.totals.clone().into_iter()
    }

    pub fn load_totals(&mut self, name: String, totals: ChangeTotals) {
        self.totals.insert(name, totals);
    }
}
