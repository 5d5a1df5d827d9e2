//! Encodes the responses of a `Feed` call, a large transaction a few changes at a time.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};
use torpor_api::v1::{self, feed_event::Event};
use torpor_proto::{Error, Timestamp};
use torpor_routing::{Network, Router, is_placeholder};

use super::isolation::run_unless_isolated;
use super::streams::split_by_size;
use crate::grpc::encode_prefix;

/// The field numbers of `FeedResponse.events` and `FeedEvent.txn`.
const EVENTS_TAG: u32 = 1;
const TXN_TAG: u32 = 1;

pub struct FeedEncoder<N> {
    pub router: Router<N>,
    pub session: u64,
}

impl<N: Network> FeedEncoder<N> {
    pub fn encode_events(
        self: Arc<Self>,
        events: Vec<Event>,
    ) -> impl Stream<Item = Result<Bytes, Error>> {
        let events = events.into_iter().map(|event| v1::FeedEvent { event: Some(event) });
        stream::iter(split_by_size(events)).flat_map(move |mut events| match &mut events[..] {
            [v1::FeedEvent { event: Some(Event::Txn(txn)) }] if txn.changes.len() > 1 => {
                self.clone().encode_txn_response(std::mem::take(txn))
            }
            _ => stream::once(self.clone().encode_response(events)).boxed(),
        })
    }

    pub async fn encode_response(
        self: Arc<Self>,
        mut events: Vec<v1::FeedEvent>,
    ) -> Result<Bytes, Error> {
        for event in &mut events {
            if let Some(Event::Txn(txn)) = &mut event.event {
                self.replace_placeholders(&mut txn.changes, Timestamp(txn.commit_ts)).await?;
            }
        }
        let response = v1::FeedResponse { events, session: self.session };
        let length = response.encoded_len();
        let mut output = encode_prefix(length).to_vec();
        output.reserve_exact(length);
        response.encode(&mut output).expect("a vector grows");
        Ok(output.into())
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
        let chunks = stream::iter(split_by_size(changes)).then(move |mut changes| {
            let encoder = self.clone();
            async move {
                encoder.replace_placeholders(&mut changes, commit_ts).await?;
                Ok(v1::FeedTxn { changes, ..Default::default() }.encode_to_vec().into())
            }
        });
        stream::iter([Ok(start.into())]).chain(chunks).boxed()
    }

    async fn replace_placeholders(
        &self,
        changes: &mut [v1::Change],
        commit_ts: Timestamp,
    ) -> Result<(), Error> {
        let has_placeholder =
            |change: &v1::Change| change.old_value.as_ref().is_some_and(is_placeholder);
        while changes.iter().any(has_placeholder) {
            let incomplete = Vec::from_iter(changes.iter_mut().filter(|it| has_placeholder(it)));
            let keys = Vec::from_iter(incomplete.iter().map(|change| change.key.clone()));
            let read = self.router.read_old_values(&keys, commit_ts);
            let values = run_unless_isolated(&self.router, read).await?;
            for (change, value) in incomplete.into_iter().zip(values) {
                // Only a disaster recovery changes a snapshot. The resumed feed reports its gap.
                if value.as_ref().map(Bytes::len) != change.old_value.as_ref().map(Bytes::len) {
                    return Err(Error::Unavailable(format!(
                        "an old value of the commit at {commit_ts} has changed; resume the feed"
                    )));
                }
                change.old_value = value;
            }
        }
        Ok(())
    }
}

fn encode_field_header(tag: u32, length: usize) -> Vec<u8> {
    let mut header = Vec::new();
    encode_key(tag, WireType::LengthDelimited, &mut header);
    encode_varint(length as u64, &mut header);
    header
}
