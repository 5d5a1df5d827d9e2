//! Writes of any size, as sequences of one-region transactions.

use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use torpor_proto::limits::{MAX_READ_KEYS, check_key};
use torpor_proto::txn::{Mutation, Outcome};
use torpor_proto::{Error, Key, KeyRange, NodeId};

use super::{CommitRequest, ReadOptions, Router, Scan};
use crate::Network;
use crate::route_page::Position;

/// A worker handles a transaction in one step, so these bound how long a batch delays other requests.
const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_BATCH_KEYS: usize = 1000;
const MAX_PARALLEL_DELETES: usize = 16;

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

    /// Deletes the keys that begin with `prefix`, and yields the key count of each transaction.
    ///
    /// Every key that exists throughout the call is deleted. Each page of keys is read fresh, so the
    /// call needs no history, however long it takes. `timeout` applies to each request.
    pub fn delete_prefix(
        &self,
        prefix: &[u8],
        origin: Bytes,
        timeout: Duration,
    ) -> Result<impl Stream<Item = Result<u64, Error>> + Send + use<N>, Error> {
        if prefix.is_empty() {
            return Err(Error::InvalidArgument("prefix is empty, which matches every key".into()));
        }
        check_key(prefix)?;
        let router = self.with_overload_wait(timeout);
        let cursor = DeleteCursor {
            router: router.clone(),
            timeout,
            page: Default::default(),
            remaining: Some(KeyRange::from_prefix(prefix)),
        };
        let commit_batch = move |mutations: Vec<Mutation>| {
            let (router, key_count) = (router.clone(), mutations.len() as u64);
            let request =
                CommitRequest { mutations, origin: origin.clone(), ..CommitRequest::default() };
            async move {
                match router.commit(request, timeout).await? {
                    Outcome::Committed(_) => Ok(key_count),
                    Outcome::ConditionFailed { .. } | Outcome::Conflict => Err(Error::Conflict),
                }
            }
        };
        let batches = stream::try_unfold(cursor, DeleteCursor::read_batch);
        Ok(batches.map_ok(commit_batch).try_buffer_unordered(MAX_PARALLEL_DELETES))
    }
}

struct DeleteCursor<N> {
    router: Router<N>,
    timeout: Duration,
    page: std::vec::IntoIter<Mutation>,
    remaining: Option<KeyRange>,
}

impl<N: Network> DeleteCursor<N> {
    async fn read_batch(mut self) -> Result<Option<(Vec<Mutation>, Self)>, Error> {
        while self.page.len() == 0 {
            let Some(range) = self.remaining.take() else { return Ok(None) };
            let scan = Scan { range, is_reverse: false, row_limit: MAX_READ_KEYS as u32 };
            let page = self.router.scan(scan, ReadOptions::default(), self.timeout).await?;
            let keys = page.rows.into_iter().map(|scanned| scanned.row.key);
            self.page = Vec::from_iter(keys.map(|key: Key| Mutation::Delete { key })).into_iter();
            self.remaining = page.remaining;
        }
        let batch = self.router.take_batch(&mut self.page, self.timeout).await?;
        Ok(Some((batch, self)))
    }
}
