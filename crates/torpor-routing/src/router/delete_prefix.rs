//! Deletes the keys with a prefix, as a sequence of one-region transactions.
//!
//! A pause or a partition can delay any step until after the caller has given up and written new
//! data. So each delete is conditional on a version that the call has examined.

use std::collections::BTreeSet;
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
use crate::network::run_until;
use crate::{FeedEvent, FeedOptions, FeedStart, Network};

const MAX_PARALLEL_DELETES: usize = 16;
/// For each batch. A read can return a value of 1 MiB.
const MAX_PARALLEL_LOOKUPS: usize = 4;
/// A feed reads the rest of a longer history, since gets can be slower than the key's writers.
const MAX_READ_VERSIONS: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct DeletePrefixOptions {
    pub origin: Bytes,
    /// Set for a remote caller, which may have left at any time after this issued timestamp. No
    /// later version is deleted.
    pub request_ts: Option<Timestamp>,
}

impl<N: Network> Router<N> {
    /// Deletes the keys that begin with `prefix` and exist throughout the call, and yields the key
    /// count of each batch. `timeout` applies to each request.
    ///
    /// If such a key may remain, the stream ends with `Superseded`: it was overwritten after
    /// `request_ts`, or so long ago that its history has been collected.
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
                let deletes =
                    batches.into_iter().map(|batch| Ok(deletion.clone().delete_batch(batch)));
                Ok(Some((stream::iter(Vec::from_iter(deletes)), (deletion, remaining))))
            });
        let final_error = stream::once(future::lazy(move |_| {
            let key = abbreviate_key(self.kept_key.get()?);
            Some(Err(Error::Superseded(format!(
                "keys that were written after the deletion began remain, such as \"{key}\"; repeat \
                 the deletion to delete them too"
            ))))
        }));
        // No request is in progress between two items, so a caller that stops reading holds nothing.
        let key_counts = (pages
            .try_flatten()
            .try_chunks(MAX_PARALLEL_DELETES)
            .map_err(|error| error.1))
        .and_then(|deletes| future::join_all(deletes).map(|counts| Ok(stream::iter(counts))))
        .try_flatten();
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

    async fn delete_batch(self: Arc<Self>, batch: Batch) -> Result<u64, Error> {
        let (mut groups, mut scan_ts) = (vec![batch.versions], Some(batch.read_ts));
        let (mut changed_keys, mut deleted_count) = (BTreeSet::new(), 0);
        // Each failure removes a key and halves its group, so writers cannot starve the other keys.
        while let Some(mut versions) = groups.pop() {
            let new_versions = versions.extract_if(.., |version| version.1 > self.start_ts);
            changed_keys.extend(new_versions.map(|(key, _)| key));
            if versions.is_empty() || self.try_delete(&versions, scan_ts.take(), None).await? {
                deleted_count += versions.len() as u64;
                continue;
            }
            let mut remaining = Some(get_covering_range(&versions));
            while let Some(range) = remaining {
                let batches;
                (batches, remaining) = self.read_page(range).await?;
                for Batch { versions, .. } in batches {
                    groups.extend(versions.chunks(versions.len().div_ceil(2)).map(Vec::from));
                }
            }
        }
        let deletes = changed_keys.into_iter().map(|key| self.delete_if_overwritten(key));
        let results = collect_concurrently(deletes).await?;
        Ok(deleted_count + results.into_iter().map(u64::from).sum::<u64>())
    }

    /// Returns whether it has deleted `key`, which has been written since the start.
    async fn delete_if_overwritten(&self, key: Key) -> Result<bool, Error> {
        let result = match self.read_version(key.clone(), Freshness::At(self.start_ts)).await {
            Ok(None) => return Ok(false),
            Ok(Some(_)) if self.options.request_ts.is_some() => None,
            Ok(Some(_)) => Some(self.delete_unless_recreated(&key).await),
            Err(error) => Some(Err(error)),
        };
        result.filter(|result| !matches!(result, Err(Error::TooOld(_)))).unwrap_or_else(|| {
            self.kept_key.get_or_init(|| key);
            Ok(false)
        })
    }

    /// `key` existed at the start. A reservation keeps it unchanged while its history is examined.
    async fn delete_unless_recreated(&self, key: &Key) -> Result<bool, Error> {
        let mut checked_ts = self.start_ts;
        loop {
            let id = self.router.try_reserve_key(key, self.timeout).await;
            match self.read_version(key.clone(), Freshness::Fresh).await? {
                Some(version) if self.exists_since(&version, checked_ts).await? => {
                    checked_ts = version.1;
                    if self.try_delete(&[version], None, id).await? {
                        return Ok(true);
                    }
                }
                _ => {
                    if let Some(id) = id {
                        self.router.release_keys(id, [key].into_iter()).await;
                    }
                    return Ok(false);
                }
            }
        }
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

    /// Returns whether the key, which existed at `checked_ts`, was not deleted up to `commit_ts`.
    async fn exists_since(
        &self,
        (key, commit_ts): &Version,
        checked_ts: Timestamp,
    ) -> Result<bool, Error> {
        let mut oldest_ts = *commit_ts;
        for _ in 0..MAX_READ_VERSIONS {
            if oldest_ts <= checked_ts {
                return Ok(true);
            }
            match self.read_version(key.clone(), Freshness::At(oldest_ts.previous())).await? {
                Some((_, previous_ts)) => oldest_ts = previous_ts,
                None => return Ok(false),
            }
        }
        let (ranges, start) = (vec![KeyRange::from_key(key)], FeedStart::After(checked_ts));
        let options = FeedOptions { ranges, start, ..FeedOptions::default() };
        let mut feed = self.router.subscribe(options, self.timeout).await?;
        loop {
            let deadline = self.router.compute_deadline(self.timeout);
            let events = run_until(self.router.get_network(), deadline, feed.read_events()).await;
            let stall =
                || Error::Unavailable("the feed of an overwritten key did not advance".into());
            for event in events.ok_or_else(stall)?? {
                match event {
                    FeedEvent::Txn(txn) if txn.mutations[0].value().is_none() => return Ok(false),
                    FeedEvent::Txn(txn) if txn.commit_ts >= oldest_ts => return Ok(true),
                    _ => {}
                }
            }
        }
    }

    async fn read_version(&self, key: Key, freshness: Freshness) -> Result<Option<Version>, Error> {
        let options = ReadOptions { freshness, store: None };
        let row = self.router.get(key.clone(), options, self.timeout).await?.row;
        Ok(row.map(|row| (key, row.commit_ts)))
    }
}

/// `versions` are ascending by key, and not empty.
fn get_covering_range(versions: &[Version]) -> KeyRange {
    KeyRange::new(versions[0].0.clone(), get_successor(&versions[versions.len() - 1].0))
}

async fn collect_concurrently<T>(
    operations: impl Iterator<Item = impl Future<Output = Result<T, Error>>>,
) -> Result<Vec<T>, Error> {
    stream::iter(operations).buffered(MAX_PARALLEL_LOOKUPS).try_collect().await
}
