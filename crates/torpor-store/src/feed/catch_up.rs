//! The part of a frame that needs the engine: changes that are no longer in memory, and old values.

use std::sync::Arc;

use torpor_flow::WriteInterner;
use torpor_proto::feed::{FeedBatch, SubscriptionId};
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Error, KeyRange, RegionId, Timestamp};

use super::old_values::{OldValueCache, WriteWithOldValues, read_old_values};
use super::selection::Selection;
use crate::io::Token;
use torpor_engine::{ChangePage, Engine, MAX_CHANGE_PAGE_STEPS};

/// The most regions in one task, so that a frame is not delayed by many small reads.
pub(super) const MAX_CATCH_UP_REGIONS: usize = 1024;
/// A larger value is still one get, so its other bytes count only against the frame's limit.
const MAX_COUNTED_MUTATION_BYTES: usize = 32 << 10;

/// One region's interval `(from, to]`, which is at or below its resolved timestamp.
#[derive(Debug)]
pub(super) struct Interval {
    pub region: RegionId,
    pub range: KeyRange,
    pub from: Timestamp,
    pub to: Timestamp,
    /// The region has no write above this timestamp in the interval.
    pub newest_commit_ts: Timestamp,
    /// The selected writes, if they were in memory and lack only their old values.
    pub recent_writes: Option<Vec<Arc<CommittedWrite>>>,
}

#[derive(Debug)]
pub(crate) struct CatchUp {
    pub subscription: SubscriptionId,
    pub(super) token: Token,
    pub(super) selection: Arc<Selection>,
    pub(super) intervals: Vec<Interval>,
    pub(super) byte_limit: usize,
    /// Bounds the time of the task. Unlike `byte_limit`, it counts only a part of a large value.
    pub(super) max_read_bytes: usize,
    pub is_live: bool,
    pub(super) old_value_cache: Option<Arc<OldValueCache>>,
    pub(super) write_interner: Arc<WriteInterner<CommittedWrite>>,
}

#[derive(Debug)]
pub(crate) struct CatchUpResult {
    pub(super) subscription: SubscriptionId,
    pub(super) token: Token,
    pub(super) batches: Vec<FeedBatch>,
    pub(super) dropped: Vec<(RegionId, Error)>,
    pub(super) has_more: bool,
    pub(super) byte_count: usize,
    pub(super) incomplete_commits: Vec<Timestamp>,
}

impl CatchUp {
    pub fn run(self, engine: &dyn Engine) -> CatchUpResult {
        let mut result = CatchUpResult {
            subscription: self.subscription,
            token: self.token,
            batches: Vec::new(),
            dropped: Vec::new(),
            has_more: false,
            byte_count: 0,
            incomplete_commits: Vec::new(),
        };
        let mut reader = Reader {
            engine,
            selection: &self.selection,
            old_value_cache: self.old_value_cache.as_deref(),
            remaining_bytes: self.byte_limit.min(self.max_read_bytes),
            incomplete_commits: &mut result.incomplete_commits,
        };
        let mut step_count = 0;
        for interval in self.intervals {
            if reader.remaining_bytes == 0
                || step_count >= MAX_CHANGE_PAGE_STEPS
                || result.byte_count >= self.byte_limit
            {
                result.has_more = true;
                break;
            }
            let Interval { region, from, to, .. } = interval;
            let range = interval.range.clone();
            let mut page = reader.read_interval(interval);
            page.writes.iter_mut().for_each(|write| self.write_interner.deduplicate_write(write));
            step_count += page.step_count;
            result.byte_count += count_page_bytes(&page);
            match self.selection.check_history(&range, from, engine) {
                Ok(()) => {
                    result.has_more |= page.to < to;
                    result.batches.push(FeedBatch {
                        region,
                        from,
                        to: page.to,
                        writes: page.writes,
                    });
                }
                Err(error) => result.dropped.push((region, error)),
            }
        }
        result
    }
}

fn count_page_bytes(page: &ChangePage) -> usize {
    page.writes.iter().map(|write| write.count_bytes()).sum()
}

struct Reader<'a> {
    engine: &'a dyn Engine,
    selection: &'a Selection,
    old_value_cache: Option<&'a OldValueCache>,
    remaining_bytes: usize,
    incomplete_commits: &'a mut Vec<Timestamp>,
}

