//! Tells the sink whether it may have been fenced. The feed does so only while it is read, and a full queue stops that.

use std::convert::Infallible;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use torpor_client::{Checkpoint, Client, Error, Timestamp};
use torpor_feed::FeedClient;

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// A sink writes for at most this long after its fence.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Session {
    client: Client,
    feed_name: String,
    /// Identifies the consumer.
    start: Checkpoint,
    received_ts: AtomicU64,
    /// When the latest request was sent that a fence would have failed.
    confirmed_time: Mutex<Instant>,
}

impl Session {
    /// `subscription_time` precedes the request that has started the consumer.
    pub fn new(
        client: Client,
        feed_name: String,
        start: Checkpoint,
        subscription_time: Instant,
    ) -> Self {
        let received_ts = AtomicU64::new(start.timestamp.0);
        Self { client, feed_name, start, received_ts, confirmed_time: subscription_time.into() }
    }

    pub fn is_confirmed(&self) -> bool {
        self.get_confirmation_age() < CONFIRMATION_TIMEOUT
    }

    /// Sets the timestamp that the feed's status shows as `sent_ts`.
    pub fn set_received_ts(&self, timestamp: u64) {
        self.received_ts.store(timestamp, Relaxed);
    }

    pub async fn acknowledge_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), Error> {
        self.confirm_with(self.client.acknowledge_feed(&self.feed_name, checkpoint)).await
    }

    /// Confirms the session whenever no acknowledgement has, until it is fenced.
    pub async fn wait_for_fence(&self) -> Result<Infallible, Error> {
        let (router, mut checkpoint) = (self.client.get_router(), self.start.clone());
        loop {
            if self.get_confirmation_age() >= REPORT_INTERVAL {
                checkpoint.timestamp = Timestamp(self.received_ts.load(Relaxed));
                let report = FeedClient::new(router).report_feed_progress(
                    &self.feed_name,
                    &checkpoint,
                    REPORT_TIMEOUT,
                );
                match self.confirm_with(report).await {
                    Err(error) if !error.is_retryable() => return Err(error),
                    _ => {}
                }
            }
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }

    async fn confirm_with(
        &self,
        request: impl Future<Output = Result<(), Error>>,
    ) -> Result<(), Error> {
        let send_time = Instant::now();
        request.await?;
        let mut confirmed_time = self.confirmed_time.lock().expect("no holder panics");
        *confirmed_time = send_time.max(*confirmed_time);
        Ok(())
    }

    fn get_confirmation_age(&self) -> Duration {
        self.confirmed_time.lock().expect("no holder panics").elapsed()
    }
}
