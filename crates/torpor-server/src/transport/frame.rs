//! The framing of a peer connection.
//!
//! A frame is the payload length, the CRC-32 of the payload (both little-endian `u32`) and the
//! payload. After the handshake, a payload is the sender's witness stamp, then any number of
//! messages.

use bytes::{Buf, BytesMut};
use torpor_proto::codec::{self, DecodeError};
use torpor_proto::message::NodeMessage;
use torpor_witness::Stamp;

use super::stream::READ_BUFFER_BYTES;

const HEADER_BYTES: usize = 8;
/// The buffer grows to at most this multiple of the received bytes, whatever length a header declares.
const MAX_GROWTH_FACTOR: usize = 64;
/// Well above the largest request or reply, which is below 64 MiB.
pub const MAX_PAYLOAD_BYTES: usize = 256 << 20;
/// Estimates the length of a list of messages, whose growth would copy them all.
const MEAN_MESSAGE_BYTES: usize = 64;
const MAX_RESERVED_MESSAGE_COUNT: usize = 512;

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("frame length {length} is above the limit of {limit} bytes")]
    TooLarge { length: usize, limit: usize },
    #[error("frame checksum mismatch")]
    ChecksumMismatch,
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

#[derive(Debug, PartialEq)]
pub struct Frame {
    pub stamp: Stamp,
    /// Each message, with its encoded size in bytes.
    pub messages: Vec<(NodeMessage, usize)>,
}

impl Frame {
    pub fn decode(payload: &[u8]) -> Result<Self, DecodeError> {
        let (stamp, mut remainder) = postcard::take_from_bytes(payload)?;
        let estimated_count = remainder.len().div_ceil(MEAN_MESSAGE_BYTES);
        let mut messages = Vec::with_capacity(estimated_count.min(MAX_RESERVED_MESSAGE_COUNT));
        while !remainder.is_empty() {
            let (message, next) = postcard::take_from_bytes(remainder)?;
            messages.push((message, remainder.len() - next.len()));
            remainder = next;
        }
        Ok(Self { stamp, messages })
    }
}

/// Appends a frame whose payload is the encoding of `head`, then `tail`.
pub fn append_frame(buffer: &mut Vec<u8>, head: &impl serde::Serialize, tail: &[u8]) {
    append_frame_prefix(buffer, head, tail, []);
}

/// Is [`append_frame`] for a payload that ends with `remainder`, which the caller sends next.
pub fn append_frame_prefix<'a>(
    buffer: &mut Vec<u8>,
    head: &impl serde::Serialize,
    tail: &[u8],
    remainder: impl IntoIterator<Item = &'a [u8]>,
) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    codec::encode_into(head, buffer);
    buffer.extend_from_slice(tail);
    let (header, payload) = buffer[start..].split_at_mut(HEADER_BYTES);
    let (mut length, mut hasher) = (payload.len(), crc32fast::Hasher::new());
    hasher.update(payload);
    for slice in remainder {
        length += slice.len();
        hasher.update(slice);
    }
    let length = u32::try_from(length).expect("a frame is smaller than 4 GiB");
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&hasher.finalize().to_le_bytes());
}

/// Removes the first frame from `buffer` and returns its payload, or `None` if it is incomplete.
pub fn take_payload(buffer: &mut BytesMut, limit: usize) -> Result<Option<BytesMut>, FrameError> {
    let Some(mut header) = buffer.get(..HEADER_BYTES) else { return Ok(None) };
    let (length, checksum) = (header.get_u32_le() as usize, header.get_u32_le());
    if length > limit {
        return Err(FrameError::TooLarge { length, limit });
    }
    let Some(payload) = buffer.get(HEADER_BYTES..HEADER_BYTES + length) else {
        // Growing by doubling would leave as many bytes again in freed buffers.
        let capacity = HEADER_BYTES + length + READ_BUFFER_BYTES;
        if capacity <= MAX_GROWTH_FACTOR * buffer.len() {
            buffer.reserve(capacity - buffer.len());
        }
        return Ok(None);
    };
    if crc32fast::hash(payload) != checksum {
        return Err(FrameError::ChecksumMismatch);
    }
    buffer.advance(HEADER_BYTES);
    Ok(Some(buffer.split_to(length)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_frame_bytes() -> Vec<u8> {
        let mut bytes = Vec::new();
        append_frame(&mut bytes, &7_u8, b"payload");
        bytes
    }

    #[test]
    fn incomplete_frame_stays_in_the_buffer() {
        let bytes = create_frame_bytes();
        for length in 0..bytes.len() {
            let mut buffer = BytesMut::from(&bytes[..length]);
            assert!(take_payload(&mut buffer, 100).unwrap().is_none());
            assert_eq!(buffer.len(), length);
        }
        let payload = take_payload(&mut BytesMut::from(&bytes[..]), 100).unwrap().unwrap();
        assert_eq!(&payload[..], b"\x07payload");
    }

    #[test]
    fn no_flipped_bit_gives_a_payload() {
        for bit_index in 0..create_frame_bytes().len() * 8 {
            let mut bytes = create_frame_bytes();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            let result = take_payload(&mut BytesMut::from(&bytes[..]), 100);
            assert!(!matches!(result, Ok(Some(_))), "bit {bit_index}");
        }
    }
}
