//! Reads a committed write in place, from its log entry or from a [`CommittedWrite`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::add::Increment;
use crate::expiry::Expiry;
use crate::raft::EntryData;
use crate::txn::{
    CommittedWrite, ContentHash, Mutation, Outcome, RecordedOutcome, RetryKey, RetryRecord,
    TxnHeader,
};
use crate::{Timestamp, TxnId, cpu_cache};

/// Finding a key in an encoded write takes a linear search, so a write with more mutations is decoded.
const MAX_ENCODED_MUTATIONS: usize = 16;

/// Has the variants and the encoding of [`Mutation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum MutationView<'a> {
    Put { key: &'a [u8], value: &'a [u8] },
    Delete { key: &'a [u8] },
    Add { key: &'a [u8], increment: Increment },
    ExpiringPut { key: &'a [u8], value: &'a [u8], expiry: Expiry },
    Expire { key: &'a [u8] },
}

impl<'a> MutationView<'a> {
    #[inline]
    pub fn key(self) -> &'a [u8] {
        let (Self::Put { key, .. }
        | Self::Delete { key }
        | Self::Add { key, .. }
        | Self::ExpiringPut { key, .. }
        | Self::Expire { key }) = self;
        key
    }

    #[inline]
    pub fn value(self) -> Option<&'a [u8]> {
        match self {
            Self::Put { value, .. } | Self::ExpiringPut { value, .. } => Some(value),
            Self::Delete { .. } | Self::Add { .. } | Self::Expire { .. } => None,
        }
    }

    #[inline]
    pub fn get_expiry(self) -> Option<Expiry> {
        if let Self::ExpiringPut { expiry, .. } = self { Some(expiry) } else { None }
    }

    #[inline]
    pub fn count_bytes(self) -> usize {
        self.key().len() + self.value().map_or(0, <[u8]>::len)
    }

    /// `source` contains the key and the value.
    fn to_mutation(self, source: &Bytes) -> Mutation {
        let key = source.slice_ref(self.key());
        match self {
            Self::Put { value, .. } => Mutation::Put { key, value: source.slice_ref(value) },
            Self::Delete { .. } => Mutation::Delete { key },
            Self::Add { increment, .. } => Mutation::Add { key, increment },
            Self::ExpiringPut { value, expiry, .. } => {
                Mutation::ExpiringPut { key, value: source.slice_ref(value), expiry }
            }
            Self::Expire { .. } => Mutation::Expire { key },
        }
    }
}

impl<'a> From<&'a Mutation> for MutationView<'a> {
    #[inline]
    fn from(mutation: &'a Mutation) -> Self {
        match *mutation {
            Mutation::Put { ref key, ref value } => Self::Put { key, value },
            Mutation::Delete { ref key } => Self::Delete { key },
            Mutation::Add { ref key, increment } => Self::Add { key, increment },
            Mutation::ExpiringPut { ref key, ref value, expiry } => {
                Self::ExpiringPut { key, value, expiry }
            }
            Mutation::Expire { ref key } => Self::Expire { key },
        }
    }
}

/// Has the fields and the encoding of [`TxnHeader`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderView<'a> {
    pub id: TxnId,
    pub origin: &'a [u8],
    pub partition_hash: u32,
}

impl<'a> From<&'a TxnHeader> for HeaderView<'a> {
    fn from(header: &'a TxnHeader) -> Self {
        Self { id: header.id, origin: &header.origin, partition_hash: header.partition_hash }
    }
}

/// Borrows a [`RetryRecord`].
#[derive(Debug, PartialEq, Eq)]
pub struct RetryRecordView<'a> {
    pub anchor_key: &'a [u8],
    pub id: TxnId,
    pub first_try_ms: u64,
    pub recorded_ts: Timestamp,
    pub outcome: RecordedOutcome,
}

impl RetryRecordView<'_> {
    pub fn has_key(&self, key: &RetryKey) -> bool {
        (self.id, self.first_try_ms, self.anchor_key) == (key.id, key.first_try_ms, &key.anchor_key)
    }

    pub fn into_record(self) -> RetryRecord {
        let Self { anchor_key, id, first_try_ms, recorded_ts, outcome } = self;
        let key = RetryKey { anchor_key: Bytes::copy_from_slice(anchor_key), id, first_try_ms };
        RetryRecord { key, recorded_ts, outcome }
    }
}

impl<'a> From<&'a RetryRecord> for RetryRecordView<'a> {
    fn from(RetryRecord { key, recorded_ts, outcome }: &'a RetryRecord) -> Self {
        let (anchor_key, id, first_try_ms) = (&key.anchor_key[..], key.id, key.first_try_ms);
        Self { anchor_key, id, first_try_ms, recorded_ts: *recorded_ts, outcome: outcome.clone() }
    }
}

