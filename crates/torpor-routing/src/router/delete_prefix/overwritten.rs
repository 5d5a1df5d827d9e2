//! The keys that are written during a deletion. An overwritten one is deleted, and a created one remains.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_proto::txn::Mutation;
use torpor_proto::{Error, Key, Timestamp};

use super::{Deletion, Version, get_covering_range};
use crate::network::run_until;
use crate::{FeedEvent, FeedOptions, FeedStart, Freshness, Network, ReadOptions};

/// A feed reads the rest of a longer history, since scans can be slower than the key's writers.
const MAX_READ_VERSIONS: usize = 16;
/// The same holds once the scans have taken as long as a feed does.
const MAX_VERSION_READ_DURATION: Duration = Duration::from_secs(1);
const MIN_TRY_COUNT: usize = 8;

impl<N: Network> Deletion<N> {
    /// Keeps the versions of those keys that have existed ever since the start.
    pub(super) async fn retain_overwritten(
        &self,
        versions: &mut Vec<Version>,
    ) -> Result<(), Error> {
        let first_versions = self.scan_versions(versions, Freshness::At(self.start_ts)).await?;
        versions.retain(|(key, _)| contains_key(&first_versions, key));
        let deleted_keys = self.list_deleted_keys(versions.clone(), self.start_ts).await?;
        versions.retain(|(key, _)| !deleted_keys.contains(key));
        Ok(())
    }

    /// Returns whether it has deleted `key`, which has been written since the start.
    pub(super) async fn delete_if_overwritten(&self, key: Key) -> Result<bool, Error> {
        let delete = async {
            let first_version =
                self.read_version(key.clone(), Freshness::At(self.start_ts)).await?;
            Ok(first_version.is_some() && self.delete_unless_recreated(&key).await?)
        };
        match delete.await {
            Err(Error::TooOld(_) | Error::Conflict) => {
                self.kept_key.get_or_init(|| key);
                Ok(false)
            }
            result => result,
        }
    }

    /// `key` existed at the start. Its leader examines a short history, and this router a longer one.
    async fn delete_unless_recreated(&self, key: &Key) -> Result<bool, Error> {
        let Self { router, timeout, .. } = self;
        let (mut checked_ts, deadline) = (self.start_ts, router.compute_deadline(*timeout));
        let is_before = |time| router.get_network().now() < time;
        for _ in (0..).take_while(|index| *index < MIN_TRY_COUNT || is_before(deadline)) {
            let (delete, origin) =
                (Mutation::Delete { key: key.clone() }, self.options.origin.clone());
            let write =
                router.try_write_hot_key(delete, origin, Some(checked_ts), || true, *timeout);
            if write.await?.is_some() {
                return Ok(true);
            }
            let Some(version) = self.read_version(key.clone(), Freshness::Fresh).await? else {
                return Ok(false);
            };
            let from_ts = std::mem::replace(&mut checked_ts, version.1);
            if !self.list_deleted_keys(vec![version], from_ts).await?.is_empty() {
                return Ok(false);
            }
        }
        Err(Error::Conflict)
    }

    pub(super) async fn confirm_caller(&self) -> Result<(), Error> {
        self.router.confirm_caller(self.router.compute_deadline(self.timeout)).await
    }

    /// Lists the keys that existed at `from_ts`, and were deleted before their entry in `versions`.
    /// One scan steps back over a transaction for all of its keys.
    async fn list_deleted_keys(
        &self,
        mut versions: Vec<Version>,
        from_ts: Timestamp,
    ) -> Result<BTreeSet<Key>, Error> {
        let mut deleted_keys = BTreeSet::new();
        let deadline = self.router.compute_deadline(MAX_VERSION_READ_DURATION);
        for remaining_scans in (0..=MAX_READ_VERSIONS).rev() {
            versions.retain(|version| version.1 > from_ts);
            let Some(&(_, commit_ts)) = versions.get(versions.len() / 2) else { break };
            let key_count = versions.iter().filter(|version| version.1 == commit_ts).count();
            if key_count * remaining_scans < versions.len()
                || self.router.get_network().now() > deadline
            {
                deleted_keys.extend(self.read_deletes_from_feed(&versions, from_ts).await?);
                break;
            }
            let written = Vec::from_iter(versions.extract_if(.., |version| version.1 == commit_ts));
            let previous =
                self.scan_versions(&written, Freshness::At(commit_ts.previous())).await?;
            let keys = written.into_iter().map(|(key, _)| key);
            deleted_keys.extend(keys.filter(|key| !contains_key(&previous, key)));
            versions.extend(previous);
            versions.sort();
        }
        Ok(deleted_keys)
    }

    async fn read_deletes_from_feed(
        &self,
        versions: &[Version],
        from_ts: Timestamp,
    ) -> Result<BTreeSet<Key>, Error> {
        let to_ts = versions.iter().map(|version| version.1).max().unwrap_or(from_ts);
        let (ranges, start) = (vec![get_covering_range(versions)], FeedStart::After(from_ts));
        let options = FeedOptions { ranges, start, ..FeedOptions::default() };
        let mut feed = self.router.subscribe(options, self.timeout).await?;
        let mut deleted_keys = BTreeSet::new();
        while feed.get_resolved_ts() < to_ts {
            let deadline = self.router.compute_deadline(self.timeout);
            let events = run_until(self.router.get_network(), deadline, feed.read_events()).await;
            let stall =
                || Error::Unavailable("the feed of an overwritten key did not advance".into());
            for event in events.ok_or_else(stall)?? {
                let FeedEvent::Txn(txn) = event else { continue };
                let deletes =
                    txn.mutations.iter().filter(|it| it.value().is_none()).map(Mutation::key);
                deleted_keys.extend(deletes.filter(|key| contains_key(versions, key)).cloned());
            }
        }
        Ok(deleted_keys)
    }

    async fn read_version(&self, key: Key, freshness: Freshness) -> Result<Option<Version>, Error> {
        let options = ReadOptions { freshness, store: None };
        let row = self.router.get(key.clone(), options, self.timeout).await?.row;
        Ok(row.map(|row| (key, row.commit_ts)))
    }
}

fn contains_key(versions: &[Version], key: &Key) -> bool {
    versions.binary_search_by_key(&key, |(key, _)| key).is_ok()
}
