//! The client's operations on named feeds. [`Client::subscribe`] consumes one.

use crate::{Checkpoint, Client, CreateFeedOptions, Error, FeedStart, FeedStatus, NamedFeed};

impl Client {
    /// Creates a feed whose checkpoints the cluster stores. Once this returns, no change that the
    /// feed has not acknowledged is collected.
    ///
    /// ```no_run
    /// # use torpor_client::*;
    /// # async fn run(client: Client) -> Result<(), Error> {
    /// let options = CreateFeedOptions { allows_existing: true, ..Default::default() };
    /// client.create_feed("billing", options).await?;
    /// let named = Some(NamedShard { name: "billing".into(), shard_index: None });
    /// let mut feed = client.subscribe(FeedOptions { named, ..Default::default() }).await?;
    /// loop {
    ///     for event in feed.read_events().await? {
    ///         match event {
    ///             FeedEvent::Txn(write) => println!("{:?}", write.mutations),
    ///             FeedEvent::Resolved(ts) => {
    ///                 client.acknowledge_feed("billing", &feed.get_checkpoint(ts)).await?;
    ///             }
    ///             _ => {}
    ///         }
    ///     }
    /// }
    /// # }
    /// ```
    pub async fn create_feed(
        &self,
        name: &str,
        options: CreateFeedOptions,
    ) -> Result<NamedFeed, Error> {
        self.get_feed_client().create_feed(name, options, None, self.get_timeout()).await
    }

    /// Creates a feed that continues `checkpoint`, in place of `options.start_ts`.
    pub async fn create_feed_from(
        &self,
        name: &str,
        options: CreateFeedOptions,
        checkpoint: &Checkpoint,
    ) -> Result<NamedFeed, Error> {
        self.get_feed_client()
            .create_feed_from(name, options, checkpoint, None, self.get_timeout())
            .await
    }

    pub async fn list_feeds(&self) -> Result<Vec<NamedFeed>, Error> {
        self.get_feed_client().list_feeds(self.get_timeout()).await
    }

    /// Measures how far the cluster and each consumer are. It takes a few seconds if a region of the
    /// feed has stalled.
    pub async fn get_feed_status(&self, name: &str) -> Result<FeedStatus, Error> {
        self.get_feed_client().get_feed_status(name, None, self.get_timeout()).await
    }

    /// Durably records that everything up to `checkpoint` has been processed. Gives
    /// [`Error::Fenced`] if the consumer that received the checkpoint has been replaced.
    pub async fn acknowledge_feed(&self, name: &str, checkpoint: &Checkpoint) -> Result<(), Error> {
        self.get_feed_client().acknowledge_feed(name, checkpoint, self.get_timeout()).await
    }

    /// Moves the acknowledged checkpoint of one shard, or of all, and fences their consumers.
    pub async fn seek_feed(
        &self,
        name: &str,
        shard_index: Option<u32>,
        target: FeedStart,
    ) -> Result<NamedFeed, Error> {
        self.get_feed_client().seek_feed(name, shard_index, target, None, self.get_timeout()).await
    }

    /// Deletes the feed, which ends its consumers and releases its history.
    pub async fn drop_feed(&self, name: &str) -> Result<(), Error> {
        self.get_feed_client().drop_feed(name, None, self.get_timeout()).await
    }
}
