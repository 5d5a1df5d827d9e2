//! The content of a log entry, in one allocation.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{self, DecodeError};
use crate::cpu_cache;

/// A replica's log, recent writes and engine batches share it. Unlike [`Bytes`], whose encoding it has, its reference
/// count is beside its first bytes, so a clone costs no second allocation and no second cache miss.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct EntryData(Arc<[u8]>);

impl EntryData {
    pub fn encode<T: Serialize + ?Sized>(value: &T) -> Self {
        let mut bytes = Arc::from_iter(std::iter::repeat_n(0, codec::count_encoded_bytes(value)));
        let buffer = Arc::get_mut(&mut bytes).expect("the allocation is new");
        postcard::to_slice(value, buffer).expect("the buffer has the encoded size");
        Self(bytes)
    }

    /// Is [`codec::decode_shared`] for this data.
    pub fn decode_shared<T: DeserializeOwned>(&self) -> Result<T, DecodeError> {
        codec::decode_shared(&self.to_bytes())
    }

    /// Loads the reference count and the first bytes into the CPU's cache.
    #[inline]
    pub fn prefetch_start(&self) {
        cpu_cache::prefetch_around(&self.0, 2 * size_of::<usize>(), 48);
    }

    /// Shares the content, at the cost of one small allocation.
    pub fn to_bytes(&self) -> Bytes {
        Bytes::from_owner(Arc::clone(&self.0))
    }
}

impl Deref for EntryData {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl From<&[u8]> for EntryData {
    fn from(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }
}

impl From<Vec<u8>> for EntryData {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl fmt::Debug for EntryData {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "b\"{}\"", self.escape_ascii())
    }
}

impl Serialize for EntryData {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

struct DataVisitor;

impl Visitor<'_> for DataVisitor {
    type Value = EntryData;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a byte array")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<EntryData, E> {
        Ok(bytes.into())
    }
}

impl<'de> Deserialize<'de> for EntryData {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_byte_buf(DataVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_holds_the_encoding_of_its_value_and_is_encoded_like_bytes() {
        let value = (300_u64, "text", vec![7_u8; 200]);
        let data = EntryData::encode(&value);
        assert_eq!(*data, codec::encode(&value));
        let expected = codec::encode(&Bytes::from(codec::encode(&value)));
        assert_eq!(codec::encode(&data), expected);
        assert_eq!(codec::decode::<EntryData>(&expected).unwrap(), data);
    }
}
