//! The replicated table of commit decisions.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_proto::Timestamp;
use torpor_proto::placement::Decision;
use torpor_proto::txn::AttemptId;

const MAX_PAGE_RECORDS: usize = 256;
const MAX_PAGES_PER_COLLECTION_STEP: usize = 64;
const MIN_ATTEMPT: AttemptId = AttemptId { begin_ts: Timestamp::ZERO, nonce: 0 };

/// One decision, in 24 bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct DecisionRecord {
    pub attempt: AttemptId,
    /// The commit timestamp, or zero for an abort, and the [`Self::FINALIZED`] flag.
    outcome: u64,
}

impl DecisionRecord {
    /// No timestamp sets this bit before the year 3084.
    const FINALIZED: u64 = 1 << 63;

    pub fn new_commit(attempt: AttemptId, commit_ts: Timestamp) -> Self {
        assert!((1..Self::FINALIZED).contains(&commit_ts.0), "commit_ts is {commit_ts}");
        Self { attempt, outcome: commit_ts.0 }
    }

    pub fn new_abort(attempt: AttemptId) -> Self {
        Self { attempt, outcome: 0 }
    }

    fn get_decision(&self) -> Decision {
        match self.outcome & !Self::FINALIZED {
            0 => Decision::Aborted,
            commit_ts => Decision::Committed(Timestamp(commit_ts)),
        }
    }

    fn is_unfinalized_commit(&self) -> bool {
        (1..Self::FINALIZED).contains(&self.outcome)
    }
}

/// Records in ascending order of attempt, with the lower bound of their attempts.
pub(crate) type DecisionPage = (AttemptId, Arc<Vec<DecisionRecord>>);

/// Pages are copied on write, so a clone costs one pointer per page.
///
/// Members drop records at their own pace. That is safe: only records below the GC safe point
/// are dropped, and no entry can add a record there.
#[derive(Clone)]
pub(crate) struct DecisionTable {
    /// Always has a page at [`MIN_ATTEMPT`].
    pages: BTreeMap<AttemptId, Arc<Vec<DecisionRecord>>>,
    gc_safe_point: Timestamp,
    /// The pages before the one that holds this attempt have no record that can be dropped.
    collection_cursor: AttemptId,
}

impl DecisionTable {
    pub fn new(gc_safe_point: Timestamp) -> Self {
        let pages = BTreeMap::from([(MIN_ATTEMPT, Arc::default())]);
        Self { pages, gc_safe_point, collection_cursor: MIN_ATTEMPT }
    }

    pub fn get_gc_safe_point(&self) -> Timestamp {
        self.gc_safe_point
    }

    pub fn advance_gc_safe_point(&mut self, gc_safe_point: Timestamp) {
        self.gc_safe_point = self.gc_safe_point.max(gc_safe_point);
    }

    /// Returns `None` if the attempt can still be decided.
    pub fn get_decision(&self, attempt: AttemptId) -> Option<Decision> {
        match self.find_record(attempt) {
            Some(record) => Some(record.get_decision()),
            None => (attempt.begin_ts < self.gc_safe_point).then_some(Decision::Expired),
        }
    }

    pub fn is_unfinalized_commit(&self, attempt: AttemptId) -> bool {
        self.find_record(attempt).is_some_and(DecisionRecord::is_unfinalized_commit)
    }

    /// Adds `record`, unless its attempt is decided or below the GC safe point.
    pub fn decide(&mut self, record: DecisionRecord) {
        if record.attempt.begin_ts < self.gc_safe_point {
            return;
        }
        let page = self.get_page_mut(record.attempt);
        let Err(index) = search_page(page, record.attempt) else { return };
        page.insert(index, record);
        if page.len() == MAX_PAGE_RECORDS {
            let upper_half = page.split_off(MAX_PAGE_RECORDS / 2);
            page.shrink_to_fit();
            self.pages.insert(upper_half[0].attempt, Arc::new(upper_half));
        }
    }

    /// Notes that no lock of a committed attempt is left, so that its record can be dropped.
    pub fn finalize(&mut self, attempt: AttemptId) {
        let is_below_point = attempt.begin_ts < self.gc_safe_point;
        let page = self.get_page_mut(attempt);
        let Ok(index) = search_page(page, attempt) else { return };
        if is_below_point {
            page.remove(index);
            self.merge_into_previous_page(self.get_page_start(attempt));
        } else {
            page[index].outcome |= DecisionRecord::FINALIZED;
        }
    }

