//! Keeps the history at one timestamp from being collected, for as long as an operation runs.
//!
//! A hold is a named feed without a consumer. Its `max_hold` makes it a lease, so a killed process
//! holds history back only for a bounded time. A feed's definition cannot change, so a renewal
//! creates the next feed and then drops the previous one.

use std::time::Duration;

use torpor_client::{Client, CreateFeedOptions, Error, FeedDefinition, Timestamp};

const NAME_PREFIX: &str = "torpor-hold-";
/// How long a hold outlasts its last renewal, unless the caller asks for more.
pub(crate) const MIN_LEASE: Duration = Duration::from_secs(3600);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct HistoryHold {
    client: Client,
    /// Begins the name of each feed of this hold.
    name_prefix: String,
    lease: Duration,
}

impl HistoryHold {
    /// Holds with the same `owner` replace each other, also across processes.
    pub fn new(client: &Client, owner: &str, lease: Duration) -> Self {
        Self { client: client.clone(), name_prefix: format!("{NAME_PREFIX}{owner}-"), lease }
    }

    /// Runs `operation`, and meanwhile holds the history at `held_ts`.
    ///
    /// A failed renewal is ignored: `operation` fails with `TooOld` if the history is collected.
    pub async fn run_held<T>(&self, held_ts: Timestamp, operation: impl Future<Output = T>) -> T {
        let _ = self.renew_lease(held_ts).await;
        let renewals = async {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                let _ = self.renew_lease(held_ts).await;
            }
        };
        tokio::select! {
            output = operation => output,
            never = renewals => never,
        }
    }

    /// Holds the history at `held_ts` for one lease from now.
    pub async fn renew_lease(&self, held_ts: Timestamp) -> Result<(), Error> {
        let now_ts = self.client.get_timestamp().await?;
        let age = Duration::from_millis(now_ts.physical_ms().saturating_sub(held_ts.physical_ms()));
        let max_hold = Some(age.saturating_add(self.lease));
        let definition = FeedDefinition { max_hold, ..FeedDefinition::default() };
        let options =
            CreateFeedOptions { definition, start_ts: Some(held_ts), allows_existing: true };
        let name = format!("{}{:x}", self.name_prefix, now_ts.0);
        self.client.create_feed(&name, options).await?;
        self.drop_feeds(Some(&name)).await
    }

    /// Ends the hold. After a failure, its lease does.
    pub async fn release_history(&self) {
        let _ = self.drop_feeds(None).await;
    }

    /// Drops this hold's feeds except `kept_name`, and the expired feeds of every hold.
    async fn drop_feeds(&self, kept_name: Option<&str>) -> Result<(), Error> {
        for feed in self.client.list_feeds().await? {
            let is_replaced =
                feed.name.starts_with(&self.name_prefix) && Some(&*feed.name) != kept_name;
            let is_expired = feed.name.starts_with(NAME_PREFIX)
                && feed.shards.iter().all(|shard| shard.failed_ts.is_some());
            if is_replaced || is_expired {
                self.client.drop_feed(&feed.name).await?;
            }
        }
        Ok(())
    }
}
