//! Receives the messages of a `Batch` or `Watch` stream, each once its connection has memory for it.
//!
//! A decoded operation takes twenty times its encoded size or more. So a large message stays encoded,
//! and is decoded as a sequence of small ones, at the pace at which operations start.

use std::marker::PhantomData;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use futures::{TryStreamExt, stream};
use h2::RecvStream;
use prost::encoding::{DecodeContext, WireType, decode_key, skip_field};
use prost::{DecodeError, Message};
use tonic::Status;
use torpor_api::error::to_status;
use torpor_api::request_codec::decode_request;
use torpor_flow::MemoryCharge;

use super::bodies::{PREFIX_BYTES, attach_charge, parse_prefix};
use super::stream_buffer::StreamBuffer;
use super::{ClientConnection, MEMORY_POLL_INTERVAL, StreamExtension};

/// A small message ends with the operation that takes it to this size.
const SMALL_MESSAGE_BYTES: usize = 512;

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
    let report_truncation = || Status::internal("the stream ends inside a message");
    let mut prefix = Vec::with_capacity(PREFIX_BYTES);
    if !buffer.read_bytes(&mut prefix, PREFIX_BYTES).await? && prefix.is_empty() {
        return Ok(None);
    }
    if prefix[0] != 0 {
        return Err(Status::unimplemented("the message is compressed; turn compression off"));
    }
    let length =
        parse_prefix(prefix.try_into().map_err(|_| report_truncation())?).map_err(to_status)?;
    let charge = match length > SMALL_MESSAGE_BYTES {
        true => Some(wait_for_memory(client, length).await),
        false => None,
    };
    let mut message = Vec::with_capacity(length);
    while message.len() < length {
        let next_length = length.min(message.len() + (64 << 10));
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

async fn wait_for_memory(client: &ClientConnection, bytes: usize) -> MemoryCharge {
    loop {
        match client.batch_input_memory.try_create_charge(bytes) {
            Ok(charge) => return charge,
            Err(_) => tokio::time::sleep(MEMORY_POLL_INTERVAL).await,
        }
    }
}

/// Yields messages whose concatenated fields are those of `message`. It must be
/// well-formed unless it is small.
fn divide_message(mut message: Bytes) -> impl Iterator<Item = Bytes> {
    let take_fields = move || {
        let mut rest = if message.len() > SMALL_MESSAGE_BYTES { &message[..] } else { &[] };
        while rest.has_remaining() && message.len() - rest.len() < SMALL_MESSAGE_BYTES {
            decode_key(&mut rest)
                .and_then(|(tag, kind)| skip_field(kind, tag, &mut rest, DecodeContext::default()))
                .expect("the message has been decoded");
        }
        let length = message.len() - rest.len();
        // A copy, since a stored value would keep the whole message and its charge.
        (length > 0).then(|| Bytes::copy_from_slice(&message.split_to(length)))
    };
    std::iter::from_fn(take_fields)
}

#[cfg(test)]
mod tests {
    use torpor_api::v1;

    use super::*;

    #[test]
    fn small_messages_hold_the_operations_of_a_large_one() {
        let operations = Vec::from_iter((0..10_000).map(|id| v1::Operation { id, request: None }));
        let message = v1::BatchRequest { operations: operations.clone() }.encode_to_vec();
        let actual = divide_message(message.into()).flat_map(|part| {
            assert!(part.len() < SMALL_MESSAGE_BYTES + 10);
            v1::BatchRequest::decode(part).unwrap().operations
        });
        assert!(actual.eq(operations));
    }
}
