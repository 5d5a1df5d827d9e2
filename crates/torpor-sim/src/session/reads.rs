//! Recorded gets and scans.

use std::time::Duration;

use torpor_proto::keys::get_successor;
use torpor_proto::read::Row;
use torpor_proto::{Error, Key, KeyRange, Timestamp};
use torpor_routing::{Freshness, GetResult, MultiGetResult, Network, ReadOptions, Scan, ScanPage};

use super::Session;
use crate::history::{Moment, ObservedRow, ReadExpectation, ReadRecord};
use crate::regions::get_voter_stores;

/// The time after a fault of a member or a store within which timestamps follow the clock again.
const CLOCK_RECOVERY_DURATION: Duration = Duration::from_secs(1);

/// A read that has begun.
pub(super) struct Invocation {
    moment: Moment,
    expectation: ReadExpectation,
    newest_issued_ts: Timestamp,
}

impl<N: Network> Session<N> {
    pub async fn get(&self, key: Key, options: ReadOptions) -> Result<GetResult, Error> {
        let invocation = self.invoke_read(options.freshness);
        let spans = vec![KeyRange::from_key(&key)];
        let result = self.router.get(key, options, self.timeout).await?;
        assert!(options.store.is_none_or(|store| store == result.store), "{result:?}, {options:?}");
        self.complete_read(invocation, spans, false, observe_rows(&result.row), result.read_ts);
        Ok(result)
    }

    /// `keys` are strictly ascending.
    pub async fn get_many(
        &self,
        keys: &[Key],
        options: ReadOptions,
    ) -> Result<MultiGetResult, Error> {
        let invocation = self.invoke_read(options.freshness);
        let response = self.router.get_many(keys, options, self.timeout).await?;
        let spans = keys.iter().map(|key| KeyRange::from_key(key)).collect();
        let rows = observe_rows(response.results.iter().filter_map(|result| result.row.as_ref()));
        self.complete_read(invocation, spans, false, rows, Some(response.read_ts));
        Ok(response)
    }

    pub async fn scan_page(&self, scan: Scan, options: ReadOptions) -> Result<ScanPage, Error> {
        let invocation = self.invoke_read(options.freshness);
        let page = self.router.scan(scan.clone(), options, self.timeout).await?;
        assert!(
            page.rows.len() <= scan.row_limit as usize,
            "{page:?} exceeds the limit of {scan:?}"
        );
        let KeyRange { start, end } = scan.range;
        let covered = match &page.remaining {
            None => KeyRange::new(start, end),
            Some(remaining) if scan.is_reverse => KeyRange::new(remaining.end.clone(), end),
            Some(remaining) => KeyRange::new(start, remaining.start.clone()),
        };
        let rows = observe_rows(page.rows.iter().map(|found| &found.row));
        self.complete_read(invocation, vec![covered], scan.is_reverse, rows, Some(page.read_ts));
        Ok(page)
    }

    /// Reads the whole range in one snapshot, in pages of `scan.row_limit` rows.
    pub async fn scan_all(
        &self,
        mut scan: Scan,
        mut options: ReadOptions,
    ) -> Result<Vec<Row>, Error> {
        let mut rows = Vec::new();
        loop {
            let page = self.scan_page(scan.clone(), options).await?;
            rows.extend(page.rows.into_iter().map(|found| found.row));
            let Some(remaining) = page.remaining else { return Ok(rows) };
            (scan.range, options.freshness) = (remaining, Freshness::At(page.read_ts));
        }
    }

    pub(super) fn invoke_read(&self, freshness: Freshness) -> Invocation {
        let expectation = match freshness {
            Freshness::Fresh | Freshness::FreshSnapshot => ReadExpectation::Fresh,
            Freshness::At(read_ts) => ReadExpectation::At(read_ts),
            Freshness::MaxStaleness(staleness) => {
                let unix_ms = self.router.get_network().get_unix_ms();
                ReadExpectation::NotBefore(
                    Timestamp::from_physical_ms(unix_ms).saturating_sub(staleness),
                )
            }
        };
        let newest_issued_ts = self.recorder.history.borrow().newest_issued_ts;
        Invocation { moment: self.recorder.take_moment(), expectation, newest_issued_ts }
    }

    pub(super) fn complete_read(
        &self,
        invocation: Invocation,
        spans: Vec<KeyRange>,
        is_reverse: bool,
        rows: Vec<ObservedRow>,
        read_ts: Option<Timestamp>,
    ) {
        let mut history = self.recorder.history.borrow_mut();
        let may_lag_clock = || {
            let start = invocation.moment.time - CLOCK_RECOVERY_DURATION;
            let connectivity = history.timeline.get_throughout(start, self.recorder.now.get());
            let members = connectivity.members.get_nodes();
            // While a member receives a snapshot, stores certify the bound of the timestamps.
            let regions = history.regions.list_current();
            let servers = regions.iter().fold(members, |nodes, it| nodes | get_voter_stores(it));
            !connectivity.is_clique(servers)
                || !connectivity.correct_clocks.contains_all(members | self.node)
        };
        // The bound can be above every issued timestamp. Then only a fresh snapshot qualifies.
        let expectation = match invocation.expectation {
            ReadExpectation::NotBefore(min_ts)
                if read_ts < Some(min_ts)
                    && read_ts > Some(invocation.newest_issued_ts)
                    && may_lag_clock() =>
            {
                ReadExpectation::Fresh
            }
            expectation => expectation,
        };
        history.reads.push(ReadRecord {
            invoked: invocation.moment,
            completed: self.recorder.take_moment(),
            spans,
            is_reverse,
            rows,
            read_ts,
            expectation,
        });
    }
}

/// Returns the part of the scan's range on which a result that ends with `last_key` depends.
pub(super) fn cut_at_last_key(scan: &Scan, last_key: &Key) -> KeyRange {
    if scan.is_reverse {
        KeyRange::new(last_key.clone(), scan.range.end.clone())
    } else {
        KeyRange::new(scan.range.start.clone(), get_successor(last_key))
    }
}

pub(super) fn observe_rows<'a>(rows: impl IntoIterator<Item = &'a Row>) -> Vec<ObservedRow> {
    rows.into_iter().map(ObservedRow::from).collect()
}
