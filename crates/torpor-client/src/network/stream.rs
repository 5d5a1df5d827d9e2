//! The gRPC messages of one `Direct` stream.
//!
//! It uses h2 without tonic and hyper, whose five tasks for each connection would lie between a
//! socket and its calls. One task thus knows what it has written and read, and dropping it closes
//! the socket without waiting for the node.

use std::task::{Context, Poll, Waker};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::FutureExt;
use h2::{RecvStream, SendStream};
use prost::Message;
use torpor_api::MAX_MESSAGE_BYTES;
use torpor_api::direct::Envelope;
use torpor_proto::MonotonicTime;

use super::transfer::ObservedConnection;

/// A compression flag, and the length of the message.
const PREFIX_BYTES: usize = 5;

type Transport = h2::client::Connection<ObservedConnection>;

/// The stream has ended, or the node has violated the protocol.
#[derive(Debug, PartialEq, Eq)]
pub struct StreamClosed;

pub struct EnvelopeStream {
    /// `None` once it has ended. The replies that preceded its end are still delivered.
    transport: Option<Transport>,
    requests: SendStream<Bytes>,
    replies: RecvStream,
    decoder: EnvelopeDecoder,
}

impl EnvelopeStream {
    pub fn new(transport: Transport, requests: SendStream<Bytes>, replies: RecvStream) -> Self {
        Self { transport: Some(transport), requests, replies, decoder: EnvelopeDecoder::default() }
    }

    /// Writes and reads as much as the socket allows.
    pub fn poll_socket(&mut self, context: &mut Context<'_>) {
        self.transport.take_if(|transport| transport.poll_unpin(context).is_ready());
    }

    /// Returns whether flow control admits another message. If not, the task is woken once it does.
    pub fn poll_capacity(&mut self, context: &mut Context<'_>) -> bool {
        self.requests.reserve_capacity(1);
        while self.requests.capacity() == 0 {
            if !matches!(self.requests.poll_capacity(context), Poll::Ready(Some(Ok(_)))) {
                return false;
            }
        }
        true
    }

    /// Queues a message, which [`Self::poll_socket`] writes.
    pub fn send_payload(&mut self, payload: Bytes, now: MonotonicTime) -> Result<(), StreamClosed> {
        let envelope = Envelope { send_time_us: now.0.max(1), ..Envelope::new(payload) };
        self.requests.send_data(encode_envelope(envelope), false).map_err(|_| StreamClosed)
    }

    /// Returns the next message that [`Self::poll_socket`] has read.
    pub fn take_envelope(&mut self) -> Result<Option<Envelope>, StreamClosed> {
        loop {
            if let Some(envelope) = self.decoder.take_envelope()? {
                return Ok(Some(envelope));
            }
            match self.replies.poll_data(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(Some(Ok(chunk))) => {
                    _ = self.replies.flow_control().release_capacity(chunk.len());
                    self.decoder.chunk = chunk;
                }
                Poll::Pending if self.transport.is_some() => return Ok(None),
                _ => return Err(StreamClosed),
            }
        }
    }
}

fn encode_envelope(envelope: Envelope) -> Bytes {
    let length = envelope.encoded_len();
    let mut message = Vec::with_capacity(PREFIX_BYTES + length);
    message.put_u8(0);
    message.put_u32(length as u32);
    envelope.encode_raw(&mut message);
    message.into()
}

/// Copies only the messages that span chunks.
#[derive(Default)]
struct EnvelopeDecoder {
    /// The start of a message that `chunk` continues.
    partial_message: BytesMut,
    chunk: Bytes,
}

impl EnvelopeDecoder {
    /// Returns `None` once `chunk` is empty.
    fn take_envelope(&mut self) -> Result<Option<Envelope>, StreamClosed> {
        let Self { partial_message, chunk } = self;
        let mut message = loop {
            if partial_message.is_empty() && chunk.len() >= get_required_length(chunk)? {
                break chunk.split_to(get_required_length(chunk)?);
            }
            let missing_bytes = get_required_length(partial_message)? - partial_message.len();
            if missing_bytes == 0 {
                break std::mem::take(partial_message).freeze();
            }
            if chunk.is_empty() {
                return Ok(None);
            }
            partial_message.reserve(missing_bytes);
            partial_message.put(chunk.take(missing_bytes));
        };
        message.advance(PREFIX_BYTES);
        Envelope::decode(message).map(Some).map_err(|_| StreamClosed)
    }
}

/// Returns the length of the message that `bytes` begins, or of its prefix while that is incomplete.
fn get_required_length(mut bytes: &[u8]) -> Result<usize, StreamClosed> {
    if bytes.len() < PREFIX_BYTES {
        return Ok(PREFIX_BYTES);
    }
    match (bytes.get_u8(), bytes.get_u32() as usize) {
        (0, length @ ..=MAX_MESSAGE_BYTES) => Ok(PREFIX_BYTES + length),
        _ => Err(StreamClosed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_are_decoded_at_every_chunk_length() {
        let payloads = [&b"first"[..], b"", &[7; 200], b""].map(Bytes::copy_from_slice);
        let bytes = payloads.clone().map(Envelope::new).map(encode_envelope).concat();
        for chunk_length in 1..=bytes.len() {
            let (mut decoder, mut actual) = (EnvelopeDecoder::default(), Vec::new());
            for chunk in bytes.chunks(chunk_length) {
                decoder.chunk = Bytes::copy_from_slice(chunk);
                while let Some(envelope) = decoder.take_envelope().unwrap() {
                    actual.push(envelope.payload);
                }
            }
            assert_eq!(actual, payloads, "chunk_length {chunk_length}");
        }
    }

    #[test]
    fn compressed_or_oversized_message_closes_the_stream() {
        for prefix in [[1, 0, 0, 0, 0], [0, 255, 0, 0, 0]] {
            assert_eq!(get_required_length(&prefix), Err(StreamClosed));
        }
    }
}
