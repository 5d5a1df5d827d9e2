//! One piece of a `Feed` call's response, which can hold placeholders for large values.
//!
//! Such a chunk is in memory only under a lease, which ends soon once other calls need one. If its
//! client reads on after that, the values are read again, and the chunk continues at the same byte.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use prost::Message;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::task::AbortOnDropHandle;
use torpor_api::v1::{self, feed_event::Event};
use torpor_feed::{FeedClient, is_placeholder, matches_placeholder};
use torpor_proto::{Error, Key, Timestamp, Value};
use torpor_routing::Network;

use super::feed_encoding::FeedEncoder;
use super::feed_source::hold_until_stall;
use super::isolation::run_unless_isolated;
use crate::grpc::encode_message;

const MIN_LEASE_DURATION: Duration = Duration::from_millis(50);
/// What a paused call keeps of a leased chunk.
const SLICE_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub enum Chunk {
    Response(v1::FeedResponse),
    /// The next changes of a transaction whose message has begun.
    Changes(Timestamp, Vec<v1::Change>),
}

/// `value` stands for what `key` held just before `next_ts`.
struct Placeholder<'a> {
    next_ts: Timestamp,
    key: &'a Key,
    value: &'a mut Value,
}

impl<'a> Placeholder<'a> {
    fn from_field(next_ts: Timestamp, key: &'a Key, field: &'a mut Option<Value>) -> Option<Self> {
        Some(Self { next_ts, key, value: field.as_mut().filter(|value| is_placeholder(value))? })
    }

    fn from_changes(
        commit_ts: Timestamp,
        changes: &'a mut [v1::Change],
    ) -> impl Iterator<Item = Self> {
        changes.iter_mut().flat_map(move |v1::Change { key, value, old_value, .. }| {
            let value = Self::from_field(commit_ts.next(), key, value);
            value.into_iter().chain(Self::from_field(commit_ts, key, old_value))
        })
    }
}

impl Chunk {
    fn list_placeholders(&mut self, scan_ts: Timestamp) -> Vec<Placeholder<'_>> {
        let events = match self {
            Self::Response(response) => &mut response.events,
            Self::Changes(ts, changes) => return Placeholder::from_changes(*ts, changes).collect(),
        };
        let mut placeholders = Vec::new();
        for event in events {
            match &mut event.event {
                Some(Event::Txn(txn)) => placeholders
                    .extend(Placeholder::from_changes(Timestamp(txn.commit_ts), &mut txn.changes)),
                Some(Event::Row(row)) => placeholders.extend(Placeholder::from_field(
                    scan_ts.next(),
                    &row.key,
                    &mut row.value,
                )),
                _ => {}
            }
        }
        placeholders
    }

    fn encode_bytes(self) -> Bytes {
        match self {
            Self::Response(response) => encode_message(&response),
            Self::Changes(_, changes) => {
                v1::FeedTxn { changes, ..Default::default() }.encode_to_vec().into()
            }
        }
    }
}

impl<N: Network> FeedEncoder<N> {
    pub fn encode_chunk(
        self: Arc<Self>,
        mut chunk: Chunk,
    ) -> BoxStream<'static, Result<Bytes, Error>> {
        if chunk.list_placeholders(self.scan_ts).is_empty() {
            return stream::iter([Ok(chunk.encode_bytes())]).boxed();
        }
        let reader =
            ChunkReader { encoder: self, chunk, offset: Some(0), bytes: Weak::new(), lease: None };
        stream::try_unfold(reader, ChunkReader::read_slice).boxed()
    }

    async fn load_chunk(&self, mut chunk: Chunk) -> Result<Bytes, Error> {
        let mut placeholders = chunk.list_placeholders(self.scan_ts);
        placeholders.sort_by_key(|it| (it.next_ts, it.key));
        let is_same_read = |left: &Placeholder, right: &Placeholder| {
            left.next_ts == right.next_ts && left.key < right.key
        };
        for mut unread in Vec::from_iter(placeholders.chunk_by_mut(is_same_read)) {
            while let Some(next_ts) = unread.first().map(|it| it.next_ts) {
                let keys = Vec::from_iter(unread.iter().map(|it| it.key.clone()));
                let read = FeedClient::new(&self.router).read_old_values(&keys, next_ts);
                for value in run_unless_isolated(None, read).await? {
                    let placeholder = unread.split_off_first_mut().expect("each value has a key");
                    // Only a disaster recovery changes a snapshot. The resumed feed reports its gap.
                    let Some(value) = value.filter(|it| matches_placeholder(it, placeholder.value))
                    else {
                        return Err(Error::Unavailable(format!(
                            "a value of the snapshot before {next_ts} has changed; resume the feed"
                        )));
                    };
                    *placeholder.value = value;
                }
            }
        }
        Ok(chunk.encode_bytes())
    }
}

struct ChunkReader<N> {
    encoder: Arc<FeedEncoder<N>>,
    chunk: Chunk,
    /// Of the next slice, or `None` after the last.
    offset: Option<usize>,
    bytes: Weak<Bytes>,
    /// Owns `bytes`. It is a task, since this reader is polled only while the client reads.
    lease: Option<AbortOnDropHandle<()>>,
}

impl<N: Network> ChunkReader<N> {
    async fn read_slice(mut self) -> Result<Option<(Bytes, Self)>, Error> {
        let Some(offset) = self.offset else { return Ok(None) };
        let bytes = match self.bytes.upgrade() {
            Some(bytes) => bytes,
            None => self.acquire_lease().await?,
        };
        let end = bytes.len().min(offset + SLICE_BYTES);
        self.offset = (end < bytes.len()).then_some(end);
        self.lease.take_if(|_| self.offset.is_none());
        Ok(Some((Bytes::copy_from_slice(&bytes[offset..end]), self)))
    }

    async fn acquire_lease(&mut self) -> Result<Arc<Bytes>, Error> {
        let mut permit = self.encoder.limits.feed_chunk_leases.clone().acquire_owned().await.ok();
        let load = self.encoder.load_chunk(self.chunk.clone());
        let bytes = Arc::new(hold_until_stall(&mut permit, load).await?);
        self.bytes = Arc::downgrade(&bytes);
        self.lease = Some(AbortOnDropHandle::new(tokio::spawn(hold_lease(bytes.clone(), permit))));
        Ok(bytes)
    }
}

async fn hold_lease(_bytes: Arc<Bytes>, permit: Option<OwnedSemaphorePermit>) {
    tokio::time::sleep(MIN_LEASE_DURATION).await;
    while permit.as_ref().is_some_and(|it| it.semaphore().available_permits() > 0) {
        tokio::time::sleep(MIN_LEASE_DURATION).await;
    }
}
