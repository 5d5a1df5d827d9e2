//! The layout of keys and values. No key of user data has a region ID, so splits move no data.
//!
//! | Key | Value |
//! | --- | --- |
//! | `g`, version key | garbage sample |
//! | `m`, region ID | region record |
//! | `q`, flush number | garbage probes |
//! | `r`, anchor key, transaction ID, first try | recorded timestamp, outcome |
//! | `u`, end key | position of a garbage survey |
//! | `v`, user key, inverted commit timestamp | mutation kind, flush number, version header, user value |
//!
//! Integers are big-endian. A user key has each zero byte escaped as `00 ff` and ends with `00 01`,
//! which preserves its order whatever follows it.

use bytes::{Buf, BufMut};
use smallvec::SmallVec;
use torpor_engine::Version;
use torpor_proto::expiry::Expiry;
use torpor_proto::txn::{CommittedWrite, Mutation, RetryKey, RetryRecord};
use torpor_proto::write_view::{HeaderView, MutationView, RetryRecordView};
use torpor_proto::{Key, KeyRange, RegionId, Timestamp, TxnId, Value, codec};

pub const SAMPLE_SPACE: u8 = b'g';
pub const REGION_SPACE: u8 = b'm';
pub const PROBE_SPACE: u8 = b'q';
pub const RETRY_SPACE: u8 = b'r';
pub const SURVEY_SPACE: u8 = b'u';
pub const VERSION_SPACE: u8 = b'v';
pub const TIMESTAMP_BYTES: usize = 8;
/// What precedes the user value in a version without origin and expiry.
pub const USUAL_HEADER_BYTES: usize = 33;

const TERMINATOR: [u8; 2] = [0, 1];
const DELETE_KIND: u8 = 0;
const PUT_KIND: u8 = 1;
/// Its header ends with the expiry.
const EXPIRING_PUT_KIND: u8 = 2;
const EXPIRE_KIND: u8 = 3;

/// An encoded key. Most are short enough to need no allocation.
pub type EngineKey = SmallVec<[u8; 64]>;

