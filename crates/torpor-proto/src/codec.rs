//! The binary encoding of everything that Torpor sends between nodes or writes to disk.
//!
//! Enum variants are encoded by position. Append new variants, and never reorder them.

use std::cell::RefCell;

use bytes::Bytes;
use postcard::experimental::serialized_size;
use postcard::ser_flavors::Flavor;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("malformed encoding: {0} trailing bytes")]
    TrailingBytes(usize),
    #[error("malformed encoding: {0} is invalid")]
    InvalidValue(&'static str),
}

pub fn count_encoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    serialized_size(value).expect("every type has a known length")
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(count_encoded_bytes(value));
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(buffer)).expect("writing to a Vec cannot fail")
}

/// Returns the CRC-32 of the encoding of `value`, without holding that encoding.
pub fn compute_checksum<T: Serialize + ?Sized>(value: &T) -> u32 {
    let hasher = Checksummer(crc32fast::Hasher::new());
    postcard::serialize_with_flavor(value, hasher).expect("hashing cannot fail")
}

struct Checksummer(crc32fast::Hasher);

impl Flavor for Checksummer {
    type Output = u32;

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.update(bytes);
        Ok(())
    }

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<u32> {
        Ok(self.0.finalize())
    }
}

/// Returns whether `bytes` is the encoding of `value`, without holding a second one.
pub fn matches_encoding<T: Serialize + ?Sized>(value: &T, bytes: &[u8]) -> bool {
    postcard::serialize_with_flavor(value, Comparer(bytes)) == Ok(true)
}

/// Holds the bytes that are still expected, and fails at the first difference.
struct Comparer<'a>(&'a [u8]);

impl Flavor for Comparer<'_> {
    type Output = bool;

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0 = self.0.strip_prefix(bytes).ok_or(postcard::Error::SerializeBufferFull)?;
        Ok(())
    }

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<bool> {
        Ok(self.0.is_empty())
    }
}

/// Most slices are integers of a few bytes, which cost less to push than a call of `memcpy`.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        const MAX_VARINT_BYTES: usize = 10;
        match bytes.len() <= MAX_VARINT_BYTES {
            true => bytes.iter().for_each(|&byte| self.0.push(byte)),
            false => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}

/// Decodes the first fields of a larger value.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(postcard::take_from_bytes(bytes)?.0)
}

pub type EncodingCheck = fn(&[u8]) -> Result<(), DecodeError>;

/// Fails unless `bytes` is the encoding of one `T`.
pub fn check_encoding<T: DeserializeOwned>(bytes: &[u8]) -> Result<(), DecodeError> {
    decode::<T>(bytes).map(drop)
}

thread_local! {
    /// The input of the [`decode_shared`] call in progress. Serde has no other way to pass it down.
    static SHARED_INPUT: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

/// Is [`decode`], except that the keys and values of mutations refer to `bytes` and keep it alive.
pub fn decode_shared<T: DeserializeOwned>(bytes: &Bytes) -> Result<T, DecodeError> {
    SHARED_INPUT.set(Some(bytes.clone()));
    let result = decode(bytes);
    SHARED_INPUT.set(None);
    result
}

pub(crate) fn deserialize_shared<'de, D: Deserializer<'de>>(input: D) -> Result<Bytes, D::Error> {
    SHARED_INPUT.with_borrow(|shared| match shared {
        Some(shared) => <&[u8]>::deserialize(input).map(|slice| shared.slice_ref(slice)),
        None => Bytes::deserialize(input),
    })
}
