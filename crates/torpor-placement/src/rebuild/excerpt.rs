//! Creates the excerpt that the stores save, and adds it to the state of an outdated survivor.

use std::sync::Arc;

use torpor_proto::Key;
use torpor_proto::inventory::{FeedSeeks, PlacementExcerpt};
use torpor_proto::named_feed::{FeedPurpose, NamedFeed, ShardState};

use crate::state::State;

fn find_seeks(feed: &NamedFeed) -> FeedSeeks {
    let shards = Vec::from_iter((0..).zip(&feed.shards).map(|(index, shard)| {
        let mut shard = ShardState::clone(shard);
        shard.acknowledged.scan_key = shard.acknowledged.scan_key.map(|_| Key::new());
        (index, shard)
    }));
    let is_log = matches!(feed.definition.purpose, Some(FeedPurpose::ChangeLog { .. }));
    let log_definition = is_log.then(|| feed.definition.clone());
    FeedSeeks { name: feed.name.clone(), created_ts: feed.created_ts, shards, log_definition }
}

impl State {
    pub fn take_excerpt(&self) -> PlacementExcerpt {
        PlacementExcerpt {
            bound_ts: self.timestamp_bound,
            elapsed_time: self.elapsed_time.as_deref().cloned(),
            seeks: self.feeds.list_feeds().map(find_seeks).collect(),
        }
    }

    /// An outdated record of elapsed time only underestimates every age, so no key expires early.
    pub(super) fn adopt_excerpt(&mut self, excerpt: PlacementExcerpt) {
        if excerpt.bound_ts > self.timestamp_bound {
            self.elapsed_time = excerpt.elapsed_time.map(Arc::new);
            self.feeds.adopt_feed_list(&excerpt.seeks);
        }
        excerpt.seeks.into_iter().for_each(|seeks| self.feeds.adopt_seeks(seeks));
    }
}
