//! Interactive transactions: snapshot reads, buffered writes and one commit.

mod runner;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use torpor_proto::add::{Increment, format_counter, parse_counter};
use torpor_proto::error::abbreviate_key;
use torpor_proto::expiry::Expiry;
use torpor_proto::read::Row;
use torpor_proto::txn::{Mutation, ReadSet, TxnIdentity};
use torpor_proto::{Error, Key, KeyRange, MonotonicTime, Timestamp, Value};

use self::runner::Reservation;
use crate::ranges::merge_ranges;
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
    writes: BTreeMap<Key, Mutation>,
    /// The bounded adds that a later put or delete has replaced. No store evaluates their bounds.
    replaced_adds: Vec<Mutation>,
    origin: Bytes,
    partition_key: Option<Key>,
    /// Only the runner reserves keys, because it can release them when the body fails.
    reservation: Option<Reservation>,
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
            replaced_adds: Vec::new(),
            origin: Bytes::new(),
            partition_key: None,
            reservation: None,
        }
    }
}

impl<N: Network> Transaction<N> {
    pub async fn get(&mut self, key: Key) -> Result<Option<Value>, Error> {
        Ok(self.get_many(&[key]).await?.pop().flatten())
    }

    /// Returns one value for each of `keys`, in their order.
    pub async fn get_many(&mut self, keys: &[Key]) -> Result<Vec<Option<Value>>, Error> {
        let unwritten_keys: Vec<Key> = keys
            .iter()
            .filter(|key| self.writes.get(*key).is_none_or(Mutation::is_add))
            .cloned()
            .collect();
        let mut rows = self.get_stored_rows(&unwritten_keys).await?.into_iter();
        let values = keys.iter().map(|key| match self.writes.get(key) {
            Some(add @ Mutation::Add { .. }) => {
                apply_mutation(add, rows.next().flatten().map(|row| row.value))
            }
            Some(mutation) => Ok(mutation.value().cloned()),
            None => Ok(rows.next().flatten().map(|row| row.value)),
        });
        values.collect()
    }

