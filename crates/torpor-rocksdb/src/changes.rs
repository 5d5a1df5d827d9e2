//! Reads of the change index, whose entries are ordered by time bucket and then by key.

use std::sync::Arc;

use rocksdb::DB;
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Key, KeyRange, Timestamp};
use torpor_store::engine::ChangePage;

use crate::cursor::Cursor;
use crate::error::OrAbort;
use crate::format::{
    FormatError, decode_change_key, decode_write, encode_bounds, encode_bucket_prefix,
    encode_version_key, get_bucket,
};

/// Costs one seek for each bucket in which the store has any change, and one get for each version.
pub fn read_changes(
    db: &DB,
    range: &KeyRange,
    from: Timestamp,
    to: Timestamp,
    byte_limit: usize,
) -> ChangePage {
    let bounds = (encode_bucket_prefix(get_bucket(from)), encode_bucket_prefix(get_bucket(to) + 1));
    let mut cursor = Cursor::new(db, bounds);
    cursor.iterator.seek_to_first();
    let mut writes = Vec::new();
    let mut page_bytes = 0;
    while let Some((key, _)) = cursor.get_entry() {
        let bucket = get_bucket(decode_change_key(key).or_abort(db.path()).1);
        let mut changes = read_bucket(&mut cursor, bucket, range);
        changes.retain(|(commit_ts, _)| from < *commit_ts && *commit_ts <= to);
        changes.sort_unstable();
        for txn_changes in changes.chunk_by(|left, right| left.0 == right.0) {
            let write = read_write(db, txn_changes);
            let commit_ts = write.commit_ts;
            page_bytes += write.count_bytes();
            writes.push(Arc::new(write));
            if page_bytes > byte_limit {
                return ChangePage { writes, to: commit_ts };
            }
        }
        cursor.advance_to(&encode_bucket_prefix(bucket + 1));
    }
    ChangePage { writes, to }
}

fn read_bucket(cursor: &mut Cursor, bucket: u64, range: &KeyRange) -> Vec<(Timestamp, Key)> {
    let (start, end) = encode_bounds(&encode_bucket_prefix(bucket), range);
    cursor.advance_to(&start);
    let mut changes = Vec::new();
    while let Some((key, _)) = cursor.get_entry().filter(|(key, _)| **key < *end) {
        let (user_key, commit_ts) = decode_change_key(key).or_abort(cursor.directory);
        changes.push((commit_ts, user_key));
        cursor.iterator.next();
    }
    changes
}

/// Joins the versions that `changes` names, which are of one transaction and sorted by key.
fn read_write(db: &DB, changes: &[(Timestamp, Key)]) -> CommittedWrite {
    let parts = changes.iter().map(|(commit_ts, key)| {
        let version = db.get_pinned(encode_version_key(key, *commit_ts)).or_abort(db.path());
        let version = version.ok_or(FormatError("change index: an entry has no version"));
        version
            .and_then(|version| decode_write(key.clone(), *commit_ts, &version))
            .or_abort(db.path())
    });
    let joined = parts.reduce(|mut write, part| {
        write.mutations.extend(part.mutations);
        write
    });
    joined.expect("changes is not empty")
}
