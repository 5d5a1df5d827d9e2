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
use torpor_proto::txn::{Condition, Expected, Mutation, Outcome, ReadSet};
use torpor_proto::{Error, Key, KeyRange, Timestamp, TxnId};

use super::{CommitRequest, Freshness, ReadOptions, Router, Scan};
use crate::Network;

const MAX_PARALLEL_DELETES: usize = 16;
/// For all batches together. A read can return a value of 1 MiB.
const MAX_PARALLEL_LOOKUPS: usize = 64;
/// Fewer overwritten keys are examined sooner with gets than with a feed.
const MIN_FEED_KEY_COUNT: usize = 8;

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
    /// or it is overwritten so often that no round trip to a remote caller fits between two writes.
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
        let max_lookups = MAX_PARALLEL_LOOKUPS / batches.len();
        future::join_all(batches.into_iter().map(|batch| self.delete_batch(batch, max_lookups)))
            .await
    }

    async fn delete_batch(&self, batch: Batch, max_lookups: usize) -> Result<u64, Error> {
        let (mut changed, unchanged): (Vec<_>, _) =
            batch.versions.into_iter().partition(|version| version.1 > self.start_ts);
        let mut deleted_count =
            self.delete_versions(unchanged, Some(batch.read_ts), &mut changed).await?;
        // The keys that keep changing are left to reservations.
        let mut max_key_count = usize::MAX;
        while (MIN_FEED_KEY_COUNT..=max_key_count).contains(&changed.len()) {
            max_key_count = changed.len() / 2;
            changed.sort();
            match self.retain_overwritten(&mut changed).await {
                Err(Error::TooOld(_)) => break,
                result => result?,
            }
            self.confirm_caller().await?;
            let versions = std::mem::take(&mut changed);
            deleted_count += self.delete_versions(versions, None, &mut changed).await?;
        }
        let deletes = changed.into_iter().map(|(key, _)| self.delete_if_overwritten(key));
        let results: Vec<_> =
            stream::iter(deletes).buffer_unordered(max_lookups).try_collect().await?;
        Ok(deleted_count + results.into_iter().map(u64::from).sum::<u64>())
    }

    /// Deletes those of `versions` that are still the newest, and adds the newer ones to `changed`.
    async fn delete_versions(
        &self,
        versions: Vec<Version>,
        mut scan_ts: Option<Timestamp>,
        changed: &mut Vec<Version>,
    ) -> Result<u64, Error> {
        let (mut groups, mut deleted_count) = (vec![versions], 0);
        // Each failure removes a key and halves its group, so writers cannot starve the other keys.
        while let Some(versions) = groups.pop() {
            if versions.is_empty() || self.try_delete(&versions, scan_ts.take(), None).await? {
                deleted_count += versions.len() as u64;
                continue;
            }
            let (mut unchanged, newer): (Vec<_>, Vec<_>) =
                (self.scan_versions(&versions, Freshness::Fresh).await?.into_iter())
                    .partition(|version| versions.binary_search(version).is_ok());
            changed.extend(newer);
            groups.extend([unchanged.split_off(unchanged.len() / 2), unchanged]);
        }
        Ok(deleted_count)
    }

    /// Deletes the keys unless one has a newer version. With `scan_ts`, at which they had none, it
    /// tests their whole range, which saves the store a lookup for each key.
    async fn try_delete(
        &self,
        versions: &[Version],
        scan_ts: Option<Timestamp>,
        id: Option<TxnId>,
    ) -> Result<bool, Error> {
        let mutations =
            versions.iter().map(|(key, _)| Mutation::Delete { key: key.clone() }).collect();
        let origin = self.options.origin.clone();
        let mut request = CommitRequest { mutations, origin, id, ..CommitRequest::default() };
        if let Some(read_ts) = scan_ts {
            request.read_set = ReadSet { read_ts, spans: vec![get_covering_range(versions)] };
        } else {
            request.conditions.extend(versions.iter().map(|(key, commit_ts)| Condition {
                key: key.clone(),
                expected: Expected::CommitTs(*commit_ts),
            }));
        }
        Ok(matches!(self.router.commit(request, self.timeout).await?, Outcome::Committed(_)))
    }

    /// Reads the keys of `versions` again, and leaves out the absent ones.
    async fn scan_versions(
        &self,
        versions: &[Version],
        freshness: Freshness,
    ) -> Result<Vec<Version>, Error> {
        let (mut remaining, mut found) = (Some(get_covering_range(versions)), Vec::new());
        while let Some(range) = remaining {
            let scan = Scan { range, is_reverse: false, row_limit: MAX_READ_KEYS as u32 };
            let options = ReadOptions { freshness, store: None };
            let page = self.router.scan(scan, options, self.timeout).await?;
            // The keys of a page share its buffer, so those of `versions` are kept instead.
            found.extend(page.rows.iter().filter_map(|scanned| {
                let index =
                    versions.binary_search_by_key(&&scanned.row.key, |(key, _)| key).ok()?;
                Some((versions[index].0.clone(), scanned.row.commit_ts))
            }));
            remaining = page.remaining;
        }
        Ok(found)
    }
}

/// `versions` are ascending by key, and not empty.
fn get_covering_range(versions: &[Version]) -> KeyRange {
    KeyRange::new(versions[0].0.clone(), get_successor(&versions[versions.len() - 1].0))
}
