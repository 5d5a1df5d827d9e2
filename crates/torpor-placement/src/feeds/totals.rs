//! The change total of each shard's latest acknowledgement.
//!
//! The digest of a later checkpoint can begin below the acknowledged one, where the history may have been
//! collected. With this total, only the changes that the feed still holds are needed to verify it.

use std::collections::BTreeMap;

use torpor_proto::named_feed::{ChangeTotal, FeedUpdate};

use super::{FeedTable, check_consumer};

/// By shard index.
pub(crate) type ChangeTotals = BTreeMap<u32, ChangeTotal>;

impl FeedTable {
    /// Does nothing unless `update` is the acknowledgement that its shard now reflects.
    pub fn record_total(&mut self, name: String, update: &FeedUpdate, total_hash: u32) {
        if let FeedUpdate::Acknowledge { consumer, position } = update
            && let Ok(shard) = self.get_feed(&name).and_then(|it| check_consumer(it, *consumer))
            && shard.acknowledged == *position
        {
            let total = ChangeTotal { timestamp: position.timestamp, total_hash };
            self.totals.entry(name).or_default().insert(consumer.shard.index, total);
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