    /// Returns the snapshot's row for each of `keys`, without this transaction's own writes.
    pub async fn get_stored_rows(&mut self, keys: &[Key]) -> Result<Vec<Option<Row>>, Error> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let snapshot = match self.reserve_contended_keys(keys).await? {
            Some(snapshot) => snapshot,
            None => self.router.get_many(keys, self.get_read_options(), self.get_timeout()).await?,
        };
        self.read_ts = Some(snapshot.read_ts);
        self.read_spans.extend(keys.iter().map(|key| KeyRange::from_key(key)));
        Ok(snapshot.results.into_iter().map(|result| result.row).collect())
    }

    /// Returns the first `scan.row_limit` rows of the range, however many pages that takes.
    pub async fn scan(&mut self, scan: Scan) -> Result<Vec<(Key, Value)>, Error> {
        if let Some(snapshot) = self.reserve_contended_keys(&[]).await? {
            self.read_ts = Some(snapshot.read_ts);
        }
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
            for (key, mutation) in self.find_writes(&page_range) {
                let value = merged.entry(key.clone()).or_default();
                *value = apply_mutation(mutation, value.take())?;
            }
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
        self.buffer_mutation(Mutation::Put { key: key.into(), value: value.into() });
    }

    /// Is [`Self::put`] for a key that is deleted `ttl` after the commit, unless it is overwritten first.
    pub fn put_with_ttl(&mut self, key: impl Into<Key>, value: impl Into<Value>, ttl: Duration) {
        self.buffer_mutation(Mutation::create_put(
            key.into(),
            value.into(),
            Some(Expiry::from_ttl(ttl)),
        ));
    }

    pub fn delete(&mut self, key: impl Into<Key>) {
        self.buffer_mutation(Mutation::Delete { key: key.into() });
    }

    /// Adds to the counter at `key` without reading it, so concurrent adds cause no conflict. If a
    /// bound fails, the commit gives [`Error::OutOfBounds`]. This call fails only if `min` is above
    /// `max`, or because of the transaction's own earlier write of `key`.
    pub fn add(
        &mut self,
        key: impl Into<Key>,
        increment: impl Into<Increment>,
    ) -> Result<(), Error> {
        let (key, increment) = (key.into(), increment.into());
        increment.validate()?;
        let mutation = match self.writes.get(&key) {
            None => Mutation::Add { key, increment },
            Some(Mutation::Add { increment: earlier, .. }) => {
                let increment = earlier.combine_with(increment).ok_or_else(|| {
                    let key = abbreviate_key(&key);
                    Error::InvalidArgument(format!("the adds to key \"{key}\" overflow 64 bits"))
                })?;
                increment.validate().map_err(|_| {
                    let key = abbreviate_key(&key);
                    Error::OutOfBounds(format!(
                        "no value of key \"{key}\" keeps all of the transaction's adds within their \
                         min and max; nothing was written"
                    ))
                })?;
                Mutation::Add { key, increment }
            }
            Some(earlier) => {
                let sum = parse_counter(earlier.value()).and_then(|it| increment.apply_to(it));
                let value = format_counter(sum.map_err(|failure| failure.to_error(&key))?);
                Mutation::create_put(key, value, earlier.get_expiry())
            }
        };
        self.buffer_mutation(mutation);
        Ok(())
    }

    fn buffer_mutation(&mut self, mutation: Mutation) {
        let is_add = mutation.is_add();
        if let Some(earlier) = self.writes.insert(mutation.key().clone(), mutation)
            && let Mutation::Add { increment, .. } = &earlier
            && !is_add
            && increment.min.or(increment.max).is_some()
        {
            self.replaced_adds.push(earlier);
        }
    }

    /// Evaluates them in the snapshot. Their keys join the read set, so the result holds at the commit.
    async fn check_replaced_adds(&mut self) -> Result<(), Error> {
        let keys = Vec::from_iter(self.replaced_adds.iter().map(|add| add.key().clone()));
        let rows = self.get_stored_rows(&keys).await?;
        (self.replaced_adds.iter().zip(rows))
            .try_for_each(|(add, row)| apply_mutation(add, row.map(|row| row.value)).map(drop))
    }

    /// Sets the tag that lets a feed consumer recognize its own writes.
    pub fn set_origin(&mut self, origin: impl Into<Bytes>) {
        self.origin = origin.into();
    }

    pub fn set_partition_key(&mut self, partition_key: impl Into<Key>) {
        self.partition_key = Some(partition_key.into());
    }

    /// Gives each read and the commit the whole timeout, however long the body runs.
    pub fn remove_deadline(&mut self) {
        self.deadline = MonotonicTime(u64::MAX);
    }

    /// Returns the snapshot's timestamp, or `None` before the first read.
    pub fn get_read_ts(&self) -> Option<Timestamp> {
        self.read_ts
    }

    /// Returns the commit timestamp. Without writes, that is the snapshot's timestamp.
    pub async fn commit(mut self) -> Result<Timestamp, Error> {
        if !self.replaced_adds.is_empty() {
            Box::pin(self.check_replaced_adds()).await?;
        }
        self.send_commit(None).await
    }

    async fn send_commit(&self, identity: Option<TxnIdentity>) -> Result<Timestamp, Error> {
        let timeout = self.get_timeout();
        if self.writes.is_empty() {
            return match self.read_ts {
                Some(read_ts) => Ok(read_ts),
                None => self.router.get_timestamp(timeout).await,
            };
        }
        let spans = merge_ranges(self.read_spans.clone());
        let request = CommitRequest {
            mutations: self.writes.values().cloned().collect(),
            read_set: ReadSet { read_ts: self.read_ts.unwrap_or_default(), spans },
            origin: self.origin.clone(),
            partition_key: self.partition_key.clone(),
            id: identity.map(|it| it.id),
            first_try_ms: identity.map(|it| it.first_try_ms),
            ..CommitRequest::default()
        };
        self.router.commit(request, timeout).await?.into_commit_ts()
    }

    fn get_read_options(&self) -> ReadOptions {
        let freshness = self.read_ts.map_or(Freshness::FreshSnapshot, Freshness::At);
        ReadOptions { freshness, store: None }
    }

    fn get_timeout(&self) -> Duration {
        self.call_timeout.min(self.deadline - self.router.get_network().now())
    }

    fn find_writes(&self, range: &KeyRange) -> impl Iterator<Item = (&Key, &Mutation)> {
        let writes = self.writes.range::<Key, _>((Bound::Included(&range.start), Bound::Unbounded));
        writes.take_while(|(key, _)| range.ends_after(key))
    }
}

/// Returns the value that a buffered mutation gives a key whose snapshot has `stored`.
fn apply_mutation(mutation: &Mutation, stored: Option<Value>) -> Result<Option<Value>, Error> {
    let Mutation::Add { key, increment } = mutation else { return Ok(mutation.value().cloned()) };
    let sum = parse_counter(stored.as_ref()).and_then(|actual| increment.apply_to(actual));
    sum.map(|sum| Some(format_counter(sum))).map_err(|failure| failure.to_error(key))
}

/// Returns the part of `range` that a scan passes before it reaches `remaining`.
fn cut_range(range: &KeyRange, remaining: Option<&KeyRange>, is_reverse: bool) -> KeyRange {
    match remaining {
        None => range.clone(),
        Some(remaining) if is_reverse => KeyRange::new(remaining.end.clone(), range.end.clone()),
        Some(remaining) => KeyRange::new(range.start.clone(), remaining.start.clone()),
    }
}