#[derive(Debug, thiserror::Error)]
#[error("malformed {0}")]
pub struct FormatError(pub &'static str);

/// The engine keys in `[start, end)`.
#[derive(Clone)]
pub struct Bounds {
    pub start: EngineKey,
    pub end: EngineKey,
}

impl Bounds {
    /// Returns the bounds of the keys in `space` whose user key is in `range`.
    pub fn from_range(space: u8, range: &KeyRange) -> Self {
        let end = if range.end.is_empty() {
            EngineKey::from_slice(&[space + 1])
        } else {
            join_key(space, (&range.end).max(&range.start), &[])
        };
        Self { start: join_key(space, &range.start, &[]), end }
    }

    /// Returns the bounds of the versions of one row at or above `version_key`.
    pub fn from_version(version_key: &[u8]) -> Self {
        let end = get_row_end(get_row_prefix(version_key));
        Self { start: EngineKey::from_slice(version_key), end }
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    /// Returns the bound at which a scan in that direction starts.
    pub fn get_first_bound(&mut self, is_reverse: bool) -> &mut EngineKey {
        if is_reverse { &mut self.end } else { &mut self.start }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && *key < *self.end
    }
}

/// Passes the parts of a key to `append`.
fn write_key(space: u8, user_key: &[u8], suffix: &[u8], mut append: impl FnMut(&[u8])) {
    append(&[space]);
    if user_key.contains(&0) {
        for segment in user_key.split_inclusive(|byte| *byte == 0) {
            append(segment);
            append(if segment.ends_with(&[0]) { &[u8::MAX] } else { &[] });
        }
    } else {
        append(user_key);
    }
    append(&TERMINATOR);
    append(suffix);
}

fn join_key(space: u8, user_key: &[u8], suffix: &[u8]) -> EngineKey {
    let mut key = EngineKey::with_capacity(1 + user_key.len() + TERMINATOR.len() + suffix.len());
    write_key(space, user_key, suffix, |part| key.extend_from_slice(part));
    key
}

/// Reverses [`join_key`] for a suffix of `N` bytes.
fn split_key<const N: usize>(key: &[u8]) -> Option<(Key, [u8; N])> {
    let (escaped, suffix) = key.get(1..)?.split_last_chunk()?;
    let escaped = escaped.strip_suffix(&TERMINATOR)?;
    if !escaped.contains(&0) {
        return (!escaped.is_empty()).then(|| (Key::copy_from_slice(escaped), *suffix));
    }
    let mut segments = escaped.split_inclusive(|byte| *byte == 0);
    let mut user_key = segments.next()?.to_vec();
    for segment in segments {
        user_key.put_slice(segment.strip_prefix(&[u8::MAX])?);
    }
    Some((user_key.into(), *suffix))
}

/// Returns the last 8 bytes of `key`, which every key has.
pub fn get_last_integer(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.last_chunk().expect("every engine key ends with an integer"))
}

pub fn encode_version_key(user_key: &[u8], commit_ts: Timestamp) -> EngineKey {
    join_key(VERSION_SPACE, user_key, &(!commit_ts.0).to_be_bytes())
}

pub fn append_version_key(user_key: &[u8], commit_ts: Timestamp, output: &mut Vec<u8>) {
    let suffix = (!commit_ts.0).to_be_bytes();
    write_key(VERSION_SPACE, user_key, &suffix, |part| output.extend_from_slice(part));
}

pub fn decode_user_key(version_key: &[u8]) -> Result<Key, FormatError> {
    Ok(split_key::<TIMESTAMP_BYTES>(version_key).ok_or(FormatError("version key"))?.0)
}

pub fn decode_row_key(row_prefix: &[u8]) -> Result<Key, FormatError> {
    Ok(split_key::<0>(row_prefix).ok_or(FormatError("version key"))?.0)
}

pub fn get_commit_ts(version_key: &[u8]) -> Timestamp {
    Timestamp(!get_last_integer(version_key))
}

/// Returns the prefix that the versions of one user key share, and no other key has.
pub fn get_row_prefix(version_key: &[u8]) -> &[u8] {
    &version_key[..version_key.len() - TIMESTAMP_BYTES]
}

/// Returns the key at which the row's versions at or below `read_ts` start.
pub fn append_timestamp(row_prefix: &[u8], read_ts: Timestamp) -> EngineKey {
    let mut key = EngineKey::from_slice(row_prefix);
    key.extend_from_slice(&(!read_ts.0).to_be_bytes());
    key
}

/// Returns a key above every version of the row, and below every later row.
pub fn get_row_end(row_prefix: &[u8]) -> EngineKey {
    let mut key = EngineKey::from_slice(row_prefix);
    key[row_prefix.len() - 1] += 1;
    key
}

/// Returns what precedes the encoded header and the user value in a version. It has the header's
/// length, so that a later format can append fields to the header.
pub fn encode_version_start(
    flush_number: u64,
    header: &[u8],
    mutation: MutationView<'_>,
) -> [u8; 11] {
    let mut start = [0; 11];
    let mut remaining = &mut start[..];
    remaining.put_u8(match mutation {
        MutationView::Put { .. } => PUT_KIND,
        MutationView::Delete { .. } => DELETE_KIND,
        MutationView::ExpiringPut { .. } => EXPIRING_PUT_KIND,
        MutationView::Expire { .. } => EXPIRE_KIND,
        MutationView::Add { .. } => unreachable!("an add commits as a put"),
    });
    remaining.put_u64(flush_number);
    remaining.put_u16(header.len().try_into().expect("MAX_ORIGIN_BYTES bounds the header"));
    start
}

/// Encodes the versions of one flush or table.
pub struct VersionEncoder {
    flush_number: u64,
    header: Vec<u8>,
}

impl VersionEncoder {
    pub fn new(flush_number: u64) -> Self {
        Self { flush_number, header: Vec::with_capacity(2 * USUAL_HEADER_BYTES) }
    }

    /// Applies to the following versions.
    pub fn set_header(&mut self, header: HeaderView<'_>) {
        self.header.clear();
        codec::encode_into(&header, &mut self.header);
    }

    pub fn append_version(&mut self, mutation: MutationView<'_>, output: &mut Vec<u8>) {
        let header_bytes = self.header.len();
        if let Some(expiry) = mutation.get_expiry() {
            self.header.extend_from_slice(&expiry.to_bytes());
        }
        output.extend_from_slice(&encode_version_start(self.flush_number, &self.header, mutation));
        output.extend_from_slice(&self.header);
        output.extend_from_slice(mutation.value().unwrap_or_default());
        self.header.truncate(header_bytes);
    }
}

/// Returns a copy of `version` that counts as written by the flush `flush_number`.
pub fn replace_flush_number(version: &[u8], flush_number: u64) -> Vec<u8> {
    let mut version = version.to_vec();
    (&mut version[1..]).put_u64(flush_number);
    version
}

pub fn get_flush_number(version: &[u8]) -> Option<u64> {
    version.get(1..)?.try_get_u64().ok()
}

/// Returns the encoded header and the user value.
fn split_version(mut version: &[u8]) -> Result<(&[u8], Option<&[u8]>), FormatError> {
    let kind = version.try_get_u8();
    let header_bytes = version.try_get_u64().and_then(|_flush_number| version.try_get_u16());
    let parts = header_bytes.ok().and_then(|size| version.split_at_checked(size.into()));
    match (kind, parts) {
        (Ok(PUT_KIND | EXPIRING_PUT_KIND), Some((header, value))) => Ok((header, Some(value))),
        (Ok(DELETE_KIND | EXPIRE_KIND), Some((header, []))) => Ok((header, None)),
        _ => Err(FormatError("version")),
    }
}

fn decode_expiry(version: &[u8], header: &[u8]) -> Result<Option<Expiry>, FormatError> {
    let read_expiry =
        || header.last_chunk().copied().map(Expiry::from_bytes).ok_or(FormatError("expiry"));
    (version.first() == Some(&EXPIRING_PUT_KIND)).then(read_expiry).transpose()
}

pub fn decode_version(key: &[u8], version: &[u8]) -> Result<Version, FormatError> {
    let (header, value) = split_version(version)?;
    let (value, expiry) = (value.map(Value::copy_from_slice), decode_expiry(version, header)?);
    Ok(Version { commit_ts: get_commit_ts(key), value, expiry })
}

/// Reads the fields of a `TxnHeader` without copying its origin.
pub fn decode_partition_hash(version: &[u8]) -> Result<u32, FormatError> {
    let fields = postcard::from_bytes::<(TxnId, &[u8], u32)>(split_version(version)?.0);
    Ok(fields.map_err(|_| FormatError("version header"))?.2)
}

/// Returns a version as a write of one mutation.
pub fn decode_write(key: &[u8], version: &[u8]) -> Result<CommittedWrite, FormatError> {
    let (header, value) = split_version(version)?;
    let expiry = decode_expiry(version, header)?;
    // `from_bytes` ignores trailing fields.
    let header = postcard::from_bytes(header).map_err(|_| FormatError("version header"))?;
    let mutation = match value {
        Some(value) => {
            Mutation::create_put(decode_user_key(key)?, Value::copy_from_slice(value), expiry)
        }
        None if version[0] == EXPIRE_KIND => Mutation::Expire { key: decode_user_key(key)? },
        None => Mutation::Delete { key: decode_user_key(key)? },
    };
    Ok(CommittedWrite::new(get_commit_ts(key), header, vec![mutation]))
}

pub fn is_deletion(version: &[u8]) -> bool {
    matches!(version.first(), Some(&(DELETE_KIND | EXPIRE_KIND)))
}

/// Returns the key of a deletion in the index of deletions, which is ordered by time.
pub fn encode_deletion_key(version_key: &[u8]) -> Vec<u8> {
    [&get_commit_ts(version_key).0.to_be_bytes(), version_key].concat()
}

pub fn get_deleted_version_key(deletion_key: &[u8]) -> &[u8] {
    &deletion_key[TIMESTAMP_BYTES..]
}

fn encode_retry_suffix(id: TxnId, first_try_ms: u64) -> [u8; 24] {
    let mut suffix = [0; 24];
    suffix[..16].copy_from_slice(&id.0);
    suffix[16..].copy_from_slice(&first_try_ms.to_be_bytes());
    suffix
}

pub fn encode_retry_key(key: &RetryKey) -> EngineKey {
    join_key(RETRY_SPACE, &key.anchor_key, &encode_retry_suffix(key.id, key.first_try_ms))
}

pub fn append_retry_key(record: &RetryRecordView<'_>, output: &mut Vec<u8>) {
    let suffix = encode_retry_suffix(record.id, record.first_try_ms);
    write_key(RETRY_SPACE, record.anchor_key, &suffix, |part| output.extend_from_slice(part));
}

pub fn get_first_try_ms(retry_key: &[u8]) -> u64 {
    get_last_integer(retry_key)
}

pub fn encode_retry_value(record: &RetryRecordView<'_>, buffer: &mut Vec<u8>) {
    codec::encode_into(&(record.recorded_ts, &record.outcome), buffer);
}

pub fn decode_retry_record(key: &[u8], value: &[u8]) -> Result<RetryRecord, FormatError> {
    let (anchor_key, suffix) = split_key::<24>(key).ok_or(FormatError("retry record key"))?;
    let mut suffix = &suffix[..];
    let id = TxnId(suffix.get_u128().to_be_bytes());
    let key = RetryKey { anchor_key, id, first_try_ms: suffix.get_u64() };
    let (recorded_ts, outcome) = codec::decode(value).map_err(|_| FormatError("retry record"))?;
    Ok(RetryRecord { key, recorded_ts, outcome })
}

pub fn encode_region_key(region: RegionId) -> Vec<u8> {
    [&[REGION_SPACE], &region.0.to_be_bytes()[..]].concat()
}

pub fn decode_region_key(key: &[u8]) -> RegionId {
    RegionId(get_last_integer(key))
}

#[cfg(test)]
mod tests {
    use torpor_proto::txn::TxnHeader;

    use super::*;

    #[test]
    fn version_header_can_gain_fields() {
        let header = TxnHeader { id: TxnId([7; 16]), origin: "origin".into(), partition_hash: 9 };
        let extended = codec::encode(&(&header, "a later field"));
        let value = Value::from("value");
        let put = Mutation::Put { key: "key".into(), value: value.clone() };
        let version =
            [&encode_version_start(1, &extended, (&put).into()), &*extended, &value].concat();
        let write = decode_write(&encode_version_key(b"key", Timestamp(1)), &version).unwrap();
        assert_eq!(write.header, header);
        assert_eq!(write.mutations, [put]);
    }

    #[test]
    fn unknown_mutation_kind_is_refused() {
        let mut version = encode_version_start(1, &[], MutationView::Delete { key: b"key" });
        assert!(split_version(&version).is_ok());
        version[0] = EXPIRE_KIND + 1;
        assert!(split_version(&version).is_err());
    }
}
