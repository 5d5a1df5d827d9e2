//! The replies to a group of gets, in one buffer.

use std::fmt;

use crate::io::Token;

const TOKEN_BYTES: usize = size_of::<u64>();
const HEADER_BYTES: usize = TOKEN_BYTES + size_of::<u32>();
/// Estimates the buffer's size, whose growth would copy it.
const EXPECTED_REPLY_BYTES: usize = 448;

/// Each is an encoded `Reply` with at most one small row.
pub struct EncodedReplies {
    /// For each reply its token, its length and its bytes.
    buffer: Vec<u8>,
    expected_count: usize,
    last_offset: usize,
}

impl EncodedReplies {
    pub(crate) fn new(expected_count: usize) -> Self {
        Self { buffer: Vec::new(), expected_count, last_offset: 0 }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.buffer.is_empty()
    }

    /// `encode` appends the reply to its argument.
    #[inline]
    pub(crate) fn add_reply(&mut self, token: Token, encode: impl FnOnce(&mut Vec<u8>)) {
        if self.is_empty() {
            self.buffer.reserve(self.expected_count * EXPECTED_REPLY_BYTES);
        }
        self.last_offset = self.buffer.len();
        self.buffer.extend_from_slice(&[0; HEADER_BYTES]);
        encode(&mut self.buffer);
        let (header, reply) = self.buffer[self.last_offset..].split_at_mut(HEADER_BYTES);
        header[..TOKEN_BYTES].copy_from_slice(&token.0.to_le_bytes());
        header[TOKEN_BYTES..].copy_from_slice(&(reply.len() as u32).to_le_bytes());
    }

    pub(crate) fn repeat_last_reply(&mut self, token: Token) {
        let last_reply = self.last_offset + HEADER_BYTES..self.buffer.len();
        self.add_reply(token, |buffer| buffer.extend_from_within(last_reply));
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (Token, &[u8])> {
        let mut bytes = &self.buffer[..];
        std::iter::from_fn(move || {
            let (token, remainder) = bytes.split_first_chunk()?;
            let (length, remainder) = remainder.split_first_chunk()?;
            let (reply, remainder) = remainder.split_at(u32::from_le_bytes(*length) as usize);
            bytes = remainder;
            Some((Token(u64::from_le_bytes(*token)), reply))
        })
    }
}

impl fmt::Debug for EncodedReplies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}
