//! Encodes the responses of a `Feed` call, a large transaction a few changes at a time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};
use torpor_api::v1::{self, feed_event::Event};
use torpor_feed::TxnReader;
use torpor_proto::{Error, Timestamp};
use torpor_routing::{Network, Router};

use super::feed_chunk::Chunk;
use super::feed_source::MAX_MINIMAL_EVENT_BYTES;
use super::streams::split_by_size;
use super::unsent_txns::{UnsentTxns, count_held_bytes};
use crate::grpc::{SharedLimits, encode_prefix};

/// The field numbers of `FeedResponse.events` and `FeedEvent.txn`.
const EVENTS_TAG: u32 = 1;
const TXN_TAG: u32 = 1;

pub struct FeedEncoder<N> {
    pub router: Router<N>,
    pub limits: Arc<SharedLimits>,
    pub session: u64,
    /// The snapshot of the initial scan.
    pub scan_ts: Timestamp,
    pub unsent_txns: Arc<UnsentTxns>,
    pub txn_reader: TxnReader<N>,
}

impl<N: Network> FeedEncoder<N> {
    pub fn encode_events(
        self: Arc<Self>,
        events: Vec<Event>,
    ) -> impl Stream<Item = Result<Bytes, Error>> {
        let events = events.into_iter().map(|event| v1::FeedEvent { event: Some(event) });
        let responses = split_by_size(events).map(|mut events| match &mut events[..] {
            [v1::FeedEvent { event: Some(Event::Txn(txn)) }] if txn.changes.len() > 1 => {
                self.clone().encode_txn_response(std::mem::take(txn))
            }
            _ => {
                let chunk = Chunk::Response(v1::FeedResponse { events, session: self.session });
                let encoder = self.clone();
                stream::once(async { encoder.encode_chunk(chunk) }).flatten().boxed()
            }
        });
        // Every large transaction is registered before the client can pause.
        (stream::iter(Vec::from_iter(responses)).flatten())
            .inspect(move |_| self.unsent_txns.has_progress.store(true, Relaxed))
    }

    /// Fields can come in any order, so the changes come last, and each chunk appends some.
    fn encode_txn_response(
        self: Arc<Self>,
        mut txn: v1::FeedTxn,
    ) -> BoxStream<'static, Result<Bytes, Error>> {
        let (txn_bytes, commit_ts) = (txn.encoded_len(), Timestamp(txn.commit_ts));
        let changes = std::mem::take(&mut txn.changes);
        let session =
            v1::FeedResponse { session: self.session, ..Default::default() }.encode_to_vec();
        let txn_header = encode_field_header(TXN_TAG, txn_bytes);
        let event_header = encode_field_header(EVENTS_TAG, txn_header.len() + txn_bytes);
        let headers = [session, event_header, txn_header].concat();
        let start = [&encode_prefix(headers.len() + txn_bytes)[..], &headers, &txn.encode_to_vec()]
            .concat();
        let chunks = match count_held_bytes(&changes) > MAX_MINIMAL_EVENT_BYTES {
            true => self.clone().register_changes(commit_ts, changes).boxed(),
            false => stream::iter(split_by_size(changes)).map(Ok).boxed(),
        };
        let chunks = chunks
            .map_ok(move |changes| self.clone().encode_chunk(Chunk::Changes(commit_ts, changes)))
            .try_flatten();
        stream::iter([Ok(start.into())]).chain(chunks).boxed()
    }
}

fn encode_field_header(tag: u32, length: usize) -> Vec<u8> {
    let mut header = Vec::new();
    encode_key(tag, WireType::LengthDelimited, &mut header);
    encode_varint(length as u64, &mut header);
    header
}
