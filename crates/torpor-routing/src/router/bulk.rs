//! Writes of any size, as sequences of one-region transactions.

use std::time::Duration;

use torpor_proto::txn::Mutation;
use torpor_proto::{Error, KeyRange, NodeId};

use super::Router;
use crate::Network;
use crate::route_page::Position;

/// A worker handles a transaction in one step, so these bound how long a batch delays other requests.
const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_BATCH_KEYS: usize = 1000;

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
        let batch = mutations.as_slice().iter().take(MAX_BATCH_KEYS).take_while(|mutation| {
            let has_capacity = byte_count < MAX_BATCH_BYTES;
            byte_count += mutation.count_bytes();
            has_capacity && range.ends_after(mutation.key())
        });
        let key_count = batch.count();
        Ok(mutations.take(key_count).collect())
    }
}
