//! The Raft entries that a worker's replicas keep on disk, as pages in the engine.
//!
//! The write-ahead log is truncated every few seconds, and most entries are never read again. So an
//! entry is stored only if it must leave memory while it is still needed:
//!
//! - by a follower that is behind. Such a log is an optimization, and yields to its budget and to a
//!   full disk. A restart discards it.
//! - by a [log-only](crate::lifecycle) replica, or by the third voter beside one. Such a log is
//!   *pinned*: the region's record names its pages, and only the disk bounds it.
//!
//! Only committed entries are stored, so a page never changes.

mod pages;
mod reads;
mod retention;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use torpor_engine::{FlushBacklog, LogPageId};
use torpor_proto::{LogIndex, RegionId, codec};
use torpor_raft::{RaftGroup, ReadRequest};

use self::pages::Page;
pub(crate) use self::pages::{LogRead, LogReadResult, ReadPurpose, StoredLog, read_page};
use self::reads::ReadQueue;
pub(crate) use self::retention::trim_log;
use crate::Counter;
use crate::worker::{Environment, Output};

const PAGE_BYTES: usize = 256 << 10;
/// What one worker stores in a round, unless its memory is exhausted. More could fill the engine's buffer.
const WRITTEN_BYTES_PER_ROUND: usize = 4 << 20;

struct OwnedLog {
    log: StoredLog,
    is_pinned: bool,
    /// A region record may name some of the pages.
    is_recorded: bool,
}

#[derive(Default)]
pub(crate) struct StoredLogs {
    /// None is empty. That of an awake replica ends where its entries in memory start.
    logs: BTreeMap<RegionId, OwnedLog>,
    total_cost: usize,
    write_quota_bytes: usize,
    /// The released pages that a region record may name.
    retired_pages: Vec<LogPageId>,
    /// Those whose records the running checkpoint replaces.
    checkpointed_pages: Vec<LogPageId>,
    /// The regions whose records name `retired_pages`.
    outdated_records: BTreeSet<RegionId>,
    reads: ReadQueue,
}

impl StoredLogs {
    pub fn find_log(&self, region: RegionId) -> Option<&StoredLog> {
        Some(&self.logs.get(&region)?.log)
    }

    pub fn get_cost(&self, region: RegionId) -> usize {
        self.find_log(region).map_or(0, StoredLog::get_cost)
    }

    /// Takes the log that the region's record names.
    pub fn load_log(&mut self, region: RegionId, log: StoredLog) {
        self.total_cost += log.get_cost();
        self.logs.insert(region, OwnedLog { log, is_pinned: true, is_recorded: true });
    }

    /// Returns the regions whose logs exceed the budget. A snapshot costs about the same whatever it
    /// replaces, so those are the largest.
    fn start_round(&mut self, env: &Environment) -> Vec<RegionId> {
        if env.is_retry_round {
            let backlog = env.engine.get_flush_backlog();
            let has_room = matches!(backlog, FlushBacklog::Small | FlushBacklog::Moderate);
            self.write_quota_bytes = if has_room { WRITTEN_BYTES_PER_ROUND } else { 0 };
            self.reads.start_round();
        }
        let budget = get_budget(env);
        if self.total_cost <= budget {
            return Vec::new();
        }
        let unpinned = self.logs.iter().filter(|(_, it)| !it.is_pinned);
        let mut costs = Vec::from_iter(unpinned.map(|(region, it)| (it.log.get_cost(), *region)));
        costs.sort_unstable();
        let mut kept_cost = 0;
        let evicted = costs.into_iter().skip_while(|(cost, _)| {
            kept_cost += cost;
            kept_cost <= budget / 8 * 7
        });
        evicted.map(|(_, region)| region).collect()
    }

    fn set_pinned(&mut self, region: RegionId, is_pinned: bool) {
        self.logs.entry(region).and_modify(|it| it.is_pinned = is_pinned);
    }

