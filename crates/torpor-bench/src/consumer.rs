//! The feed consumer. It has threads of its own, so the load does not delay it.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use torpor_proto::{Error, KeyRange, Timestamp, cpu_cache};

use crate::check::{Checker, FeedChecker};
use crate::local_thread::LocalThread;
use crate::measurements::Recorder;
use crate::store::{FeedItem, Store};

pub const LAG_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// How long `wait_for_resolved` tolerates a resolved timestamp that does not advance.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The client decodes frames in one task, and orders their changes in another. Together with the
/// checks that takes about 8 µs for a transaction, which would limit one thread to 125,000 a second.
const CLIENT_THREAD_COUNT: usize = 2;

pub struct Consumer<S> {
    _thread: LocalThread<S>,
    checker: Arc<Checker>,
    termination: oneshot::Receiver<Result<(), Error>>,
}

impl<S: Store> Consumer<S> {
    pub async fn start(
        (config, zone): (S::Config, String),
        checker: Arc<Checker>,
        recorder: Arc<Mutex<Recorder>>,
        start_ts: Timestamp,
    ) -> Result<Self> {
        let connect = async move || Ok(S::connect(&config, &zone).await?);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(CLIENT_THREAD_COUNT).thread_name("bench-feed-io");
        let thread = LocalThread::start_with_runtime("bench-feed".into(), builder, connect).await?;
        let feed_checker = FeedChecker::new(checker.clone(), start_ts);
        let range = checker.get_partition().build_key_range();
        let termination = thread
            .spawn(async move |client| {
                consume_feed(&*client, range, start_ts, feed_checker, &recorder).await
            })
            .await;
        Ok(Self { _thread: thread, checker, termination })
    }

    /// Returns once the feed has delivered everything at or below `expected_ts`.
    pub async fn wait_for_resolved(&mut self, expected_ts: Timestamp) -> Result<()> {
        let (mut last_ts, mut last_advance_time) = (Timestamp::ZERO, Instant::now());
        while let resolved_ts = self.checker.get_resolved_ts()
            && resolved_ts < expected_ts
        {
            match self.termination.try_recv() {
                Err(oneshot::error::TryRecvError::Empty) => {}
                Ok(Err(error)) => bail!("the feed failed: {error}"),
                Ok(Ok(())) | Err(_) => bail!("the feed ended"),
            }
            if resolved_ts > last_ts {
                (last_ts, last_advance_time) = (resolved_ts, Instant::now());
            } else if last_advance_time.elapsed() > STALL_TIMEOUT {
                bail!(
                    "the resolved timestamp stayed at {resolved_ts} for {STALL_TIMEOUT:?}; expected {expected_ts}"
                );
            }
            tokio::time::sleep(LAG_SAMPLE_INTERVAL).await;
        }
        Ok(())
    }
}

/// Returns wall time minus `resolved_ts`.
pub fn compute_lag(resolved_ts: Timestamp) -> Duration {
    let resolved_time = UNIX_EPOCH + Duration::from_millis(resolved_ts.physical_ms());
    SystemTime::now().duration_since(resolved_time).unwrap_or_default()
}

/// Samples the lag for `duration`, and returns the highest sample.
pub async fn measure_max_lag(checker: &Checker, duration: Duration) -> Duration {
    let (start_time, mut max_lag) = (Instant::now(), Duration::ZERO);
    while start_time.elapsed() < duration {
        max_lag = max_lag.max(compute_lag(checker.get_resolved_ts()));
        tokio::time::sleep(LAG_SAMPLE_INTERVAL).await;
    }
    max_lag
}

async fn consume_feed(
    client: &impl Store,
    range: KeyRange,
    start_ts: Timestamp,
    mut feed_checker: FeedChecker,
    recorder: &Mutex<Recorder>,
) -> Result<(), Error> {
    let feed = client.subscribe(range, start_ts).await?;
    let mut chunks = pin!(feed.ready_chunks(cpu_cache::BATCH_LENGTH));
    while let Some(items) = chunks.next().await {
        feed_checker.prefetch_writes(items.iter().filter_map(|item| match item {
            Ok(FeedItem::Transaction(write)) => Some(&**write),
            _ => None,
        }));
        for item in items {
            match item? {
                FeedItem::Transaction(write) => {
                    feed_checker.check_transaction(write.commit_ts, &write.mutations);
                    recorder.lock().counts.feed_events += write.mutations.len() as u64;
                }
                FeedItem::Resolved(resolved_ts) => feed_checker.check_resolved(resolved_ts),
            }
        }
    }
    Ok(())
}
