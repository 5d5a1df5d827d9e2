//! The committed entries that precede those in memory, and that the host keeps on disk.

use torpor_proto::raft::LogPosition;
use torpor_proto::{LogIndex, Term};

/// Asks the host for about `byte_limit` of the stored entries from `first_index` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadRequest {
    pub first_index: LogIndex,
    pub byte_limit: usize,
}

pub(crate) struct StoredPrefix {
    /// The position before the first stored entry, and then the last position of each term.
    pub term_ends: Vec<LogPosition>,
    pub request: Option<ReadRequest>,
}

impl StoredPrefix {
    pub fn find_term(&self, index: LogIndex) -> Option<Term> {
        let end = self.term_ends.get(self.term_ends.partition_point(|end| end.index < index))?;
        (index >= self.term_ends[0].index).then_some(end.term)
    }

    /// Keeps the request of the follower that is least behind, since a commit may wait for that one.
    pub fn record_request(&mut self, request: ReadRequest) {
        if self.request.is_none_or(|it| it.first_index < request.first_index) {
            self.request = Some(request);
        }
    }
}