/// Decodes one value, and advances `bytes` past it.
#[inline]
fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, remainder) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = remainder;
    Some(value)
}

/// Is [`take_value`] for a byte string. The library's own decoding of a length is not inlined.
#[inline]
fn take_slice<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, remainder) = match **bytes {
        [low @ ..0x80, ref remainder @ ..] => (usize::from(low), remainder),
        [low, high @ ..0x80, ref remainder @ ..] => {
            (usize::from(low & 0x7f) | usize::from(high) << 7, remainder)
        }
        _ => return take_value(bytes),
    };
    let (slice, remainder) = remainder.split_at_checked(length)?;
    *bytes = remainder;
    Some(slice)
}

/// Is [`take_value`] for a mutation, which each replica reads about six times.
#[inline]
fn take_mutation<'a>(bytes: &mut &'a [u8]) -> Option<MutationView<'a>> {
    const PUT_TAG: u8 = 0;
    let [PUT_TAG, remainder @ ..] = *bytes else { return take_value(bytes) };
    *bytes = remainder;
    Some(MutationView::Put { key: take_slice(bytes)?, value: take_slice(bytes)? })
}

/// A one-region transaction with few mutations, inside its log entry: a [`CommittedWrite`] without old values, then
/// `first_try_ms` and the [`ContentHash`]. It stands for its retry record too.
#[derive(Clone, Debug)]
pub struct EncodedCommit {
    data: EntryData,
    commit_ts: Timestamp,
    /// The offset of the two fields after the write.
    trailer_offset: u32,
    mutations_offset: u16,
    header_offset: u8,
    mutation_count: u8,
}

impl EncodedCommit {
    /// Checks the encoding that starts at `offset`. Returns `None` if it is malformed, or has too many mutations.
    pub fn parse(data: &EntryData, offset: usize) -> Option<Self> {
        let bytes = &mut data.get(offset..)?;
        let commit_ts = take_value(bytes)?;
        let header_offset = (data.len() - bytes.len()).try_into().ok()?;
        let (_, mutation_count): (HeaderView, usize) = take_value(bytes)?;
        if !(1..=MAX_ENCODED_MUTATIONS).contains(&mutation_count) {
            return None;
        }
        let mutations_offset = (data.len() - bytes.len()).try_into().ok()?;
        for _ in 0..mutation_count {
            take_mutation(bytes)?;
        }
        let old_value_count: usize = take_value(bytes)?;
        let trailer_offset = (data.len() - bytes.len()).try_into().ok()?;
        take_value::<(u64, ContentHash)>(bytes)?;
        (old_value_count == 0 && bytes.is_empty()).then(|| Self {
            data: data.clone(),
            commit_ts,
            trailer_offset,
            mutations_offset,
            header_offset,
            mutation_count: mutation_count as u8,
        })
    }

    /// Loads the reference count and the header into the CPU's cache.
    #[inline]
    pub fn prefetch(&self) {
        self.data.prefetch_start();
    }

    pub fn prefetch_content(&self) {
        cpu_cache::prefetch(&*self.data);
    }

    #[inline]
    fn decode_at<'a, T: Deserialize<'a>>(&'a self, offset: usize) -> T {
        take_value(&mut &self.data[offset..]).expect("the encoding was checked")
    }

    pub fn get_retry_record(&self) -> RetryRecordView<'_> {
        let (first_try_ms, content_hash) = self.decode_at(self.trailer_offset as usize);
        let first_mutation = WriteView::Encoded(self).list_mutations().next();
        RetryRecordView {
            anchor_key: first_mutation.expect("the write has a mutation").key(),
            id: self.decode_at(self.header_offset.into()),
            first_try_ms,
            recorded_ts: self.commit_ts,
            outcome: RecordedOutcome::new(Outcome::Committed(self.commit_ts), Some(content_hash)),
        }
    }

    /// The keys and values of the result share the entry.
    pub fn decode_write(&self) -> CommittedWrite {
        let (view, source) = (WriteView::Encoded(self), self.data.to_bytes());
        let HeaderView { id, origin, partition_hash } = view.get_header();
        let header = TxnHeader { id, origin: source.slice_ref(origin), partition_hash };
        let mut mutations = Vec::with_capacity(self.mutation_count.into());
        mutations.extend(view.list_mutations().map(|mutation| mutation.to_mutation(&source)));
        CommittedWrite::new(self.commit_ts, header, mutations)
    }
}

