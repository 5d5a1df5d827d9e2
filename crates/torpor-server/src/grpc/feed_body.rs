//! Receives the request of a `Feed` call, whose ranges stay in memory for as long as the feed runs.
//!
//! A large one bypasses the codec, which would copy it. Its buffer is charged before it is allocated, and
//! until the feed, its subscription at this store and the queues to other stores have all dropped it.

use std::sync::Arc;
use std::time::Duration;

use axum::http::request::Parts;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tonic::Status;
use torpor_api::error::to_status;
use torpor_api::request_codec::decode_request;
use torpor_api::{MAX_MESSAGE_BYTES, v1};
use torpor_flow::MemoryCharge;
use torpor_proto::Error;
use torpor_proto::feed::MAX_UNCOUNTED_RANGE_BYTES;

use super::bodies::{
    CALL_BYTES, PREFIX_BYTES, attach_charge, discard_body, encode_prefix, parse_stream_prefix,
    receive_chunks, report_truncation,
};
use super::{ClientConnection, FEED_PATH, MEMORY_POLL_INTERVAL};

/// The ranges of a call that has ended are released within two rounds. A longer wait would delay the
/// connection's other calls, since the unread request fills their window.
const MEMORY_TIMEOUT: Duration = Duration::from_millis(500);

/// An extension of a request, which replaces its message.
#[derive(Clone)]
pub struct LargeFeedRequest(pub v1::FeedRequest);

/// Is [`receive_chunks`], except that it moves a large message into an extension of `head`.
pub async fn receive_feed_request(
    head: &mut Parts,
    body: impl Stream<Item = Result<Bytes, axum::Error>> + Unpin,
    client: &Arc<ClientConnection>,
) -> Result<(Vec<Bytes>, MemoryCharge), Status> {
    let (mut body, mut start) = (body.fuse(), Vec::new());
    while start.len() < PREFIX_BYTES
        && let Some(chunk) = read_chunk(&mut body).await?
    {
        start.extend_from_slice(&chunk);
    }
    let length =
        start.first_chunk().and_then(|it| parse_stream_prefix(*it, MAX_MESSAGE_BYTES).ok());
    let mut body = stream::iter([Ok(start.into())]).chain(body);
    let Some(length) = length.filter(|length| *length > MAX_UNCOUNTED_RANGE_BYTES) else {
        return receive_chunks(FEED_PATH, body, &client.memory).await;
    };
    let call_charge = client.memory.create_charge(0);
    let admission = async {
        call_charge.try_add_bytes(CALL_BYTES)?;
        wait_for_memory(client, length).await
    };
    let charge = match admission.await {
        Ok(charge) => charge,
        Err(error) => return discard_body(FEED_PATH, body).await.and(Err(to_status(error))),
    };
    let mut message = Vec::with_capacity(PREFIX_BYTES + length);
    while message.len() < PREFIX_BYTES + length {
        let chunk = read_chunk(&mut body).await?.ok_or_else(report_truncation)?;
        message.extend_from_slice(&chunk[..chunk.len().min(PREFIX_BYTES + length - message.len())]);
    }
    discard_body(FEED_PATH, body).await?;
    let request = decode_request(attach_charge(message.into(), charge).slice(PREFIX_BYTES..))?;
    head.extensions.insert(LargeFeedRequest(request));
    Ok((vec![Bytes::copy_from_slice(&encode_prefix(0))], call_charge))
}

async fn read_chunk(
    body: &mut (impl Stream<Item = Result<Bytes, axum::Error>> + Unpin),
) -> Result<Option<Bytes>, Status> {
    body.try_next().await.map_err(|error| Status::from_error(error.into()))
}

async fn wait_for_memory(client: &ClientConnection, bytes: usize) -> Result<MemoryCharge, Error> {
    let charge = client.limits.memory.feed_requests.open_account().create_charge(0);
    let deadline = Instant::now() + MEMORY_TIMEOUT;
    while let Err(error) = charge.try_add_bytes(bytes) {
        if Instant::now() > deadline {
            return Err(error);
        }
        sleep(MEMORY_POLL_INTERVAL).await;
    }
    Ok(charge)
}
