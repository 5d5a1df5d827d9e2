//! The layout of keys and values. No key of user data has a region ID, so splits move no data.
//!
//! | Key | Value |
//! | --- | --- |
//! | `c`, time bucket, user key, commit timestamp | empty |
//! | `m`, region ID | region record |
//! | `r`, anchor key, transaction ID, first try | [`RetryRecord`] fields |
//! | `v`, user key, inverted commit timestamp | version header, user value |
//!
//! Integers are big-endian. A user key has each zero byte escaped as `00 ff` and ends with `00 01`,
//! which preserves its order whatever follows it.

use bytes::{Buf, BufMut, Bytes};
use torpor_proto::txn::{CommittedWrite, Mutation, RetryKey, RetryRecord, TxnHeader};
use torpor_proto::{Key, KeyRange, RegionId, Timestamp, TxnId, Value, codec};

pub const REGION_SPACE: u8 = b'm';
pub const RETRY_SPACE: u8 = b'r';
pub const VERSION_SPACE: u8 = b'v';
const CHANGE_SPACE: u8 = b'c';

/// A bucket of the change index spans 1,024 ms.
const BUCKET_BITS: u32 = Timestamp::COUNTER_BITS + 10;
const TERMINATOR: [u8; 2] = [0, 1];
const DELETE_KIND: u8 = 0;
const PUT_KIND: u8 = 1;

