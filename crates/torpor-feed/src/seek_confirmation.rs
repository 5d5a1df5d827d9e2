//! Has the stores save a seek, or the creation of a feed, before it is reported as done.
//!
//! The only survivor of the placement service may have missed the seek. Its later checkpoint would skip changes.

use std::collections::BTreeMap;
use std::future::ready;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use torpor_proto::MonotonicTime;
use torpor_proto::inspection::Inspection;
use torpor_proto::inventory::SEEK_CONFIRMATION_TIMEOUT;
use torpor_proto::named_feed::NamedFeed;
use torpor_proto::placement::NodeRole;
use torpor_routing::Network;

use crate::FeedClient;

/// As many zones as hold the seek in the placement service.
const MIN_ZONE_COUNT: usize = 2;

impl<N: Network> FeedClient<'_, N> {
    /// Never fails: the seek has taken effect, and it can be the remedy for stores whose disks are full.
    pub(crate) async fn confirm_seek(
        self,
        feed: &NamedFeed,
        shard_index: Option<u32>,
        deadline: MonotonicTime,
    ) {
        let deadline = deadline.min(self.router.compute_deadline(SEEK_CONFIRMATION_TIMEOUT));
        let status = self.router.get_status(deadline - self.router.get_network().now()).await;
        let (Ok(status), Some(shard)) =
            (status, feed.shards.get(shard_index.unwrap_or(0) as usize))
        else {
            return;
        };
        let stores =
            status.nodes.iter().filter(|node| node.is_up && node.info.role == NodeRole::Store);
        let zone_stores =
            BTreeMap::from_iter(stores.map(|store| (&store.info.zone, store.info.id)));
        let calls = FuturesUnordered::from_iter(zone_stores.into_values().map(|store| {
            let inspection =
                Inspection::ConfirmSeek { name: feed.name.clone(), seek_ts: shard.seek_ts };
            self.router.inspect_store(store, inspection, deadline)
        }));
        calls.filter_map(ready).take(MIN_ZONE_COUNT).count().await;
    }
}
