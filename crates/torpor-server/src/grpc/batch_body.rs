//! Receives the messages of a `Batch` or `Watch` stream, each once its connection has memory for it.
//!
//! A decoded operation takes twenty times its encoded size or more. So a large message stays encoded,
//! and is decoded as a sequence of small ones, at the pace at which operations start.

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use futures::{TryStreamExt, stream};
use h2::RecvStream;
use prost::encoding::{DecodeContext, WireType, decode_key, skip_field};
use prost::{DecodeError, Message};
use tokio::time::Instant;
use tonic::Status;
use torpor_api::MAX_MESSAGE_BYTES;
use torpor_api::error::WriteError;
use torpor_api::request_codec::decode_request;
use torpor_flow::MemoryCharge;
use torpor_proto::Error;
use torpor_proto::txn::TryKind;

use super::bodies::{
    PREFIX_BYTES, PROGRESS_STEP_BYTES, attach_charge, parse_stream_prefix, report_truncation,
};
use super::stream_buffer::StreamBuffer;
use super::{ClientConnection, MEMORY_POLL_INTERVAL, StreamExtension};

/// A small message ends with the operation that takes it to this size.
const SMALL_MESSAGE_BYTES: usize = 512;
/// How long a message waits for the memory of other connections.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(60);

/// All fields of a `Request` are lists.
pub fn open_batch_body<Request: Message + Default + 'static>(
    stream: RecvStream,
    client: Arc<ClientConnection>,
) -> StreamExtension<Request> {
    let state = (StreamBuffer::new(stream, client.clone()), client);
    let messages = stream::try_unfold(state, async |(mut buffer, client)| {
        let message = receive_message::<Request>(&mut buffer, &client).await?;
        Ok::<_, Status>(message.map(|message| (message, (buffer, client))))
    });
    let requests =
        messages.map_ok(|message| stream::iter(divide_message(message).map(decode_request)));
    StreamExtension::new(requests.try_flatten())
}

async fn receive_message<Request: Message + Default>(
    buffer: &mut StreamBuffer,
    client: &ClientConnection,
) -> Result<Option<Bytes>, Status> {
    let mut prefix = Vec::with_capacity(PREFIX_BYTES);
    if !buffer.read_bytes(&mut prefix, PREFIX_BYTES).await? && prefix.is_empty() {
        return Ok(None);
    }
    let prefix = prefix.try_into().map_err(|_| report_truncation())?;
    let length = parse_stream_prefix(prefix, MAX_MESSAGE_BYTES)?;
    // The unread message can hold a resend.
    let refuse_message = |error| WriteError::Refused(error, TryKind::Resend);
    let charge = match length > SMALL_MESSAGE_BYTES {
        true => Some(wait_for_memory(client, length).await.map_err(refuse_message)?),
        false => None,
    };
    let mut message = Vec::with_capacity(length);
    while message.len() < length {
        let next_length = length.min(message.len() + PROGRESS_STEP_BYTES);
        if !buffer.read_bytes(&mut message, next_length).await? {
            return Err(report_truncation());
        }
        client.batch_input_memory.record_progress();
    }
    let message = Bytes::from(message);
    let Some(charge) = charge else { return Ok(Some(message)) };
    // No operation of a malformed or oversized message may run.
    decode_request::<DiscardedBatch<Request>>(message.clone())?;
    Ok(Some(attach_charge(message, charge)))
}

/// Decodes as a `Request`, but holds one element at a time.
#[derive(Default)]
struct DiscardedBatch<Request>(PhantomData<Request>);

impl<Request: Message + Default> Message for DiscardedBatch<Request> {
    fn merge_field(
        &mut self,
        tag: u32,
        kind: WireType,
        input: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        Request::default().merge_field(tag, kind, input, context)
    }

    fn encode_raw(&self, _: &mut impl BufMut) {}

    fn encoded_len(&self) -> usize {
        0
    }

    fn clear(&mut self) {}
}

/// Waiting for the connection's own messages is backpressure, and has no timeout.
async fn wait_for_memory(client: &ClientConnection, bytes: usize) -> Result<MemoryCharge, Error> {
    let mut start_time = Instant::now();
    while let Err(error) = client.batch_input_memory.check_capacity(bytes) {
        if client.batch_input_memory.exceeds_guarantee() {
            start_time = Instant::now();
        } else if start_time.elapsed() > MEMORY_TIMEOUT {
            return Err(error);
        }
        tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
    }
    Ok(client.batch_input_memory.create_charge(bytes))
}

/// Returns the tag and the bytes of each field of a well-formed `message`.
fn list_fields(mut message: Bytes) -> impl Iterator<Item = (u32, Bytes)> {
    std::iter::from_fn(move || {
        let mut rest = Some(&message[..]).filter(|rest| rest.has_remaining())?;
        let (tag, kind) = decode_key(&mut rest).expect("the message has been decoded");
        skip_field(kind, tag, &mut rest, DecodeContext::default())
            .expect("the message has been decoded");
        let length = message.len() - rest.len();
        Some((tag, message.split_to(length)))
    })
}

/// Yields messages whose concatenated fields are those of `message`, which must be well-formed unless it
/// is small. Field 1 comes first, since a `WatchRequest` applies it first wherever it was encoded.
fn divide_message(message: Bytes) -> impl Iterator<Item = Bytes> {
    let (small_message, message) = match message.len() {
        ..=SMALL_MESSAGE_BYTES => (Some(message), Bytes::new()),
        _ => (None, message),
    };
    let first_fields = list_fields(message.clone()).filter(|(tag, _)| *tag == 1);
    let mut fields = first_fields.chain(list_fields(message).filter(|(tag, _)| *tag != 1));
    small_message.into_iter().chain(std::iter::from_fn(move || {
        // A copy, since a stored value would keep the whole message and its charge.
        let mut part = Vec::new();
        while part.len() < SMALL_MESSAGE_BYTES
            && let Some((_, field)) = fields.next()
        {
            part.extend_from_slice(&field);
        }
        (!part.is_empty()).then(|| part.into_boxed_slice().into())
    }))
}

#[cfg(test)]
mod tests {
    use torpor_api::v1;

    use super::*;

    #[test]
    fn small_messages_hold_the_operations_of_a_large_one() {
        let operations =
            Vec::from_iter((0..10_000).map(|id| v1::Operation { id, ..Default::default() }));
        let message = v1::BatchRequest { operations: operations.clone() }.encode_to_vec();
        let actual = divide_message(message.into()).flat_map(|part| {
            assert!(part.len() < SMALL_MESSAGE_BYTES + 10);
            v1::BatchRequest::decode(part).unwrap().operations
        });
        assert!(actual.eq(operations));
    }

    #[test]
    fn removals_precede_additions_that_were_encoded_first() {
        let prefixes = Vec::from_iter((0..100).map(|it| Bytes::from(format!("shipment/{it}"))));
        let fields = [
            v1::WatchRequest { add_prefixes: prefixes.clone(), ..Default::default() },
            v1::WatchRequest { remove_prefixes: prefixes.clone(), ..Default::default() },
        ];
        let mut watched_prefixes = Vec::new();
        for part in divide_message(fields.map(|it| it.encode_to_vec()).concat().into()) {
            let request = v1::WatchRequest::decode(part).unwrap();
            watched_prefixes.retain(|prefix| !request.remove_prefixes.contains(prefix));
            watched_prefixes.extend(request.add_prefixes);
        }
        assert_eq!(watched_prefixes, prefixes);
    }
}