    /// Moves the entries of `group` up to `index` to the engine, within the round's quota unless
    /// `is_forced`. At least `empty_entry_count` entries before the group's log are empty.
    fn store_entries(
        &mut self,
        (region, group): (RegionId, &mut RaftGroup),
        index: LogIndex,
        is_forced: bool,
        empty_entry_count: u8,
        output: &mut Output,
    ) {
        let previous_base = group.get_tail_base();
        while (is_forced || self.write_quota_bytes > 0)
            && let taken = group.take_oldest_entries(index, PAGE_BYTES)
            && !taken.entries.is_empty()
        {
            let (query, bytes) = (output.take_query_id(), codec::encode(&taken));
            let id = LogPageId(u128::from(query.incarnation) << 64 | u128::from(query.sequence));
            let page = Page { id, last: taken.get_last_position(), byte_count: bytes.len() };
            let owned = self.logs.entry(region).or_insert_with(|| {
                let log = StoredLog::new(taken.base, empty_entry_count);
                OwnedLog { log, is_pinned: false, is_recorded: false }
            });
            owned.log.push_page(page);
            self.total_cost += page.get_cost();
            self.write_quota_bytes = self.write_quota_bytes.saturating_sub(page.byte_count);
            output.counters.increment(Counter::LogPagesStored);
            output.engine_batch.log_pages.push((id, Some(bytes.into())));
        }
        if group.get_tail_base() != previous_base {
            group.set_stored_terms(self.logs[&region].log.list_term_ends());
        }
    }

    /// Deletes the region's pages that end at or below `index`. `group` is that of an awake replica.
    fn release_pages(
        &mut self,
        (region, group): (RegionId, Option<&mut RaftGroup>),
        index: LogIndex,
        output: &mut Output,
    ) {
        let Some(OwnedLog { log, is_recorded, .. }) = self.logs.get_mut(&region) else { return };
        let previous_start = log.get_start();
        while let Some(page) = log.pop_page_through(index) {
            self.total_cost -= page.get_cost();
            if *is_recorded {
                self.retired_pages.push(page.id);
                self.outdated_records.insert(region);
            } else {
                output.engine_batch.log_pages.push((page.id, None));
            }
        }
        let is_empty = log.get_cost() == 0;
        if let Some(group) = group.filter(|_| log.get_start() != previous_start) {
            group.set_stored_terms(if is_empty { Vec::new() } else { log.list_term_ends() });
        }
        if is_empty {
            self.logs.remove(&region);
        }
    }

    /// For a replica that has no Raft group, or whose group has replaced its log.
    pub fn release_log(&mut self, region: RegionId, output: &mut Output) {
        self.release_pages((region, None), LogIndex(u64::MAX), output);
    }

    /// Returns the task that reads the requested entries.
    pub fn create_read(
        &self,
        region: RegionId,
        request: ReadRequest,
        purpose: ReadPurpose,
    ) -> LogRead {
        let pages = self.find_log(region).map_or_else(Vec::new, |log| log.select_pages(request));
        LogRead { region, purpose, first_index: request.first_index, pages }
    }

    pub fn has_retired_pages(&self) -> bool {
        !self.retired_pages.is_empty()
    }

    /// Returns the regions whose records this checkpoint must replace.
    pub fn start_checkpoint(&mut self) -> BTreeSet<RegionId> {
        self.checkpointed_pages.append(&mut self.retired_pages);
        mem::take(&mut self.outdated_records)
    }

    /// Returns the region's log for its record. From now on, its pages outlast that record.
    pub fn record_log(&mut self, region: RegionId) -> Option<StoredLog> {
        let owned = self.logs.get_mut(&region)?;
        owned.is_recorded = true;
        Some(owned.log.clone())
    }

    pub fn finish_checkpoint(&mut self, output: &mut Output) {
        output
            .engine_batch
            .log_pages
            .extend(self.checkpointed_pages.drain(..).map(|id| (id, None)));
    }
}

/// Returns the limit of the worker's logs that are not pinned.
fn get_budget(env: &Environment) -> usize {
    if env.liveness.disk_state.is_full() { 0 } else { env.config.tuning.max_stored_log_bytes }
}
