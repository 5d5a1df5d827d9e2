//! The export of a key range for a snapshot. Its cursor is the first engine key not yet examined.

use bytes::Bytes;
use rocksdb::DB;
use torpor_proto::message::DataChunk;
use torpor_proto::{KeyRange, Timestamp};

use crate::cursor::Cursor;
use crate::error::OrAbort;
use crate::format::{
    RETRY_SPACE, VERSION_SPACE, decode_retry_record, decode_version_key, decode_write,
    encode_bounds, encode_history_end,
};

pub fn export_chunk(
    db: &DB,
    range: &KeyRange,
    since: Timestamp,
    position: &[u8],
    byte_limit: usize,
) -> Option<DataChunk> {
    if !matches!(position, [] | [RETRY_SPACE | VERSION_SPACE, ..]) {
        return None;
    }
    let mut chunk = DataChunk::default();
    let mut chunk_bytes = 0;
    for space in [RETRY_SPACE, VERSION_SPACE] {
        let mut cursor = Cursor::new(db, encode_bounds(&[space], range));
        cursor.iterator.seek(position);
        while let Some((key, value)) = cursor.get_entry() {
            if chunk_bytes > byte_limit {
                chunk.next_cursor = Some(Bytes::copy_from_slice(key));
                return Some(chunk);
            }
            if space == RETRY_SPACE {
                let record = decode_retry_record(key, value).or_abort(db.path());
                if record.recorded_ts > since {
                    chunk_bytes += key.len() + value.len();
                    chunk.retry_records.push(record);
                }
            } else {
                let (user_key, commit_ts) = decode_version_key(key).or_abort(db.path());
                if commit_ts <= since {
                    cursor.advance_to(&encode_history_end(&user_key));
                    continue;
                }
                chunk_bytes += key.len() + value.len();
                chunk.writes.push(decode_write(user_key, commit_ts, value).or_abort(db.path()));
            }
            cursor.iterator.next();
        }
    }
    Some(chunk)
}
