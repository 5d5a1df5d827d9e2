//! Looks up the sizes of a region's deleted rows, which its log entries do not hold.

use torpor_proto::feed::Shard;
use torpor_proto::{KeyRange, Timestamp};

use super::measurement::ASSUMED_ROW_BYTES;
use crate::read::check_history;
use torpor_engine::Engine;

const CHANGE_PAGE_BYTES: usize = 1 << 20;

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct DeletedRows {
    pub key_count: u64,
    pub byte_count: u64,
}

impl DeletedRows {
    pub fn are_large(&self) -> bool {
        self.byte_count > ASSUMED_ROW_BYTES * self.key_count
    }
}

/// Counts the deletions in `(from_ts, to_ts]`, at a cost that follows the number of changes. Returns
/// `None` if that history has been collected.
pub(super) fn measure_deleted_rows(
    engine: &dyn Engine,
    range: &KeyRange,
    from_ts: Timestamp,
    to_ts: Timestamp,
) -> Option<DeletedRows> {
    let (mut rows, mut position) = (DeletedRows::default(), from_ts);
    check_history(engine, from_ts, [range]).ok()?;
    while position < to_ts {
        let page = engine.read_changes(range, Shard::ALL, position, to_ts, CHANGE_PAGE_BYTES);
        for write in &page.writes {
            for key in write.mutations.iter().filter(|it| it.value().is_none()).map(|it| it.key()) {
                let value = engine.get(key, write.commit_ts.previous()).and_then(|it| it.value);
                rows.key_count += 1;
                rows.byte_count += value.map_or(0, |value| (key.len() + value.len()) as u64);
            }
        }
        position = page.to;
    }
    check_history(engine, from_ts, [range]).ok().map(|()| rows)
}