#[derive(Clone, Copy)]
pub enum WriteView<'a> {
    Encoded(&'a EncodedCommit),
    Decoded(&'a CommittedWrite),
}

impl<'a> WriteView<'a> {
    #[inline]
    pub fn get_commit_ts(self) -> Timestamp {
        match self {
            Self::Encoded(commit) => commit.commit_ts,
            Self::Decoded(write) => write.commit_ts,
        }
    }

    #[inline]
    pub fn get_header(self) -> HeaderView<'a> {
        match self {
            Self::Encoded(commit) => commit.decode_at(commit.header_offset.into()),
            Self::Decoded(write) => (&write.header).into(),
        }
    }

    #[inline]
    pub fn count_mutations(self) -> usize {
        match self {
            Self::Encoded(commit) => commit.mutation_count.into(),
            Self::Decoded(write) => write.mutations.len(),
        }
    }

    /// Lists the mutations, which are strictly ascending by key.
    #[inline]
    pub fn list_mutations(self) -> impl Iterator<Item = MutationView<'a>> {
        let mut bytes = match self {
            Self::Encoded(commit) => &commit.data[commit.mutations_offset.into()..],
            Self::Decoded(_) => &[],
        };
        (0..self.count_mutations()).map(move |index| match self {
            Self::Encoded(_) => take_mutation(&mut bytes).expect("the encoding was checked"),
            Self::Decoded(write) => (&write.mutations[index]).into(),
        })
    }

    /// Is [`CommittedWrite::count_bytes`] of the decoded write.
    pub fn count_bytes(self) -> usize {
        if let Self::Decoded(write) = self {
            return write.count_bytes();
        }
        let sizes = self.list_mutations().map(|it| size_of::<Mutation>() + it.count_bytes());
        size_of::<CommittedWrite>() + sizes.sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    const PREFIX: [u8; 2] = [9, 7];

    fn create_write(mutations: Vec<Mutation>) -> CommittedWrite {
        let header = TxnHeader { id: TxnId([3; 16]), origin: "tag".into(), partition_hash: 70_000 };
        CommittedWrite::new(Timestamp(1 << 60), header, mutations)
    }

    fn encode_entry(write: &CommittedWrite) -> EntryData {
        EntryData::encode(&(PREFIX, write, 5000_u64, ContentHash([4; 8])))
    }

    #[test]
    fn encoded_commit_has_the_content_of_its_write_and_of_its_retry_record() {
        let (value, expiry) =
            (Bytes::from(vec![1; 70_000]), Expiry { ttl_ms: 9, deadline_ms: 900 });
        let increment = Increment { delta: -3, min: Some(0), max: None };
        let write = create_write(vec![
            Mutation::Put { key: "a".into(), value: value.clone() },
            Mutation::Delete { key: "b".into() },
            Mutation::Add { key: "c".into(), increment },
            Mutation::ExpiringPut { key: "d".into(), value, expiry },
            Mutation::Expire { key: "e".into() },
            Mutation::Put { key: "f".into(), value: "".into() },
        ]);
        let commit = EncodedCommit::parse(&encode_entry(&write), PREFIX.len()).unwrap();
        assert!(commit.decode_write() == write);
        let (encoded, decoded) = (WriteView::Encoded(&commit), WriteView::Decoded(&write));
        assert!(encoded.list_mutations().eq(decoded.list_mutations()));
        assert_eq!(encoded.count_bytes(), decoded.count_bytes());
        assert_eq!(codec::encode(&encoded.get_header()), codec::encode(&write.header));

        let key = RetryKey { anchor_key: "a".into(), id: write.header.id, first_try_ms: 5000 };
        let outcome =
            RecordedOutcome::new(Outcome::Committed(write.commit_ts), Some(ContentHash([4; 8])));
        let expected = RetryRecord { key, recorded_ts: write.commit_ts, outcome };
        assert!(commit.get_retry_record().has_key(&expected.key));
        assert_eq!(commit.get_retry_record().into_record(), expected);
    }

    #[test]
    fn puts_of_every_length_encoding_are_read_in_place() {
        for length in [0, 1, 127, 128, 129, 16_383, 16_384, 1 << 21] {
            let (key, value) = (vec![0x80; length.min(300)].into(), vec![0xff; length].into());
            let write = create_write(vec![Mutation::Put { key, value }]);
            let commit = EncodedCommit::parse(&encode_entry(&write), PREFIX.len()).unwrap();
            assert!(commit.decode_write() == write, "length {length}");
        }
    }

    #[test]
    fn malformed_and_long_writes_have_no_view() {
        let create_deletions = |count| {
            let create_deletion = |key| Mutation::Delete { key: vec![key as u8].into() };
            encode_entry(&create_write((0..count).map(create_deletion).collect()))
        };
        let has_view = |data: EntryData| EncodedCommit::parse(&data, PREFIX.len()).is_some();
        let counts = [0, 1, MAX_ENCODED_MUTATIONS, MAX_ENCODED_MUTATIONS + 1];
        assert_eq!(counts.map(create_deletions).map(has_view), [false, true, true, false]);
        let data = create_deletions(2);
        assert!((0..data.len()).all(|length| !has_view(data[..length].into())));
        assert!(!has_view([&data[..], &[0]].concat().into()));
    }
}
