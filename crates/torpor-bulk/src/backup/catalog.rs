//! What a backup holds beside the rows: the named feeds and the settings.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use torpor_client::{
    Client, ClusterSettings, Error, FeedDefinition, HistoryPosition, NamedFeed, Setting,
    TimelineId, Timestamp,
};
use torpor_proto::catalog_change::{CatalogChanges, CatalogEntry, is_user_feed};
use torpor_proto::named_feed::{
    ChangeTotal, ConsumerProgress, FeedPosition, FeedRequest, FeedResponse,
};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};

use super::is_transient;

/// A backup that keeps up reads its catalog at most this long after each timestamp of a segment.
const MAX_CATALOG_DELAY: Duration = Duration::from_secs(5);
const MAX_PARALLEL_SHARD_READS: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Catalog {
    pub feeds: Vec<SavedFeed>,
    /// Those that differ from their defaults.
    pub settings: Vec<Setting>,
    /// The client's role could not read the settings, so `settings` are those of an earlier catalog, if any.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_settings: bool,
    /// The timeline that followed the latest restart of every node.
    pub restart_id: TimelineId,
    /// When it was read. Zero in a catalog of release 0.3.0.
    #[serde(default)]
    pub read_ts: Timestamp,
    /// What its layer or segment has changed, the oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<SavedChange>,
    /// [`Self::rewind_to`] is exact from this timestamp on. `None` before version 6, and without the backup role.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub complete_ts: Option<Timestamp>,
    /// It was read long after the restored timestamp. What began and ended in between has left no trace.
    #[serde(skip)]
    pub is_uncertain: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SavedFeed {
    pub name: String,
    pub created_ts: Timestamp,
    /// Set if the feed was itself restored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_created_ts: Option<Timestamp>,
    pub definition: FeedDefinition,
    /// What each shard has acknowledged.
    pub positions: Vec<FeedPosition>,
    /// By shard index, the totals of the positions that can be from the checkpoint of another feed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub totals: BTreeMap<u32, ChangeTotal>,
}

/// See [`CatalogChange`](torpor_proto::catalog_change::CatalogChange).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SavedChange {
    pub received_ts: Timestamp,
    previous: SavedEntry,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum SavedEntry {
    Feed(Box<SavedFeed>),
    Settings(Vec<Setting>),
}

impl From<NamedFeed> for SavedFeed {
    fn from(feed: NamedFeed) -> Self {
        Self {
            name: feed.name,
            created_ts: feed.created_ts,
            first_created_ts: feed.definition.find_first_created_ts(),
            definition: FeedDefinition { purpose: None, ..FeedDefinition::clone(&feed.definition) },
            positions: feed.shards.into_iter().map(|shard| shard.acknowledged).collect(),
            totals: BTreeMap::new(),
        }
    }
}

impl SavedFeed {
    pub fn get_min_ts(&self) -> Timestamp {
        self.positions.iter().map(|position| position.timestamp).min().unwrap_or_default()
    }
}

impl Catalog {
    /// Leaves the settings out if the client's role cannot read them.
    pub async fn read(client: &Client) -> Result<Self> {
        let history =
            client.get_router().check_history(HistoryPosition::default(), client.get_timeout());
        let (feeds, settings, status, read_ts) = tokio::join!(
            client.list_feeds(),
            client.update_settings(Vec::new()),
            history,
            client.get_timestamp()
        );
        let (settings, lacks_settings) = match settings {
            Err(Error::PermissionDenied(_)) => (Vec::new(), true),
            result => (list_changed_settings(result?), false),
        };
        let restart_id = status?.restart_id;
        let permits = &Semaphore::new(MAX_PARALLEL_SHARD_READS);
        let read_feed = |mut feed: NamedFeed| async move {
            // A list omits the keys of initial scans.
            if feed.shards.iter().any(|shard| shard.acknowledged.scan_key.is_some()) {
                let _permit = permits.acquire().await?;
                feed = match read_feed_state(client, &feed.name).await {
                    Ok((feed, _)) => feed,
                    Err(error) if error.downcast_ref().is_some_and(is_transient) => {
                        return Err(error);
                    }
                    Err(error) => {
                        let feeds = client.list_feeds().await?;
                        let is_dropped = (feeds.iter())
                            .all(|it| it.name != feed.name || it.created_ts != feed.created_ts);
                        return if is_dropped { Ok(None) } else { Err(error) };
                    }
                };
            }
            let totals = read_inherited_totals(client, &feed, permits).await?;
            anyhow::Ok(Some(SavedFeed { totals, ..feed.into() }))
        };
        let reads = Vec::from_iter(feeds?.into_iter().filter(is_user_feed).map(read_feed));
        let (read_ts, feeds) =
            (read_ts?, try_join_all(reads).await?.into_iter().flatten().collect());
        Ok(Self { feeds, settings, lacks_settings, restart_id, read_ts, ..Self::default() })
    }

    /// Returns the catalog at `to_ts`, which can be rewound as far as `from_ts`.
    pub async fn read_interval(
        client: &Client,
        from_ts: Timestamp,
        to_ts: Timestamp,
    ) -> Result<Self> {
        let mut catalog = Self::read(client).await?;
        if catalog.lacks_settings {
            return Ok(catalog);
        }
        // They are read second, so they have every change that the catalog shows.
        let request = FeedRequest::ListCatalogChanges { from_ts };
        let FeedResponse::CatalogChanges(CatalogChanges { complete_ts, changes }) =
            call_feeds(client, request).await?
        else {
            return Err(create_response_error("CatalogChanges"));
        };
        catalog.changes.extend(changes.iter().map(|change| {
            let previous = match change.previous.clone() {
                CatalogEntry::Feed(feed) => SavedEntry::Feed(Box::new(feed.into())),
                CatalogEntry::Settings(all) => SavedEntry::Settings(list_changed_settings(all)),
            };
            SavedChange { received_ts: change.received_ts, previous }
        }));
        catalog.complete_ts = Some(complete_ts.max(from_ts));
        catalog.rewind_to(to_ts);
        Ok(catalog)
    }

    pub fn is_read_long_after(&self, timestamp: Timestamp) -> bool {
        self.read_ts > timestamp.saturating_add(MAX_CATALOG_DELAY)
    }

    /// Undoes the recorded changes that follow `timestamp`. Acknowledgements remain.
    pub fn rewind_to(&mut self, timestamp: Timestamp) {
        while let Some(change) = self.changes.pop_if(|change| change.received_ts >= timestamp) {
            match change.previous {
                SavedEntry::Settings(settings) => self.settings = settings,
                SavedEntry::Feed(feed) => {
                    self.feeds.retain(|other| other.name != feed.name);
                    self.feeds.push(*feed);
                }
            }
        }
        self.feeds.retain(|feed| feed.created_ts <= timestamp);
    }

    /// Estimates the catalog at `timestamp`, which lies between the reads of `earlier` and of this one. A feed that
    /// was dropped in between may have existed then, so it is kept. The settings stay the later ones, which
    /// lack no change from before `timestamp`.
    pub fn merge_earlier(&mut self, earlier: Self, timestamp: Timestamp) {
        self.rewind_to(timestamp);
        for feed in earlier.feeds {
            if self.feeds.iter().all(|other| other.name != feed.name) {
                self.feeds.push(feed);
            }
        }
    }
}

fn list_changed_settings(settings: ClusterSettings) -> Vec<Setting> {
    let list_settings = |settings| {
        let ClusterSettings {
            store_down_timeout,
            history_retention,
            retry_window,
            is_balancing_enabled,
            is_merging_enabled,
        } = settings;
        [
            Setting::StoreDownTimeout(store_down_timeout),
            Setting::HistoryRetention(history_retention),
            Setting::RetryWindow(retry_window),
            Setting::Balancing(is_balancing_enabled),
            Setting::Merging(is_merging_enabled),
        ]
    };
    let defaults = list_settings(ClusterSettings::default());
    list_settings(settings).into_iter().filter(|setting| !defaults.contains(setting)).collect()
}

/// Returns the feed, and the last report of each shard's consumer.
pub(super) async fn read_feed_state(
    client: &Client,
    name: &str,
) -> Result<(NamedFeed, Vec<Option<ConsumerProgress>>)> {
    match call_feeds(client, FeedRequest::GetStatus { name: name.into() }).await? {
        FeedResponse::Status { feed, progress } => Ok((feed, progress)),
        _ => Err(create_response_error("Status")),
    }
}

/// Leaves out a shard that has acknowledged a position above its latest create or seek.
async fn read_inherited_totals(
    client: &Client,
    feed: &NamedFeed,
    permits: &Semaphore,
) -> Result<BTreeMap<u32, ChangeTotal>> {
    let shards = (0..).zip(&feed.shards).filter(|(_, it)| it.acknowledged.timestamp < it.seek_ts);
    let read_total = |shard_index| async move {
        let (name, _permit) = (feed.name.clone(), permits.acquire().await?);
        let request = FeedRequest::GetShard { name, shard_index, readable_ranges: None };
        match call_feeds(client, request).await {
            Ok(FeedResponse::Shard((_, total))) => Ok(total.map(|total| (shard_index, total))),
            Ok(_) => Err(create_response_error("Shard")),
            Err(error) if error.downcast_ref().is_some_and(is_transient) => Err(error),
            // The feed has been dropped, or the client's role may not consume it.
            Err(_) => Ok(None),
        }
    };
    let reads = Vec::from_iter(shards.map(|(shard_index, _)| read_total(shard_index)));
    Ok(try_join_all(reads).await?.into_iter().flatten().collect())
}

async fn call_feeds(client: &Client, request: FeedRequest) -> Result<FeedResponse> {
    let request = PlacementRequest::Feed(request);
    match client.get_router().call_placement(request, client.get_timeout()).await? {
        PlacementResponse::Feed(response) => Ok(response),
        _ => Err(create_response_error("Feed")),
    }
}

fn create_response_error(expected: &str) -> anyhow::Error {
    Error::Unavailable(format!("a node's response is not the expected {expected}")).into()
}

#[cfg(test)]
mod tests {
    use torpor_proto::recovery_hold::build_definition;

    use super::*;

    #[test]
    fn recovery_hold_is_identified_by_its_definition() {
        let create_feed = |name: &str, definition: FeedDefinition| NamedFeed {
            name: name.into(),
            created_ts: Timestamp(1),
            definition: definition.into(),
            shards: Vec::new(),
        };
        assert!(is_user_feed(&create_feed("placement-recovery", FeedDefinition::default())));
        let definition = build_definition(Timestamp(1), Timestamp(1));
        assert!(!is_user_feed(&create_feed("placement-recovery-2", definition)));
    }
}
