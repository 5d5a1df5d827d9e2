//! Interactive transactions: snapshot reads, buffered writes and one commit.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use torpor_proto::txn::{Mutation, Outcome, ReadSet};
use torpor_proto::{Error, Key, KeyRange, MonotonicTime, Timestamp, Value};

use crate::ranges::merge_ranges;
use crate::router::Retry;
use crate::{CommitRequest, Freshness, Network, ReadOptions, Router, Scan};

/// A strictly serializable transaction. It holds no lock, so dropping it aborts it.
///
/// The first read fixes its snapshot, and every read sees its own earlier writes.
pub struct Transaction<N> {
    router: Router<N>,
    call_timeout: Duration,
    deadline: MonotonicTime,
    read_ts: Option<Timestamp>,
    read_spans: Vec<KeyRange>,
    /// `None` is a delete.
    writes: BTreeMap<Key, Option<Value>>,
    origin: Bytes,
    partition_key: Option<Key>,
}

impl<N: Network> Router<N> {
    /// Starts a transaction. `timeout` applies to each of its reads, and to its commit.
    pub fn begin(&self, timeout: Duration) -> Transaction<N> {
        Transaction {
            router: self.clone(),
            call_timeout: timeout,
            deadline: MonotonicTime(u64::MAX),
            read_ts: None,
            read_spans: Vec::new(),
            writes: BTreeMap::new(),
            origin: Bytes::new(),
            partition_key: None,
        }
    }

