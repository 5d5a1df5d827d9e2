//! The encoding of rows in backups and in [tables](torpor_proto::table).
//!
//! A row is the key's length, the value's length, the key and the value. The lengths have 32 bits, and are
//! little-endian. A delete has the value length `u32::MAX`. If the highest bit of the key's length is set,
//! the lengths are followed by a deadline (64 bits, Unix ms). A *frame* is rows compressed with zstd.

use bytes::{Buf, BufMut, Bytes};
use torpor_proto::expiry::Expiry;
use torpor_proto::limits::{MAX_VALUE_BYTES, check_key, check_limit};
use torpor_proto::table::{CommittedTable, MAX_TABLE_BYTES, MAX_TABLE_ROWS, TableSummary};
use torpor_proto::txn::{CommittedWrite, Mutation, TxnHeader};
use torpor_proto::{Error, KeyRange, Timestamp};

pub const COMPRESSION_LEVEL: i32 = 1;
const DELETE_LENGTH: u32 = u32::MAX;
const DEADLINE_FLAG: u32 = 1 << 31;
/// A table's transaction ends at either size. Replicas must agree on them, so they are part of the log's format.
const TXN_BYTES: usize = 256 << 10;
const TXN_ROWS: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowRef<'a> {
    pub key: &'a [u8],
    /// `None` is a delete.
    pub value: Option<&'a [u8]>,
    pub deadline_ms: Option<u64>,
}

impl<'a> RowRef<'a> {
    pub fn from_mutation(mutation: &'a Mutation) -> Self {
        let deadline_ms = mutation.get_expiry().map(|expiry| expiry.deadline_ms);
        Self { key: mutation.key(), value: mutation.value().map(|value| &value[..]), deadline_ms }
    }

    /// Removes the first row from `rows`.
    #[inline]
    pub fn decode(rows: &mut &'a [u8]) -> Result<Self, Error> {
        let mut decode_fields = || {
            let [key_length, value_length] =
                [rows.try_get_u32_le().ok()?, rows.try_get_u32_le().ok()?];
            let deadline_ms = (key_length & DEADLINE_FLAG != 0).then(|| rows.try_get_u64_le());
            let key = rows.split_off(..(key_length & !DEADLINE_FLAG) as usize)?;
            let value = match value_length {
                DELETE_LENGTH => None,
                _ => Some(rows.split_off(..value_length as usize)?),
            };
            Some(Self { key, value, deadline_ms: deadline_ms.transpose().ok()? })
        };
        let create_error =
            || Error::InvalidArgument("a row ends after the end of its frame".into());
        decode_fields().ok_or_else(create_error)
    }

    pub fn encode_into(self, rows: &mut Vec<u8>) {
        rows.put_u32_le(self.key.len() as u32 | self.deadline_ms.map_or(0, |_| DEADLINE_FLAG));
        rows.put_u32_le(self.value.map_or(DELETE_LENGTH, |value| value.len() as u32));
        self.deadline_ms.inspect(|deadline_ms| rows.put_u64_le(*deadline_ms));
        rows.put_slice(self.key);
        rows.put_slice(self.value.unwrap_or_default());
    }

    /// Of the key and the value.
    pub fn count_bytes(self) -> usize {
        self.key.len() + self.value.map_or(0, <[u8]>::len)
    }

    pub fn get_expiry(self) -> Option<Expiry> {
        self.deadline_ms.map(Expiry::from_deadline_ms)
    }

    /// The mutation shares `rows`, from which this row was decoded.
    pub fn create_mutation(self, rows: &Bytes) -> Mutation {
        let key = rows.slice_ref(self.key);
        match self.value {
            None => Mutation::Delete { key },
            Some(value) => Mutation::create_put(key, rows.slice_ref(value), self.get_expiry()),
        }
    }
}

pub fn compress_rows(rows: &[u8]) -> Bytes {
    zstd::bulk::compress(rows, COMPRESSION_LEVEL).expect("the buffer fits any input").into()
}

fn decompress_table(frame: &[u8]) -> Result<Bytes, Error> {
    zstd::bulk::decompress(frame, MAX_TABLE_BYTES).map(Bytes::from).map_err(|error| {
        Error::InvalidArgument(format!(
            "a table is no zstd frame of at most {MAX_TABLE_BYTES} bytes: {error}"
        ))
    })
}

/// Passes each transaction's rows to `visit`, with its index.
fn divide_rows<'a>(
    mut rows: &'a [u8],
    mut visit: impl FnMut(usize, &[RowRef<'a>]) -> Result<(), Error>,
) -> Result<(), Error> {
    let (mut txn_rows, mut txn_bytes, mut txn_index) = (Vec::new(), 0, 0);
    while !rows.is_empty() {
        let row = RowRef::decode(&mut rows)?;
        txn_bytes += row.count_bytes();
        txn_rows.push(row);
        if txn_bytes >= TXN_BYTES || txn_rows.len() == TXN_ROWS || rows.is_empty() {
            visit(txn_index, &txn_rows)?;
            txn_rows.clear();
            (txn_bytes, txn_index) = (0, txn_index + 1);
        }
    }
    Ok(())
}

/// Refuses a frame unless it has only valid puts, at least one, in `range` and strictly ascending by key.
pub fn inspect_table(frame: &[u8], range: &KeyRange) -> Result<TableSummary, Error> {
    let (mut summary, mut row_count, mut last_key) = (TableSummary::default(), 0, &[][..]);
    let rows = decompress_table(frame)?;
    divide_rows(&rows, |_, txn_rows| {
        for row in txn_rows {
            check_key(row.key)?;
            row.get_expiry().map_or(Ok(()), Expiry::validate)?;
            let Some(value) = row.value.filter(|_| row.key > last_key && range.contains(row.key))
            else {
                return Err(Error::InvalidArgument(format!(
                    "row {row_count} of a table is a delete, out of order, or outside its read span"
                )));
            };
            check_limit("value size in bytes", value.len(), MAX_VALUE_BYTES)?;
            (row_count, last_key) = (row_count + 1, row.key);
            summary.byte_count += row.count_bytes() as u32;
            summary.min_deadline_ms =
                summary.min_deadline_ms.into_iter().chain(row.deadline_ms).min();
        }
        summary.txn_count += 1;
        check_limit("row count of a table", row_count, MAX_TABLE_ROWS)
    })?;
    let create_error = || Error::InvalidArgument("a table has no row".into());
    (row_count > 0).then_some(summary).ok_or_else(create_error)
}

/// One transaction of a table.
pub struct TableTxn<'a> {
    pub commit_ts: Timestamp,
    pub header: TxnHeader,
    /// Puts, whose expiry starts at `commit_ts`.
    pub rows: &'a [RowRef<'a>],
    buffer: &'a Bytes,
}

