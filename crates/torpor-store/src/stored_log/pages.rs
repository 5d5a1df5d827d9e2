//! The index of one replica's stored entries, and the task that reads them.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use torpor_engine::{Engine, LogPageId};
use torpor_proto::message::QueryId;
use torpor_proto::raft::LogPosition;
use torpor_proto::region::Peer;
use torpor_proto::{LogIndex, RegionId, codec};
use torpor_raft::{AppliedEntries, ReadRequest};

/// A page counts as at least this size. That bounds the memory of the index, and the seeks of a read.
const MIN_PAGE_COST: usize = 4 << 10;

/// Consecutive entries of one term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Page {
    pub id: LogPageId,
    pub last: LogPosition,
    pub byte_count: usize,
}

impl Page {
    pub fn get_cost(&self) -> usize {
        self.byte_count.max(MIN_PAGE_COST)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredLog {
    /// The position before the first page.
    start: LogPosition,
    /// At least this many entries up to `start` are empty.
    empty_entry_count: u8,
    pages: VecDeque<Page>,
    cost: usize,
}

impl StoredLog {
    pub(super) fn new(start: LogPosition, empty_entry_count: u8) -> Self {
        Self { start, empty_entry_count, pages: VecDeque::with_capacity(1), cost: 0 }
    }

    pub fn get_start(&self) -> LogPosition {
        self.start
    }

    pub fn get_end(&self) -> LogPosition {
        self.pages.back().map_or(self.start, |page| page.last)
    }

    pub fn get_empty_entry_count(&self) -> u8 {
        self.empty_entry_count
    }

    pub fn get_cost(&self) -> usize {
        self.cost
    }

    /// Returns the argument of [`torpor_raft::RaftGroup::set_stored_terms`].
    pub fn list_term_ends(&self) -> Vec<LogPosition> {
        let (mut ends, mut offset) = (vec![self.start], 0);
        while let Some(page) = self.pages.get(offset) {
            offset = self.pages.partition_point(|it| it.last.term <= page.last.term);
            ends.push(self.pages[offset - 1].last);
        }
        ends
    }

    pub fn list_page_ids(&self) -> impl Iterator<Item = LogPageId> {
        self.pages.iter().map(|page| page.id)
    }

    pub(super) fn push_page(&mut self, page: Page) {
        self.cost += page.get_cost();
        self.pages.push_back(page);
    }

    pub(super) fn pop_page_through(&mut self, index: LogIndex) -> Option<Page> {
        let page = self.pages.pop_front_if(|page| page.last.index <= index)?;
        (self.start, self.empty_entry_count) = (page.last, 0);
        self.cost -= page.get_cost();
        Some(page)
    }

    /// Returns no page unless the requested entry is stored.
    pub(super) fn select_pages(&self, request: ReadRequest) -> Vec<Page> {
        let offset = self.pages.partition_point(|page| page.last.index < request.first_index);
        let mut cost = 0;
        let pages = self.pages.range(offset..).take_while(|page| {
            let has_room = cost < request.byte_limit;
            cost += page.get_cost();
            has_room && request.first_index > self.start.index
        });
        pages.copied().collect()
    }
}

/// What a read is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadPurpose {
    /// A leader's appends.
    Append,
    /// A log-only replica's entries for this candidate.
    Suffix(Peer),
    /// The last step of a log-only replica's pull.
    Replay(QueryId),
}

pub(crate) struct LogRead {
    pub(super) region: RegionId,
    pub(super) purpose: ReadPurpose,
    pub(super) first_index: LogIndex,
    pub(super) pages: Vec<Page>,
}

#[derive(Debug)]
pub(crate) struct LogReadResult {
    pub region: RegionId,
    pub purpose: ReadPurpose,
    /// Starts at the requested entry. `None` if a page has been deleted since the request.
    pub loaded: Option<AppliedEntries>,
}

/// It blocks.
pub(crate) fn read_page(engine: &dyn Engine, id: LogPageId) -> Option<AppliedEntries> {
    let page = codec::decode_shared(&engine.read_log_page(id)?);
    Some(page.unwrap_or_else(|error| panic!("{id:?} is corrupt: {error}")))
}

impl LogRead {
    pub fn run(self, engine: &dyn Engine) -> LogReadResult {
        LogReadResult {
            region: self.region,
            purpose: self.purpose,
            loaded: self.read_entries(engine),
        }
    }

    fn read_entries(&self, engine: &dyn Engine) -> Option<AppliedEntries> {
        let (first_page, later_pages) = self.pages.split_first()?;
        let mut loaded = read_page(engine, first_page.id)?;
        let index = LogIndex(self.first_index.0 - 1);
        if index > loaded.base.index {
            loaded.entries.drain(..(index.0 - loaded.base.index.0) as usize);
            loaded.base = LogPosition { index, term: first_page.last.term };
        }
        for page in later_pages {
            loaded.entries.extend(read_page(engine, page.id)?.entries);
        }
        Some(loaded)
    }
}