#[derive(Debug, thiserror::Error)]
#[error("malformed {0}")]
pub struct FormatError(pub &'static str);

fn join_key(prefix: &[u8], user_key: &[u8], suffix: &[u8]) -> Vec<u8> {
    let capacity = prefix.len() + user_key.len() + TERMINATOR.len() + suffix.len();
    let mut key = Vec::with_capacity(capacity);
    key.put_slice(prefix);
    for segment in user_key.split_inclusive(|byte| *byte == 0) {
        key.put_slice(segment);
        if segment.ends_with(&[0]) {
            key.push(u8::MAX);
        }
    }
    key.put_slice(&TERMINATOR);
    key.put_slice(suffix);
    key
}

/// Reverses [`join_key`] for a prefix of `prefix_bytes` and a suffix of `N` bytes.
fn split_key<const N: usize>(key: &[u8], prefix_bytes: usize) -> Option<(Key, [u8; N])> {
    let (escaped, suffix) = key.get(prefix_bytes..)?.split_last_chunk()?;
    let mut segments = escaped.strip_suffix(&TERMINATOR)?.split_inclusive(|byte| *byte == 0);
    let mut user_key = segments.next()?.to_vec();
    for segment in segments {
        user_key.put_slice(segment.strip_prefix(&[u8::MAX])?);
    }
    Some((user_key.into(), *suffix))
}

/// Returns the bounds of the keys that consist of `prefix`, a user key in `range` and any suffix.
pub fn encode_bounds(prefix: &[u8], range: &KeyRange) -> (Vec<u8>, Vec<u8>) {
    let end = if range.end.is_empty() {
        KeyRange::from_prefix(prefix).end.into()
    } else {
        join_key(prefix, (&range.end).max(&range.start), &[])
    };
    (join_key(prefix, &range.start, &[]), end)
}

pub fn encode_version_key(user_key: &[u8], commit_ts: Timestamp) -> Vec<u8> {
    join_key(&[VERSION_SPACE], user_key, &(!commit_ts.0).to_be_bytes())
}

pub fn decode_version_key(key: &[u8]) -> Result<(Key, Timestamp), FormatError> {
    let (user_key, suffix) = split_key(key, 1).ok_or(FormatError("version key"))?;
    Ok((user_key, Timestamp(!u64::from_be_bytes(suffix))))
}

/// Returns a key above every version of `user_key`, and below every version of a later key.
pub fn encode_history_end(user_key: &[u8]) -> Vec<u8> {
    join_key(&[VERSION_SPACE], user_key, &[u8::MAX; 9])
}

/// The header has its length in front, so that a later format can append fields to it.
pub fn encode_version(header: &TxnHeader, value: Option<&Value>) -> Vec<u8> {
    let header = codec::encode(header);
    let mut version = Vec::with_capacity(3 + header.len() + value.map_or(0, Bytes::len));
    version.put_u8(if value.is_some() { PUT_KIND } else { DELETE_KIND });
    version.put_u16(header.len().try_into().expect("MAX_ORIGIN_BYTES bounds the header"));
    version.put_slice(&header);
    version.put_slice(value.map_or(&[], |value| value));
    version
}

/// Returns the encoded header and the user value.
pub fn split_version(mut version: &[u8]) -> Result<(&[u8], Option<Value>), FormatError> {
    let kind = version.try_get_u8();
    let parts = version.try_get_u16().ok().and_then(|size| version.split_at_checked(size.into()));
    match (kind, parts) {
        (Ok(PUT_KIND), Some((header, value))) => Ok((header, Some(Value::copy_from_slice(value)))),
        (Ok(DELETE_KIND), Some((header, []))) => Ok((header, None)),
        _ => Err(FormatError("version")),
    }
}

/// Returns a version as a write of one mutation.
pub fn decode_write(
    key: Key,
    commit_ts: Timestamp,
    version: &[u8],
) -> Result<CommittedWrite, FormatError> {
    let (header, value) = split_version(version)?;
    // `from_bytes` ignores trailing fields.
    let header = postcard::from_bytes(header).map_err(|_| FormatError("version header"))?;
    let mutation = match value {
        Some(value) => Mutation::Put { key, value },
        None => Mutation::Delete { key },
    };
    Ok(CommittedWrite { commit_ts, header, mutations: vec![mutation] })
}

pub fn get_bucket(timestamp: Timestamp) -> u64 {
    timestamp.0 >> BUCKET_BITS
}

pub fn encode_bucket_prefix(bucket: u64) -> Vec<u8> {
    [&[CHANGE_SPACE], &bucket.to_be_bytes()[..]].concat()
}

pub fn encode_change_key(user_key: &[u8], commit_ts: Timestamp) -> Vec<u8> {
    join_key(&encode_bucket_prefix(get_bucket(commit_ts)), user_key, &commit_ts.0.to_be_bytes())
}

pub fn decode_change_key(key: &[u8]) -> Result<(Key, Timestamp), FormatError> {
    let (user_key, suffix) = split_key(key, 9).ok_or(FormatError("change index key"))?;
    Ok((user_key, Timestamp(u64::from_be_bytes(suffix))))
}

pub fn encode_retry_key(key: &RetryKey) -> Vec<u8> {
    let suffix = [&key.id.0[..], &key.first_try_ms.to_be_bytes()].concat();
    join_key(&[RETRY_SPACE], &key.anchor_key, &suffix)
}

pub fn encode_retry_value(record: &RetryRecord) -> Vec<u8> {
    codec::encode(&(record.recorded_ts, &record.outcome))
}

pub fn decode_retry_record(key: &[u8], value: &[u8]) -> Result<RetryRecord, FormatError> {
    let (anchor_key, suffix) = split_key::<24>(key, 1).ok_or(FormatError("retry record key"))?;
    let mut suffix = &suffix[..];
    let id = TxnId(suffix.get_u128().to_be_bytes());
    let key = RetryKey { anchor_key, id, first_try_ms: suffix.get_u64() };
    let (recorded_ts, outcome) = codec::decode(value).map_err(|_| FormatError("retry record"))?;
    Ok(RetryRecord { key, recorded_ts, outcome })
}

pub fn encode_region_key(region: RegionId) -> Vec<u8> {
    [&[REGION_SPACE], &region.0.to_be_bytes()[..]].concat()
}

pub fn decode_region_key(key: &[u8]) -> Result<RegionId, FormatError> {
    let (_, id) = key.split_last_chunk().ok_or(FormatError("region record key"))?;
    Ok(RegionId(u64::from_be_bytes(*id)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_header_can_gain_fields() {
        let header = TxnHeader { id: TxnId([7; 16]), origin: "origin".into(), partition_hash: 9 };
        let extended = codec::encode(&(&header, "a later field"));
        let version = [&[PUT_KIND, 0, extended.len() as u8], &extended[..], b"value"].concat();
        let write = decode_write("key".into(), Timestamp(1), &version).unwrap();
        assert_eq!(write.header, header);
        assert_eq!(write.mutations, [Mutation::Put { key: "key".into(), value: "value".into() }]);
    }

    #[test]
    fn unknown_mutation_kind_is_refused() {
        assert!(split_version(&[2, 0, 0]).is_err());
    }
}