    /// Drops the records of a bounded number of pages, and returns whether more can be dropped.
    /// The page that holds the GC safe point is left for later.
    pub fn collect_garbage(&mut self) -> bool {
        for _ in 0..MAX_PAGES_PER_COLLECTION_STEP {
            let cursor = self.collection_cursor;
            let mut later_pages = self.pages.range((Bound::Excluded(cursor), Bound::Unbounded));
            match later_pages.next() {
                Some((&next_start, _)) if next_start.begin_ts < self.gc_safe_point => {
                    let page = self.get_page_mut(cursor);
                    page.retain(DecisionRecord::is_unfinalized_commit);
                    page.shrink_to_fit();
                    self.merge_into_previous_page(self.get_page_start(cursor));
                    self.collection_cursor = next_start;
                }
                _ => return false,
            }
        }
        true
    }

    pub fn list_pages(&self) -> impl Iterator<Item = DecisionPage> {
        self.pages.iter().map(|(start, page)| (*start, page.clone()))
    }

    pub fn load_pages(&mut self, pages: Vec<DecisionPage>) {
        self.pages.extend(pages);
    }

    /// Merges a small page, unless the cursor has yet to reach it.
    fn merge_into_previous_page(&mut self, start: AttemptId) {
        let Some((&previous_start, previous)) = self.pages.range(..start).next_back() else {
            return;
        };
        let length = self.pages[&start].len();
        let is_small = length == 0 || previous.len() + length < MAX_PAGE_RECORDS / 2;
        if is_small && start <= self.collection_cursor {
            let page = self.pages.remove(&start).expect("start is the key of a page");
            self.get_page_mut(previous_start).extend_from_slice(&page);
        }
    }

    fn find_record(&self, attempt: AttemptId) -> Option<&DecisionRecord> {
        let (_, page) = self.pages.range(..=attempt).next_back()?;
        Some(&page[search_page(page, attempt).ok()?])
    }

    fn get_page_start(&self, attempt: AttemptId) -> AttemptId {
        *self.pages.range(..=attempt).next_back().expect("a page starts at MIN_ATTEMPT").0
    }

    fn get_page_mut(&mut self, attempt: AttemptId) -> &mut Vec<DecisionRecord> {
        let page = self.pages.range_mut(..=attempt).next_back();
        Arc::make_mut(page.expect("a page starts at MIN_ATTEMPT").1)
    }
}

fn search_page(page: &[DecisionRecord], attempt: AttemptId) -> Result<usize, usize> {
    page.binary_search_by_key(&attempt, |record| record.attempt)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_attempt(begin_ts: u64) -> AttemptId {
        AttemptId { begin_ts: Timestamp(begin_ts), nonce: 7 }
    }

    #[test]
    fn first_decision_wins_and_old_attempts_expire() {
        let mut table = DecisionTable::new(Timestamp(10));
        table.decide(DecisionRecord::new_abort(make_attempt(10)));
        table.decide(DecisionRecord::new_commit(make_attempt(10), Timestamp(50)));
        table.decide(DecisionRecord::new_commit(make_attempt(9), Timestamp(51)));
        assert_eq!(table.get_decision(make_attempt(10)), Some(Decision::Aborted));
        assert_eq!(table.get_decision(make_attempt(9)), Some(Decision::Expired));
        assert_eq!(table.get_decision(make_attempt(11)), None);
    }

    #[test]
    fn collection_keeps_unfinalized_commits_and_leaves_clones_intact() {
        let mut table = DecisionTable::new(Timestamp::ZERO);
        let get_commit = |index| Some(Decision::Committed(Timestamp(index + 1)));
        for index in (0..100_000).map(|index| index * 7919 % 100_000) {
            table.decide(DecisionRecord::new_commit(make_attempt(index), Timestamp(index + 1)));
            if index % 1000 != 0 {
                table.finalize(make_attempt(index));
            }
        }
        let clone = table.clone();
        table.advance_gc_safe_point(Timestamp(99_000));
        while table.collect_garbage() {}

        assert!(table.pages.len() < 16, "{} pages are left", table.pages.len());
        for index in (0..98_000).chain(99_000..100_000) {
            let is_kept = index % 1000 == 0 || index >= 99_000;
            let expected = if is_kept { get_commit(index) } else { Some(Decision::Expired) };
            assert_eq!(table.get_decision(make_attempt(index)), expected);
            assert_eq!(clone.get_decision(make_attempt(index)), get_commit(index));
        }
        table.finalize(make_attempt(5000));
        assert_eq!(table.get_decision(make_attempt(5000)), Some(Decision::Expired));
    }
}