impl Reader<'_> {
    /// Returns a non-empty first part of `interval`.
    fn read_interval(&mut self, mut interval: Interval) -> ChangePage {
        let byte_limit = self.remaining_bytes;
        let mut page = match interval.recent_writes.take() {
            Some(writes) => ChangePage { writes, to: interval.to, step_count: 0 },
            None => self.read_changes(&interval),
        };
        if self.selection.filter.has_old_values {
            let byte_count = self.add_old_values(&mut page, byte_limit);
            self.remaining_bytes = self.remaining_bytes.min(byte_limit.saturating_sub(byte_count));
        }
        page
    }

    /// Writes that are read and then left out also count, which bounds the time of the task.
    fn read_changes(&mut self, interval: &Interval) -> ChangePage {
        let Interval { ref range, from, to, newest_commit_ts, .. } = *interval;
        let (shard, last_ts) = (self.selection.filter.shard, to.min(newest_commit_ts));
        let page = self.engine.read_changes(range, shard, from, last_ts, self.remaining_bytes);
        let mutations = page.writes.iter().flat_map(|write| &write.mutations);
        let excess_sizes =
            mutations.map(|it| it.count_bytes().saturating_sub(MAX_COUNTED_MUTATION_BYTES));
        let page_bytes = count_page_bytes(&page) - excess_sizes.sum::<usize>();
        self.remaining_bytes = self.remaining_bytes.saturating_sub(page_bytes);
        let writes = self.selection.select_writes(page.writes.iter().cloned(), range);
        ChangePage { writes, to: if page.to < last_ts { page.to } else { to }, ..page }
    }

    /// Ends `page` at the write that takes it past `byte_limit`. Returns its size.
    fn add_old_values(&mut self, page: &mut ChangePage, byte_limit: usize) -> usize {
        let mut byte_count = 0;
        for index in 0..page.writes.len() {
            if byte_count >= byte_limit {
                page.to = page.writes[index].commit_ts.previous();
                page.writes.truncate(index);
                break;
            }
            let WriteWithOldValues { write, is_complete } = match self.old_value_cache {
                Some(cache) => cache.get_or_read(&page.writes[index], self.engine),
                None => read_old_values(&page.writes[index], self.engine),
            };
            if !is_complete {
                self.incomplete_commits.push(write.commit_ts);
            }
            byte_count += write.count_bytes();
            page.writes[index] = write;
        }
        byte_count
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::feed::FeedFilter;
    use torpor_proto::placement::GcSafePoint;
    use torpor_proto::txn::Mutation;

    use super::*;
    use torpor_engine::{MemoryEngine, WriteBatch};

    /// One key is written at timestamps 10, 20 and 30, each time with the timestamp as its value.
    fn create_engine() -> MemoryEngine {
        let writes = [10, 20, 30].map(|ts: u64| {
            let mutations = vec![Mutation::Put { key: "k".into(), value: ts.to_string().into() }];
            Arc::new(CommittedWrite::new(Timestamp(ts), Default::default(), mutations))
        });
        let engine = MemoryEngine::default();
        engine.write(WriteBatch { writes: writes.into(), ..WriteBatch::default() });
        engine
    }

    fn read_old_values(engine: &MemoryEngine, from: u64, byte_limit: usize) -> CatchUpResult {
        let (range, shard, to) = (KeyRange::default(), Default::default(), Timestamp(40));
        let page = create_engine().read_changes(&range, shard, Timestamp(from), to, usize::MAX);
        run_catch_up(engine, page.writes, from, byte_limit)
    }

    /// Reads `(from, 40]` with old values, for `writes` that a replica still has in memory.
    fn run_catch_up(
        engine: &MemoryEngine,
        writes: Vec<Arc<CommittedWrite>>,
        from: u64,
        byte_limit: usize,
    ) -> CatchUpResult {
        let (range, from, to) = (KeyRange::default(), Timestamp(from), Timestamp(40));
        let filter = FeedFilter { has_old_values: true, ..FeedFilter::default() };
        let selection = Arc::new(Selection { ranges: vec![range.clone()], filter });
        let (region, recent_writes) = (RegionId(1), Some(writes));
        let intervals =
            vec![Interval { region, range, from, to, newest_commit_ts: to, recent_writes }];
        let (subscription, token) = (SubscriptionId(1), Token(1));
        CatchUp {
            subscription,
            token,
            selection,
            intervals,
            byte_limit,
            max_read_bytes: usize::MAX,
            is_live: false,
            old_value_cache: None,
            write_interner: Arc::default(),
        }
        .run(engine)
    }

    fn list_old_values(result: &CatchUpResult) -> Vec<Option<&[u8]>> {
        let writes = result.batches[0].writes.iter();
        writes.map(|write| write.get_old_value(b"k").map(|value| &value[..])).collect()
    }

    #[test]
    fn old_value_at_the_gc_safe_point_is_read_and_one_below_it_is_refused() {
        let engine = create_engine();
        let history_ts = Timestamp(25);
        engine.raise_gc_safe_point(GcSafePoint { history_ts, first_try_ms: 0 });
        assert_eq!(list_old_values(&read_old_values(&engine, 25, 1 << 20)), [Some(&b"20"[..])]);
        let result = read_old_values(&engine, 15, 1 << 20);
        assert!(result.batches.is_empty());
        assert!(matches!(result.dropped[..], [(_, Error::TooOld(_))]));
    }

    #[test]
    fn write_that_lacks_old_values_is_reported_as_incomplete() {
        let engine = MemoryEngine::default();
        let writes = [10, 20].map(|ts| {
            let puts = ["a", "b", "c", "d", "e"]
                .map(|key| Mutation::Put { key: key.into(), value: vec![0; 1 << 20].into() });
            Arc::new(CommittedWrite::new(Timestamp(ts), Default::default(), puts.into()))
        });
        engine.write(WriteBatch { writes: writes.to_vec(), ..WriteBatch::default() });
        let result = run_catch_up(&engine, writes[1..].to_vec(), 10, 1);
        assert_eq!(result.incomplete_commits, [Timestamp(20)]);
        let write = &result.batches[0].writes[0];
        assert_eq!((write.mutations.len(), write.old_values.len()), (5, 4));
    }

    #[test]
    fn batch_that_exceeds_the_byte_limit_ends_below_its_first_omitted_write() {
        let result = read_old_values(&create_engine(), 0, 1);
        assert_eq!(list_old_values(&result), [None]);
        assert_eq!((result.batches[0].to, result.has_more), (Timestamp(19), true));
    }
}
