//! The previous states of the named feeds and the settings, for as long as the stores keep the changes of
//! that time. A change log that is behind, or an incremental backup, reads them later.

use std::collections::VecDeque;
use std::sync::Arc;

use torpor_proto::Timestamp;
use torpor_proto::catalog_change::{CatalogChange, CatalogChanges, CatalogEntry};
use torpor_proto::codec::count_encoded_bytes;

/// Tens of thousands of ordinary changes. All of them fit in one message.
const MAX_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct CatalogHistory {
    complete_ts: Timestamp,
    /// Ascending by `received_ts`.
    changes: VecDeque<Arc<CatalogChange>>,
    byte_count: usize,
}

impl CatalogHistory {
    pub fn record_change(&mut self, received_ts: Timestamp, previous: CatalogEntry) {
        let received_ts =
            self.changes.back().map_or(received_ts, |it| it.received_ts.max(received_ts));
        self.push_change(Arc::new(CatalogChange { received_ts, previous }));
        while self.byte_count > MAX_BYTES {
            self.drop_oldest_change();
        }
    }

    /// Changes that were received below `complete_ts` may not have been recorded.
    pub fn raise_complete_ts(&mut self, complete_ts: Timestamp) {
        self.complete_ts = self.complete_ts.max(complete_ts);
    }

    pub fn drop_changes_below(&mut self, history_ts: Timestamp) {
        while self.changes.front().is_some_and(|change| change.received_ts < history_ts) {
            self.drop_oldest_change();
        }
    }

    pub fn list_changes(&self, from_ts: Timestamp) -> CatalogChanges {
        let first_index = self.changes.partition_point(|change| change.received_ts < from_ts);
        let changes = self.changes.range(first_index..).cloned().collect();
        CatalogChanges { complete_ts: self.complete_ts, changes }
    }

    /// Appends a part of an image.
    pub fn load_changes(&mut self, part: CatalogChanges) {
        self.raise_complete_ts(part.complete_ts);
        part.changes.into_iter().for_each(|change| self.push_change(change));
    }

    fn push_change(&mut self, change: Arc<CatalogChange>) {
        self.byte_count += count_encoded_bytes(&change);
        self.changes.push_back(change);
    }

    fn drop_oldest_change(&mut self) {
        let change = self.changes.pop_front().expect("the caller has found a change");
        self.byte_count -= count_encoded_bytes(&change);
        self.raise_complete_ts(change.received_ts.next());
    }
}
