//! Deletes the keys with a prefix, as a sequence of one-region transactions.
//!
//! A pause or a partition can delay any step until after the caller has given up and written new
//! data. So each delete is conditional on a version from while the caller evidently waited.

mod overwritten;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use torpor_proto::error::abbreviate_key;
use torpor_proto::keys::get_successor;
use torpor_proto::limits::{MAX_READ_KEYS, check_key};
use torpor_proto::txn::{Mutation, Outcome, ReadSet};
use torpor_proto::{Error, Key, KeyRange, Timestamp};

use super::{CommitRequest, ReadOptions, Router, Scan};
use crate::Network;

const MAX_PARALLEL_DELETES: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct DeletePrefixOptions {
    pub origin: Bytes,
    /// The start of the call, by default a fresh timestamp.
    pub request_ts: Option<Timestamp>,
}

impl<N: Network> Router<N> {
    /// Deletes the keys that begin with `prefix` and exist throughout the call, and yields the key
    /// count of each batch. `timeout` applies to each request.
    ///
    /// If such a key may remain, the stream ends with `Superseded`: its history has been collected,
    /// or it keeps changing and no reservation of it has lasted until its commit.
    pub fn delete_prefix(
        &self,
        prefix: &[u8],
        options: DeletePrefixOptions,
        timeout: Duration,
    ) -> Result<impl Stream<Item = Result<u64, Error>> + Send + use<N>, Error> {
        if prefix.is_empty() {
            return Err(Error::InvalidArgument("prefix is empty, which matches every key".into()));
        }
        check_key(prefix)?;
        let (router, range) = (self.with_overload_wait(timeout), KeyRange::from_prefix(prefix));
        let start_deletion = async move {
            let start_ts = router.resolve_request_ts(options.request_ts, timeout).await?;
            let kept_key = OnceLock::new();
            Ok(Arc::new(Deletion { router, options, timeout, start_ts, kept_key })
                .delete_range(range))
        };
        Ok(start_deletion.try_flatten_stream())
    }
}

/// A key, and the commit timestamp of its newest known version.
type Version = (Key, Timestamp);

/// Consecutive keys in the snapshot at `read_ts`.
struct Batch {
    versions: Vec<Version>,
    read_ts: Timestamp,
}

struct Deletion<N> {
    router: Router<N>,
    options: DeletePrefixOptions,
    timeout: Duration,
    start_ts: Timestamp,
    /// A key that remains, although it may have existed throughout.
    kept_key: OnceLock<Key>,
}

impl<N: Network> Deletion<N> {
    fn delete_range(self: Arc<Self>, range: KeyRange) -> impl Stream<Item = Result<u64, Error>> {
        let pages =
            stream::try_unfold((self.clone(), Some(range)), |(deletion, range)| async move {
                let Some(range) = range else { return Ok::<_, Error>(None) };
                let (batches, remaining) = deletion.read_page(range).await?;
                Ok(Some((stream::iter(batches).map(Ok), (deletion, remaining))))
            });
        // No request is in progress between two items, so a caller that stops reading holds nothing.
        let deletion = self.clone();
        let key_counts = (pages.try_flatten().try_chunks(MAX_PARALLEL_DELETES))
            .map_err(|error| error.1)
            .and_then(move |batches| {
                deletion.clone().delete_batches(batches).map(stream::iter).map(Ok)
            })
            .try_flatten();
        let final_error = stream::once(future::lazy(move |_| {
            let key = abbreviate_key(self.kept_key.get()?);
            Some(Err(Error::Superseded(format!(
                "keys that were written after the deletion began remain, such as \"{key}\"; repeat \
                 the deletion to delete them too"
            ))))
        }));
        key_counts.chain(final_error.filter_map(future::ready))
    }

    /// Returns the batches of the first page of `range`, and the rest of `range`. Each page is read
    /// fresh, so unchanged keys need no history, however long the call takes.
    async fn read_page(&self, range: KeyRange) -> Result<(Vec<Batch>, Option<KeyRange>), Error> {
        let scan = Scan { range, is_reverse: false, row_limit: MAX_READ_KEYS as u32 };
        let page = self.router.scan(scan, ReadOptions::default(), self.timeout).await?;
        let (deletes, timestamps): (Vec<_>, Vec<_>) = (page.rows.into_iter())
            .map(|scanned| (Mutation::Delete { key: scanned.row.key }, scanned.row.commit_ts))
            .unzip();
        let (mut deletes, mut timestamps) = (deletes.into_iter(), timestamps.into_iter());
        let mut batches = Vec::new();
        while deletes.len() > 0 {
            let batch = self.router.take_batch(&mut deletes, self.timeout).await?;
            let versions = batch.iter().map(Mutation::key).cloned().zip(&mut timestamps).collect();
            batches.push(Batch { versions, read_ts: page.read_ts });
        }
        Ok((batches, page.remaining))
    }

    async fn delete_batches(self: Arc<Self>, batches: Vec<Batch>) -> Vec<Result<u64, Error>> {
        future::join_all(batches.into_iter().map(|batch| self.delete_batch(batch))).await
    }

    async fn delete_batch(&self, Batch { versions, read_ts }: Batch) -> Result<u64, Error> {
        let select_keys = |is_selected: &dyn Fn(Timestamp) -> bool| {
            Vec::from_iter(versions.iter().filter(|it| is_selected(it.1)).map(|it| it.0.clone()))
        };
        let (unchanged, mut is_deleted) = (select_keys(&|ts| ts <= self.start_ts), false);
        if let (Some(first_key), Some(last_key)) = (unchanged.first(), unchanged.last()) {
            // One range saves the store a lookup for each key.
            let spans = vec![KeyRange::new(first_key.clone(), get_successor(last_key))];
            is_deleted = self.try_delete(&unchanged, ReadSet { read_ts, spans }).await?;
        }
        let remaining = select_keys(&|ts| !is_deleted || ts > self.start_ts);
        let deleted_count = (versions.len() - remaining.len()) as u64;
        Ok(deleted_count + self.delete_unless_created(remaining).await?)
    }

    async fn try_delete(&self, keys: &[Key], read_set: ReadSet) -> Result<bool, Error> {
        let request = CommitRequest { read_set, ..self.build_request(keys) };
        Ok(matches!(self.router.commit(request, self.timeout).await?, Outcome::Committed(_)))
    }

    fn build_request(&self, keys: &[Key]) -> CommitRequest {
        let mutations = keys.iter().map(|key| Mutation::Delete { key: key.clone() }).collect();
        CommitRequest { mutations, origin: self.options.origin.clone(), ..CommitRequest::default() }
    }
}
