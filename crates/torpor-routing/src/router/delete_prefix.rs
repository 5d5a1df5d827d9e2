//! Deletes the keys with a prefix, as a sequence of one-region transactions.
//!
//! A pause or a partition can delay any step until after the caller has given up and written new
//! data. So a key's leader deletes it only if it has no version above `request_ts`.

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use torpor_proto::keys::get_successor;
use torpor_proto::limits::{MAX_READ_KEYS, check_key};
use torpor_proto::read::Consistency;
use torpor_proto::txn::{Mutation, Outcome, ReadSet};
use torpor_proto::{Error, Key, KeyRange, Timestamp};

use super::read::get_read_ts;
use super::{CommitRequest, ReadOptions, Router, Scan};
use crate::Network;

const MAX_PARALLEL_DELETES: usize = 16;
/// After a conflict, a group's keys are divided into this many groups, so that each try is more likely
/// to precede their writers.
const SUBGROUP_COUNT: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct DeletePrefixOptions {
    pub origin: Bytes,
    /// A key with a later version remains. By default a fresh timestamp.
    pub request_ts: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeletionCounts {
    pub deleted_count: u64,
    /// The keys that were found with a version above `request_ts`.
    pub kept_count: u64,
}

impl AddAssign for DeletionCounts {
    fn add_assign(&mut self, other: Self) {
        self.deleted_count += other.deleted_count;
        self.kept_count += other.kept_count;
    }
}

impl<N: Network> Router<N> {
    /// Deletes the keys that begin with `prefix` and whose newest version is at or below `request_ts`,
    /// and yields the counts of each batch. `timeout` applies to each request.
    pub fn delete_prefix(
        &self,
        prefix: &[u8],
        options: DeletePrefixOptions,
        timeout: Duration,
    ) -> Result<impl Stream<Item = Result<DeletionCounts, Error>> + Send + use<N>, Error> {
        if prefix.is_empty() {
            return Err(Error::InvalidArgument("prefix is empty, which matches every key".into()));
        }
        check_key(prefix)?;
        let (router, range) = (self.with_overload_wait(timeout), KeyRange::from_prefix(prefix));
        let start_deletion = async move {
            let request_ts = router.resolve_request_ts(options.request_ts, timeout).await?;
            let deletion = Deletion { router, origin: options.origin, request_ts, timeout };
            Ok(Arc::new(deletion).delete_range(range))
        };
        Ok(start_deletion.try_flatten_stream())
    }
}

/// Consecutive keys in the snapshot at `read_ts`.
struct Batch {
    /// Those with no version above `request_ts`.
    old_keys: Vec<Key>,
    kept_count: u64,
    read_ts: Timestamp,
}

/// Keys that had no version above `request_ts` in a snapshot at or after `read_ts`.
struct Group {
    keys: Vec<Key>,
    read_ts: Timestamp,
}

struct Deletion<N> {
    router: Router<N>,
    origin: Bytes,
    request_ts: Timestamp,
    timeout: Duration,
}

impl<N: Network> Deletion<N> {
    fn delete_range(
        self: Arc<Self>,
        range: KeyRange,
    ) -> impl Stream<Item = Result<DeletionCounts, Error>> {
        let pages =
            stream::try_unfold((self.clone(), Some(range)), |(deletion, range)| async move {
                let Some(range) = range else { return Ok::<_, Error>(None) };
                let (batches, remaining) = deletion.read_page(range).await?;
                Ok(Some((stream::iter(batches).map(Ok), (deletion, remaining))))
            });
        // No request is in progress between two items, so a caller that stops reading holds nothing.
        (pages.try_flatten().try_chunks(MAX_PARALLEL_DELETES))
            .map_err(|error| error.1)
            .and_then(move |batches| self.clone().delete_batches(batches).map(stream::iter).map(Ok))
            .try_flatten()
    }

    /// Returns the batches of the first page of `range`, and the rest of `range`. Each page is read
    /// fresh, so the call needs no history, however long it takes.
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
            let old_keys =
                self.select_old_keys(batch.iter().map(Mutation::key).zip(&mut timestamps));
            let kept_count = (batch.len() - old_keys.len()) as u64;
            batches.push(Batch { old_keys, kept_count, read_ts: page.read_ts });
        }
        Ok((batches, page.remaining))
    }

    fn select_old_keys<'a>(
        &self,
        versions: impl Iterator<Item = (&'a Key, Timestamp)>,
    ) -> Vec<Key> {
        let old_versions = versions.filter(|(_, commit_ts)| *commit_ts <= self.request_ts);
        old_versions.map(|(key, _)| key.clone()).collect()
    }

    async fn delete_batches(
        self: Arc<Self>,
        batches: Vec<Batch>,
    ) -> Vec<Result<DeletionCounts, Error>> {
        future::join_all(batches.into_iter().map(|batch| self.delete_batch(batch))).await
    }

    async fn delete_batch(&self, batch: Batch) -> Result<DeletionCounts, Error> {
        let Batch { old_keys, kept_count, read_ts } = batch;
        let mut counts = DeletionCounts { deleted_count: 0, kept_count };
        let (Some(first_key), Some(last_key)) = (old_keys.first(), old_keys.last()) else {
            return Ok(counts);
        };
        // One range saves the leader a lookup for each key. A kept key in it would probably change again.
        let spans = vec![KeyRange::new(first_key.clone(), get_successor(last_key))];
        if kept_count == 0 && self.try_delete(&old_keys, ReadSet { read_ts, spans }).await? {
            return Ok(DeletionCounts { deleted_count: old_keys.len() as u64, kept_count });
        }
        // Each conflict removes a key from its group or passes the end of a recovery's gap, so the loop ends.
        let mut groups = vec![Group { keys: old_keys, read_ts }];
        while !groups.is_empty() {
            let tries = groups.split_off(groups.len().saturating_sub(SUBGROUP_COUNT));
            let tries = tries.iter().map(|group| self.delete_group(group));
            for (group_counts, Group { keys, read_ts }) in future::try_join_all(tries).await? {
                counts += group_counts;
                let subgroups = keys.chunks(keys.len().div_ceil(SUBGROUP_COUNT).max(1));
                groups.extend(subgroups.map(|keys| Group { keys: keys.to_vec(), read_ts }));
            }
        }
        Ok(counts)
    }

    /// Makes one try. After a conflict, it also returns the keys of `group` that still need a delete.
    async fn delete_group(&self, group: &Group) -> Result<(DeletionCounts, Group), Error> {
        let (keys, read_ts) = (&group.keys[..], group.read_ts.max(self.request_ts));
        let mut counts = DeletionCounts::default();
        let mut remaining = Group { keys: Vec::new(), read_ts: Timestamp::MAX };
        let spans = keys.iter().map(|key| KeyRange::from_key(key)).collect();
        if self.try_delete(keys, ReadSet { read_ts, spans }).await? {
            counts.deleted_count = keys.len() as u64;
            return Ok((counts, remaining));
        }
        let mut unread_keys = keys;
        while !unread_keys.is_empty() {
            let deadline = self.router.compute_deadline(self.timeout);
            let read = self.router.read_key_prefix(
                unread_keys,
                Consistency::FreshSnapshot,
                None,
                deadline,
            );
            let (_, page, rest) = read.await?;
            let old_keys =
                self.select_old_keys(page.rows.iter().map(|row| (&row.key, row.commit_ts)));
            counts.kept_count += (page.rows.len() - old_keys.len()) as u64;
            remaining.keys.extend(old_keys);
            remaining.read_ts = remaining.read_ts.min(get_read_ts(&page)?);
            unread_keys = rest;
        }
        Ok((counts, remaining))
    }

    async fn try_delete(&self, keys: &[Key], read_set: ReadSet) -> Result<bool, Error> {
        let mutations = keys.iter().map(|key| Mutation::Delete { key: key.clone() }).collect();
        let origin = self.origin.clone();
        let request = CommitRequest { mutations, read_set, origin, ..CommitRequest::default() };
        Ok(matches!(self.router.commit(request, self.timeout).await?, Outcome::Committed(_)))
    }
}
