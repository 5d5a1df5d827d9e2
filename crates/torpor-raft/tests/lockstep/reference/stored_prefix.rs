//! The committed entries that precede the tail, and that the host keeps on disk.

use std::cell::Cell;

use torpor_proto::raft::{Entry, LogPosition};
use torpor_proto::{LogIndex, Term};

use torpor_raft::{AppliedEntries, ReadRequest};

pub(crate) struct StoredPrefix {
    pub term_ends: Vec<LogPosition>,
    pub loaded: AppliedEntries,
    pub request: Cell<Option<ReadRequest>>,
}

impl StoredPrefix {
    pub fn find_term(&self, index: LogIndex) -> Option<Term> {
        let end = self.term_ends.get(self.term_ends.partition_point(|end| end.index < index))?;
        (index >= self.term_ends[0].index).then_some(end.term)
    }

    pub fn find_loaded_entries(&self, request: ReadRequest) -> Option<&[Entry]> {
        let offset = request.first_index.0.checked_sub(self.loaded.base.index.0 + 1);
        let entries = offset.and_then(|offset| self.loaded.entries.get(offset as usize..));
        let entries = entries.filter(|entries| !entries.is_empty());
        // The follower that is least behind is the one that a commit may wait for.
        if entries.is_none()
            && self.request.get().is_none_or(|it| it.first_index < request.first_index)
        {
            self.request.set(Some(request));
        }
        entries
    }
}