/// Visits the transactions in the order of their keys, which is also that of their timestamps.
pub fn visit_table(table: &CommittedTable, mut visit: impl FnMut(TableTxn<'_>)) {
    let result = decompress_table(&table.frame).and_then(|buffer| {
        divide_rows(&buffer, |index, rows| {
            let partition_hash = crc32fast::hash(rows[0].key);
            let mut header = TxnHeader { partition_hash, ..table.header.clone() };
            header.id.0 = (u128::from_be_bytes(header.id.0) ^ index as u128).to_be_bytes();
            let commit_ts = Timestamp(table.first_ts.0 + index as u64);
            visit(TableTxn { commit_ts, header, rows, buffer: &buffer });
            Ok(())
        })
    });
    result.expect("the leader has inspected the table");
}

pub fn unpack_table(table: &CommittedTable) -> Vec<CommittedWrite> {
    let mut writes = Vec::new();
    visit_table(table, |TableTxn { commit_ts, header, rows, buffer }| {
        let mut mutations = Vec::from_iter(rows.iter().map(|row| row.create_mutation(buffer)));
        mutations.iter_mut().for_each(|mutation| mutation.start_expiry(commit_ts));
        writes.push(CommittedWrite::new(commit_ts, header, mutations));
    });
    writes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_frame<'a>(rows: impl IntoIterator<Item = RowRef<'a>>) -> Bytes {
        let mut buffer = Vec::new();
        rows.into_iter().for_each(|row| row.encode_into(&mut buffer));
        compress_rows(&buffer)
    }

    fn create_put<'a>(key: &'a [u8], value: &'a [u8]) -> RowRef<'a> {
        RowRef { key, value: Some(value), deadline_ms: None }
    }

    #[test]
    fn table_unpacks_to_transactions_of_ordinary_size_with_their_own_timestamps_and_ids() {
        let keys = Vec::from_iter((0..2500_u32).map(u32::to_be_bytes));
        let (mut rows, large_value) =
            (Vec::from_iter(keys.iter().map(|key| create_put(key, b""))), vec![1; TXN_BYTES]);
        (rows[1].value, rows[7].deadline_ms, rows[2400].deadline_ms) =
            (Some(&large_value[..]), Some(90), Some(80));
        let (frame, range) = (encode_frame(rows.clone()), KeyRange::default());
        let summary = inspect_table(&frame, &range).unwrap();
        let byte_count = (4 * 2500 + TXN_BYTES) as u32;
        assert_eq!(summary, TableSummary { txn_count: 4, byte_count, min_deadline_ms: Some(80) });
        let (first_ts, header) = (Timestamp(5), TxnHeader::default());
        let writes = unpack_table(&CommittedTable {
            first_ts,
            header,
            range,
            summary,
            is_measured: false,
            frame,
        });
        let shapes =
            writes.iter().map(|it| (it.commit_ts.0, it.header.id.0[15], it.mutations.len()));
        assert_eq!(Vec::from_iter(shapes), [(5, 0, 2), (6, 1, 1000), (7, 2, 1000), (8, 3, 498)]);
        assert!(writes.iter().flat_map(|it| &it.mutations).map(RowRef::from_mutation).eq(rows));
    }

    #[test]
    fn table_that_a_replica_could_not_apply_is_refused() {
        let (put, large_value) = (create_put(b"b", b"1"), vec![0; MAX_VALUE_BYTES + 1]);
        let keys = Vec::from_iter((0..=MAX_TABLE_ROWS).map(|index| format!("b{index:06}")));
        let list_puts =
            |count, value| keys[..count].iter().map(move |it| create_put(it.as_bytes(), value));
        let whole_frame = encode_frame([put]);
        for (frame, cause) in [
            (encode_frame([]), "no row"),
            (encode_frame([put, put]), "row 1 "),
            (encode_frame([put, create_put(b"c", b"")]), "row 1 "),
            (encode_frame([create_put(b"a", b"")]), "row 0 "),
            (encode_frame([RowRef { value: None, ..put }]), "row 0 "),
            (encode_frame([RowRef { deadline_ms: Some(0), ..put }]), "ttl_ms"),
            (encode_frame([create_put(b"", b"")]), "key is empty"),
            (encode_frame([create_put(b"b", &large_value)]), "value size"),
            (encode_frame(list_puts(keys.len(), b"")), "row count"),
            (encode_frame(list_puts(25, &large_value[1..])), "at most"),
            (compress_rows(b"\x09\0\0\0\0\0\0\0b"), "ends after"),
            (whole_frame.slice(..whole_frame.len() - 1), "zstd"),
        ] {
            let error = inspect_table(&frame, &KeyRange::new("b", "c")).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }
}
