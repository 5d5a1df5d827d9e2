//! Keeps the history at one timestamp from being collected, for as long as an operation runs.
//!
//! A hold is a named feed without a consumer. Its `max_hold` makes it a lease, so a killed process
//! holds history back only for a bounded time. A feed's definition cannot change, so a renewal
//! creates the next feed and then drops the earlier ones.

use std::sync::OnceLock;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};
use torpor_client::{
    Client, CreateFeedOptions, Error, FeedDefinition, KeyRange, NamedFeed, Timestamp,
};
use torpor_proto::named_feed::{HOLD_NAME_PREFIX, is_hold_name};

use crate::Progress;

/// How long the hold of a running operation outlasts its last renewal.
pub(crate) const RUN_LEASE: Duration = Duration::from_secs(3600);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const SHARED_FEEDS_PER_LEASE: u32 = 4;

pub(crate) struct HistoryHold {
    client: Client,
    /// Begins the name of each feed of this hold.
    name_prefix: String,
    lease: Duration,
    /// None at all means every key.
    ranges: Vec<KeyRange>,
    keeps_predecessor: bool,
    /// The feeds that were created before it are those of earlier runs.
    first_renewal_ts: OnceLock<Timestamp>,
}

impl HistoryHold {
    /// Holds with the same `owner` replace each other, also across processes.
    pub fn new(client: &Client, owner: &str, lease: Duration) -> Self {
        Self {
            client: client.clone(),
            name_prefix: format!("{HOLD_NAME_PREFIX}{owner}-"),
            lease,
            ranges: Vec::new(),
            keeps_predecessor: false,
            first_renewal_ts: OnceLock::new(),
        }
    }

    pub fn limit_to_range(self, range: KeyRange) -> Self {
        Self { ranges: vec![range], ..self }
    }

    /// Makes renewals keep the last lease of an earlier run, for [`Self::undo_renewals`].
    pub fn keep_predecessor(self) -> Self {
        Self { keeps_predecessor: true, ..self }
    }

    /// Runs `operation`, and meanwhile holds the history at the timestamp of `get_held_ts`.
    ///
    /// A failed renewal is ignored: `operation` fails with `TooOld` if the history is collected.
    pub async fn run_held<T>(
        &self,
        get_held_ts: impl Fn() -> Timestamp,
        operation: impl Future<Output = T>,
    ) -> T {
        let _ = self.renew_lease(get_held_ts()).await;
        let end = CancellationToken::new();
        // A renewal is never abandoned, since its feed could then follow the release.
        let renewals = async {
            while end.run_until_cancelled(tokio::time::sleep(RENEWAL_INTERVAL)).await.is_some() {
                let _ = self.renew_lease(get_held_ts()).await;
            }
        };
        tokio::join!(operation.inspect(|_| end.cancel()), renewals).0
    }

    /// Holds the history at `held_ts` for one lease from now.
    pub async fn renew_lease(&self, held_ts: Timestamp) -> Result<(), Error> {
        let now_ts = self.client.get_timestamp().await?;
        let first_ts = *self.first_renewal_ts.get_or_init(|| now_ts);
        // Listing first keeps two concurrent renewals from dropping each other's new feed.
        let mut earlier_feeds = self.list_feeds().await?;
        if self.keeps_predecessor
            && let Some(index) = earlier_feeds.iter().rposition(|feed| feed.created_ts < first_ts)
        {
            earlier_feeds.remove(index);
        }
        self.create_feed(held_ts, now_ts, self.lease).await?;
        self.drop_feeds(earlier_feeds).await;
        Ok(())
    }

    /// Holds the history at `held_ts` for at least one lease from now, and ends no other owner's lease.
    /// A new feed outlasts the lease, so that a few feeds serve any number of owners.
    pub async fn share_lease(&self, held_ts: Timestamp) -> Result<(), Error> {
        let now_ts = self.client.get_timestamp().await?;
        let is_sufficient = |feed: &NamedFeed| {
            let start_ts = feed.shards[0].acknowledged.timestamp;
            let expiry_ts = start_ts.saturating_add(feed.definition.max_hold.unwrap_or_default());
            start_ts <= held_ts && expiry_ts >= now_ts.saturating_add(self.lease)
        };
        if self.list_feeds().await?.iter().any(is_sufficient) {
            return Ok(());
        }
        let lease = self.lease.saturating_add(self.lease / SHARED_FEEDS_PER_LEASE);
        self.create_feed(held_ts, now_ts, lease).await
    }

