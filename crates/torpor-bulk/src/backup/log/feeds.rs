//! The named feeds from which the stores write one change log.
//!
//! A log normally has one feed. Its definition cannot change, so a replacement first creates a temporary feed under
//! another name. A feed is dropped only while a preferred one exists, so the log has one after an interruption at any
//! step, and beside concurrent commands. The stores write from each of them, which cannot fork the log.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use torpor_client::{
    Client, CreateFeedOptions, Error, FeedDefinition, NamedFeed, ShardBy, Timestamp,
};
use torpor_feed::FeedClient;
use torpor_proto::named_feed::{CHANGE_LOG_NAME_PREFIX, FeedPurpose};

use super::ChangeLog;
use crate::backup::bucket::Bucket;
use crate::backup::chunk::compute_sha256;

/// Of the requests that concurrent commands and the log's writers can supersede.
const MAX_CONFLICT_COUNT: u32 = 32;

/// The context of an error that says nothing about the backup's history.
#[derive(Clone, Copy, Debug)]
pub struct FeedUpdateFailed;

impl fmt::Display for FeedUpdateFailed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("cannot create or replace the feed of the change log")
    }
}

pub(super) fn is_working(feed: &NamedFeed) -> bool {
    feed.shards.iter().all(|shard| shard.failed_ts.is_none())
}

pub struct LogFeeds {
    client: Client,
    url: String,
    log: ChangeLog,
    /// The only name that release 0.3.0 looks for. It begins the name of each temporary feed.
    name: String,
}

impl LogFeeds {
    pub(super) fn new(client: &Client, bucket: &Bucket, log: ChangeLog) -> Self {
        let url = bucket.get_url();
        let identity = compute_sha256(format!("{} {url}", log.start_ts).as_bytes());
        let name = format!("{CHANGE_LOG_NAME_PREFIX}{}", &identity[..16]);
        Self { client: client.clone(), url: bucket.get_store_url(), log, name }
    }

    /// Returns the preferred feed: the newest one that works, or else the newest.
    pub async fn find_feed(&self) -> Result<Option<NamedFeed>, Error> {
        Ok(self.list_feeds().await?.pop())
    }

    /// Also succeeds if another command has just dropped them.
    pub async fn drop_feeds(&self) -> Result<(), Error> {
        while let Some(feed) = self.find_feed().await? {
            if let Err(error) = self.client.drop_feed(&feed.name).await
                && self.list_feeds().await?.iter().any(|it| it.created_ts == feed.created_ts)
            {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Leaves one feed, which starts at `start_ts` and has `max_hold`, unless a concurrent command's is newer.
    pub(super) async fn replace_feed(&self, start_ts: Timestamp, max_hold: Duration) -> Result<()> {
        let now_ts = self.client.get_timestamp().await?;
        let age =
            Duration::from_millis(now_ts.physical_ms().saturating_sub(start_ts.physical_ms()));
        let purpose = FeedPurpose::ChangeLog { url: self.url.clone(), start_ts: self.log.start_ts };
        let definition = FeedDefinition {
            shard_count: self.log.shard_count,
            shard_by: Some(ShardBy::Transaction),
            max_hold: Some(age.saturating_add(max_hold)),
            purpose: Some(purpose),
            ..FeedDefinition::default()
        };
        if self.find_feed().await?.is_none() {
            match self.create_feed(&self.name, &definition, start_ts).await {
                // Another command may have created it meanwhile.
                Err(Error::InvalidArgument(_) | Error::Superseded(_)) => {}
                result => return result.context(FeedUpdateFailed),
            }
        }
        let temporary_name = format!("{}-{:x}", self.name, now_ts.0);
        self.create_feed(&temporary_name, &definition, start_ts).await.context(FeedUpdateFailed)?;
        self.finish_replacement().await
    }

    /// Completes every replacement, also that of an interrupted or a concurrent command.
    pub(super) async fn finish_replacement(&self) -> Result<()> {
        let mut conflict_count = 0;
        loop {
            match self.advance_replacement().await {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(Error::InvalidArgument(_) | Error::Superseded(_))
                    if conflict_count < MAX_CONFLICT_COUNT =>
                {
                    conflict_count += 1;
                }
                Err(error) => return Err(error).context(FeedUpdateFailed),
            }
        }
    }

    /// Drops or creates one feed. Returns `true` if neither is needed.
    async fn advance_replacement(&self) -> Result<bool, Error> {
        // A drop with this timestamp cannot affect a feed that takes the same name after the listing.
        let request_ts = self.client.get_timestamp().await?;
        match &self.list_feeds().await?[..] {
            [other, _, ..] => {
                let (router, timeout) = (self.client.get_router(), self.client.get_timeout());
                FeedClient::new(router).drop_feed(&other.name, Some(request_ts), timeout).await?;
            }
            [feed] if feed.name != self.name && is_working(feed) => {
                let start_ts = feed.shards.iter().map(|it| it.acknowledged.timestamp).min();
                self.create_feed(&self.name, &feed.definition, start_ts.unwrap_or_default())
                    .await?;
            }
            _ => return Ok(true),
        }
        Ok(false)
    }

    async fn create_feed(
        &self,
        name: &str,
        definition: &FeedDefinition,
        start_ts: Timestamp,
    ) -> Result<(), Error> {
        let (definition, start_ts) = (definition.clone(), Some(start_ts));
        let options = CreateFeedOptions { definition, start_ts, allows_existing: true };
        self.client.create_feed(name, options).await.map(drop)
    }

    /// The preferred feed is the last.
    async fn list_feeds(&self) -> Result<Vec<NamedFeed>, Error> {
        let mut feeds = self.client.list_feeds().await?;
        feeds.retain(|feed| feed.name.starts_with(&self.name));
        feeds.sort_by_key(|feed| (is_working(feed), feed.created_ts));
        Ok(feeds)
    }
}
