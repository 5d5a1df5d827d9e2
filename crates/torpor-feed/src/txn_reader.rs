//! Reads a transaction of a store's `Feed` call again, after the call has released it during a pause.

use std::sync::Arc;
use std::time::Duration;

use torpor_proto::feed::{FeedFilter, SubscriptionOwner};
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Error, KeyRange, Timestamp};
use torpor_routing::{Network, Router};

use super::options::Subscription;
use super::{Feed, FeedEvent, RegionMemory};
use crate::FeedClient;

const START_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_FRAME_BYTES: usize = 32 << 10;

/// The selection of one feed.
pub struct TxnReader<N> {
    router: Router<N>,
    ranges: Arc<[KeyRange]>,
    filter: FeedFilter,
    owner: Option<SubscriptionOwner>,
}

impl<N: Network> Feed<N> {
    pub fn create_txn_reader(&self) -> TxnReader<N> {
        let (router, ranges) = (self.router.clone(), self.ranges.clone());
        TxnReader { router, ranges, filter: self.filter.clone(), owner: self.owner }
    }
}

impl<N: Network> TxnReader<N> {
    /// Returns the selected changes in `range` of the transaction at `commit_ts`, if it has any. Their
    /// values can be [placeholders](super::is_placeholder). It outlasts every failure of a node.
    pub async fn read_txn(
        &self,
        commit_ts: Timestamp,
        range: &KeyRange,
        memory: RegionMemory,
    ) -> Result<Option<Arc<CommittedWrite>>, Error> {
        let (router, start_ts) = (&self.router, commit_ts.previous());
        let status = loop {
            match FeedClient::new(router)
                .check_start_ts(start_ts, router.compute_deadline(START_TIMEOUT))
                .await
            {
                Err(error) if error.is_retryable() => {
                    FeedClient::new(router).wait_for_feed_retry().await
                }
                result => break result?,
            }
        };
        let ranges = self.ranges.iter().filter_map(|it| it.intersect(range)).collect();
        let subscription = Subscription {
            max_txn_bytes: Some(usize::MAX),
            ..Subscription::new(ranges, self.filter.clone(), start_ts, status, self.owner)
        };
        let mut feed = Feed::new(router.clone(), subscription);
        feed.is_short_lived = true;
        feed.charge_regions(memory);
        feed.defer_old_values();
        feed.limit_reads(Some(MAX_FRAME_BYTES));
        loop {
            for event in feed.read_events().await? {
                match event {
                    FeedEvent::Txn(write) => {
                        return Ok(Some(write).filter(|it| it.commit_ts == commit_ts));
                    }
                    FeedEvent::Resolved(_) => return Ok(None),
                    _ => {}
                }
            }
        }
    }
}