    /// Runs `body` in a transaction and commits it, starting over after each conflict. Returns the
    /// output of the run that committed, and its timestamp. An error from `body` aborts.
    pub async fn run_transaction<T, E: From<Error>>(
        &self,
        timeout: Duration,
        origin: Bytes,
        mut body: impl AsyncFnMut(&mut Transaction<N>) -> Result<T, E>,
    ) -> Result<(T, Timestamp), E> {
        let mut retry = Retry::new(self.compute_deadline(timeout));
        loop {
            let mut transaction = Transaction { deadline: retry.deadline, ..self.begin(timeout) };
            transaction.set_origin(origin.clone());
            let output = body(&mut transaction).await?;
            match transaction.commit().await {
                Ok(commit_ts) => return Ok((output, commit_ts)),
                Err(Error::Conflict) if self.back_off(&mut retry).await.is_ok() => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
}

impl<N: Network> Transaction<N> {
    pub async fn get(&mut self, key: Key) -> Result<Option<Value>, Error> {
        if let Some(value) = self.writes.get(&key) {
            return Ok(value.clone());
        }
        let span = KeyRange::from_key(&key);
        let result = self.router.get(key, self.get_read_options(), self.get_timeout()).await?;
        self.read_ts = self.read_ts.or(result.read_ts);
        self.read_spans.push(span);
        Ok(result.row.map(|row| row.value))
    }

    /// Returns one value for each of `keys`, in their order.
    pub async fn get_many(&mut self, keys: &[Key]) -> Result<Vec<Option<Value>>, Error> {
        let unwritten_keys: Vec<Key> =
            keys.iter().filter(|key| !self.writes.contains_key(*key)).cloned().collect();
        let mut results = Vec::new().into_iter();
        if !unwritten_keys.is_empty() {
            let (options, timeout) = (self.get_read_options(), self.get_timeout());
            let response = self.router.get_many(&unwritten_keys, options, timeout).await?;
            self.read_ts = Some(response.read_ts);
            self.read_spans.extend(unwritten_keys.iter().map(|key| KeyRange::from_key(key)));
            results = response.results.into_iter();
        }
        let values = keys.iter().map(|key| match self.writes.get(key) {
            Some(value) => value.clone(),
            None => results.next().and_then(|result| result.row).map(|row| row.value),
        });
        Ok(values.collect())
    }

    /// Returns the first `scan.row_limit` rows of the range, however many pages that takes.
    pub async fn scan(&mut self, scan: Scan) -> Result<Vec<(Key, Value)>, Error> {
        let mut rows: Vec<(Key, Value)> = Vec::new();
        let mut remaining = Some(scan.range.clone());
        while let Some(range) = remaining {
            let free_row_count = scan.row_limit - rows.len() as u32;
            // Each buffered write in the range can hide one stored row.
            let row_limit = free_row_count.saturating_add(self.find_writes(&range).count() as u32);
            let page_scan = Scan { range: range.clone(), row_limit, is_reverse: scan.is_reverse };
            let page =
                self.router.scan(page_scan, self.get_read_options(), self.get_timeout()).await?;
            self.read_ts = Some(page.read_ts);
            remaining = page.remaining;

            let page_range = cut_range(&range, remaining.as_ref(), scan.is_reverse);
            let mut merged: BTreeMap<Key, Option<Value>> =
                page.rows.into_iter().map(|found| (found.row.key, Some(found.row.value))).collect();
            merged.extend(self.find_writes(&page_range).map(|(k, v)| (k.clone(), v.clone())));
            let present = merged.into_iter().filter_map(|(key, value)| Some((key, value?)));
            if scan.is_reverse {
                rows.extend(present.rev().take(free_row_count as usize));
            } else {
                rows.extend(present.take(free_row_count as usize));
            }
            if rows.len() == scan.row_limit as usize {
                remaining = rows.last().and_then(|(key, _)| scan.skip_key(&scan.range, key));
                break;
            }
        }
        // The result depends on nothing beyond its last row.
        self.read_spans.push(cut_range(&scan.range, remaining.as_ref(), scan.is_reverse));
        Ok(rows)
    }

    pub fn put(&mut self, key: impl Into<Key>, value: impl Into<Value>) {
        self.writes.insert(key.into(), Some(value.into()));
    }

    pub fn delete(&mut self, key: impl Into<Key>) {
        self.writes.insert(key.into(), None);
    }

    /// Sets the tag that lets a feed consumer recognize its own writes.
    pub fn set_origin(&mut self, origin: impl Into<Bytes>) {
        self.origin = origin.into();
    }

    pub fn set_partition_key(&mut self, partition_key: impl Into<Key>) {
        self.partition_key = Some(partition_key.into());
    }

    /// Returns the snapshot's timestamp, or `None` before the first read.
    pub fn get_read_ts(&self) -> Option<Timestamp> {
        self.read_ts
    }

    /// Returns the commit timestamp. Without writes, that is the snapshot's timestamp.
    pub async fn commit(self) -> Result<Timestamp, Error> {
        let timeout = self.get_timeout();
        if self.writes.is_empty() {
            return match self.read_ts {
                Some(read_ts) => Ok(read_ts),
                None => self.router.get_timestamp(timeout).await,
            };
        }
        let mutations = self.writes.into_iter().map(|(key, value)| match value {
            Some(value) => Mutation::Put { key, value },
            None => Mutation::Delete { key },
        });
        let spans = merge_ranges(self.read_spans);
        let request = CommitRequest {
            mutations: mutations.collect(),
            read_set: ReadSet { read_ts: self.read_ts.unwrap_or_default(), spans },
            origin: self.origin,
            partition_key: self.partition_key,
            ..CommitRequest::default()
        };
        match self.router.commit(request, timeout).await? {
            Outcome::Committed(commit_ts) => Ok(commit_ts),
            Outcome::Conflict | Outcome::ConditionFailed { .. } => Err(Error::Conflict),
        }
    }

    fn get_read_options(&self) -> ReadOptions {
        let freshness = self.read_ts.map_or(Freshness::FreshSnapshot, Freshness::At);
        ReadOptions { freshness, store: None }
    }

    fn get_timeout(&self) -> Duration {
        self.call_timeout.min(self.deadline - self.router.get_network().now())
    }

    fn find_writes(&self, range: &KeyRange) -> impl Iterator<Item = (&Key, &Option<Value>)> {
        let writes = self.writes.range::<Key, _>((Bound::Included(&range.start), Bound::Unbounded));
        writes.take_while(|(key, _)| range.ends_after(key))
    }
}

/// Returns the part of `range` that a scan passes before it reaches `remaining`.
fn cut_range(range: &KeyRange, remaining: Option<&KeyRange>, is_reverse: bool) -> KeyRange {
    match remaining {
        None => range.clone(),
        Some(remaining) if is_reverse => KeyRange::new(remaining.end.clone(), range.end.clone()),
        Some(remaining) => KeyRange::new(range.start.clone(), remaining.start.clone()),
    }
}
