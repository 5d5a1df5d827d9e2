//! Writes of any size, as sequences of one-region transactions.

use std::time::Duration;

use bytes::Bytes;
use torpor_proto::request::{RegionOperation, RegionRequest, Request, Response};
use torpor_proto::table::TableRequest;
use torpor_proto::txn::{Condition, Expected, Mutation, Outcome};
use torpor_proto::{Error, KeyRange, NodeId};

use super::{CommitRequest, Retry, Router, Target};
use crate::Network;
use crate::network::expect_response;
use crate::route_page::Position;

/// A worker handles a transaction in one step, so these bound how long a batch delays other requests.
const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_BATCH_KEYS: usize = 1000;
/// Stores admit larger background batches at a lower rate.
const BACKGROUND_BATCH_DIVISOR: usize = 4;

impl<N: Network> Router<N> {
    /// Returns the cached range of the region that holds `key`. The region may have changed since.
    pub async fn get_region_range(&self, key: &[u8], timeout: Duration) -> Result<KeyRange, Error> {
        Ok(self.locate_region(Position::At(key), self.compute_deadline(timeout)).await?.1)
    }

    /// Returns the cached stores of the region that holds `key`.
    pub async fn list_region_stores(
        &self,
        key: &[u8],
        timeout: Duration,
    ) -> Result<Vec<NodeId>, Error> {
        let deadline = self.compute_deadline(timeout);
        Ok(self.locate_region(Position::At(key), deadline).await?.0.stores.into())
    }

    pub async fn is_store_answering(&self, store: NodeId, timeout: Duration) -> bool {
        self.probe_store(store, self.compute_deadline(timeout)).await
    }

    /// Commits the rows of `frame` as a [table](torpor_proto::table). `request` has no mutation, and one
    /// read span, which starts at a valid key and contains the rows. Returns `None` if that span is not
    /// within one region. An earlier try can have committed then, and after any error.
    pub async fn commit_table(
        &self,
        mut request: CommitRequest,
        frame: Bytes,
        timeout: Duration,
    ) -> Result<Option<Outcome>, Error> {
        let key = request.read_set.spans.first().map(|it| it.start.clone()).unwrap_or_default();
        // It gives the retry record its key.
        request.conditions = vec![Condition { key: key.clone(), expected: Expected::Absent }];
        let mut retry = Retry::new_refusable(self.compute_deadline(timeout));
        let table = TableRequest { txn: self.prepare_dated_txn(request, timeout).await?, frame };
        loop {
            let (route, range) = self.locate_region(Position::At(&key), retry.deadline).await?;
            if !table.txn.is_within(&range) {
                return Ok(None);
            }
            let build_request = || {
                let operation = RegionOperation::CommitTable(table.clone().into());
                Request::Region(RegionRequest::new(route.region, operation))
            };
            match self.call_region(&key, route, Target::Leader, &mut retry, build_request).await {
                Err(Error::StaleRoute(_)) => {}
                reply => return expect_response!(reply?, Response::Outcome).map(Some),
            }
        }
    }

    /// Removes the next batch from `mutations`, which are ascending by key. The batch is empty only
    /// at their end. It lies in one region, unless the route is stale, which costs only time.
    pub async fn take_batch(
        &self,
        mutations: &mut std::vec::IntoIter<Mutation>,
        timeout: Duration,
    ) -> Result<Vec<Mutation>, Error> {
        let Some(first) = mutations.as_slice().first() else { return Ok(Vec::new()) };
        let range = self.get_region_range(first.key(), timeout).await?;
        let mut byte_count = 0;
        let divisor = if self.is_background() { BACKGROUND_BATCH_DIVISOR } else { 1 };
        let batch =
            mutations.as_slice().iter().take(MAX_BATCH_KEYS / divisor).take_while(|mutation| {
                let has_capacity = byte_count < MAX_BATCH_BYTES / divisor;
                byte_count += mutation.count_bytes();
                has_capacity && range.ends_after(mutation.key())
            });
        let key_count = batch.count();
        Ok(mutations.take(key_count).collect())
    }
}