    async fn create_feed(
        &self,
        held_ts: Timestamp,
        now_ts: Timestamp,
        lease: Duration,
    ) -> Result<(), Error> {
        let age = Duration::from_millis(now_ts.physical_ms().saturating_sub(held_ts.physical_ms()));
        let max_hold = Some(age.saturating_add(lease));
        let definition =
            FeedDefinition { ranges: self.ranges.clone(), max_hold, ..FeedDefinition::default() };
        let options =
            CreateFeedOptions { definition, start_ts: Some(held_ts), allows_existing: true };
        self.client.create_feed(&format!("{}{:x}", self.name_prefix, now_ts.0), options).await?;
        Ok(())
    }

    /// Ends the hold. After a failure, its lease does.
    pub async fn release_history(&self) {
        self.drop_feeds(self.list_feeds().await.unwrap_or_default()).await;
    }

    /// Ends the leases that began after `min_ts`, and fails if one of them remains.
    pub async fn end_leases_after(&self, min_ts: Timestamp) -> Result<(), Error> {
        self.end_leases(|feed| feed.created_ts > min_ts).await
    }

    /// The same for those that began before `max_ts`. A role without the right to do so has no lease.
    pub async fn end_leases_before(&self, max_ts: Timestamp) -> Result<(), Error> {
        match self.end_leases(|feed| feed.created_ts < max_ts).await {
            Err(Error::PermissionDenied(_)) => Ok(()),
            result => result,
        }
    }

    async fn end_leases(&self, is_selected: impl Fn(&NamedFeed) -> bool) -> Result<(), Error> {
        let mut feeds = self.list_feeds().await?;
        feeds.retain(is_selected);
        for feed in feeds {
            if let Err(error) = self.client.drop_feed(&feed.name).await
                && self.list_feeds().await?.iter().any(|other| other.name == feed.name)
            {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Leaves the hold as it was before this run.
    pub async fn undo_renewals(&self) {
        let Some(first_ts) = self.first_renewal_ts.get() else { return };
        let mut feeds = self.list_feeds().await.unwrap_or_default();
        feeds.retain(|feed| feed.created_ts > *first_ts);
        self.drop_feeds(feeds).await;
    }

    /// Returns this hold's feeds, the oldest first. It drops the expired feeds of every hold, which
    /// would otherwise count toward the limit for ever.
    pub async fn list_feeds(&self) -> Result<Vec<NamedFeed>, Error> {
        let (expired_feeds, mut feeds): (Vec<_>, Vec<_>) =
            self.client.list_feeds().await?.into_iter().partition(|feed| {
                is_hold_name(&feed.name) && feed.shards.iter().all(|it| it.failed_ts.is_some())
            });
        self.drop_feeds(expired_feeds).await;
        feeds.retain(|feed| feed.name.starts_with(&self.name_prefix));
        Ok(feeds)
    }

    /// Another process may have dropped a feed first, so a failure does not end the loop.
    async fn drop_feeds(&self, feeds: Vec<NamedFeed>) {
        for feed in feeds {
            let _ = self.client.drop_feed(&feed.name).await;
        }
    }
}

/// The hold of an operation that no later run resumes. Dropping it releases the history too, in one of
/// the cleanup tasks of its [`Progress`].
pub(crate) struct BackgroundHold {
    start_receiver: oneshot::Receiver<()>,
    guard: DropGuard,
    task: JoinHandle<()>,
}

impl BackgroundHold {
    pub fn spawn(client: &Client, kind: &str, held_ts: Timestamp, progress: &Progress) -> Self {
        let hold =
            HistoryHold::new(client, &format!("{kind}-{:016x}", rand::random::<u64>()), RUN_LEASE);
        let (cancellation, (start_sender, start_receiver)) =
            (CancellationToken::new(), oneshot::channel());
        let guard = cancellation.clone().drop_guard();
        let task = progress.cleanup_tasks.spawn(async move {
            let wait_for_end = async {
                let _ = start_sender.send(());
                cancellation.cancelled().await;
            };
            hold.run_held(|| held_ts, wait_for_end).await;
            hold.release_history().await;
        });
        Self { start_receiver, guard, task }
    }

    pub async fn wait_for_start(&mut self) {
        let _ = (&mut self.start_receiver).await;
    }

    pub async fn release_history(self) {
        drop(self.guard);
        self.task.await.expect("the hold's task does not panic");
    }
}
