//! The binary encoding of everything that Torpor sends between nodes or writes to disk.
//!
//! Enum variants are encoded by position. Append new variants, and never reorder them.

use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("malformed encoding: {0} trailing bytes")]
    TrailingBytes(usize),
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("writing to a Vec cannot fail");
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}
