//! Each check accepts a correct history and rejects an incorrect one.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use torpor_proto::read::Row;
use torpor_proto::txn::Mutation;

use super::ViolationKind::*;
use super::*;
use crate::value::{Header, ValueEncoder, decode_value};
use crate::workload::Workload;

const ACCOUNTS: [RowIndex; 2] = [RowIndex(0), RowIndex(1)];
const HOT_SHIPMENT: RowIndex = RowIndex(3);
/// A warm row, so it is absent at first.
const SHIPMENT: RowIndex = RowIndex(30);

struct Fixture {
    checker: Arc<Checker>,
    feed: FeedChecker,
    encoder: ValueEncoder,
    sequence: u64,
}

impl Fixture {
    /// The feed starts at timestamp 1. Each hot range has one row, so there are three accounts.
    fn new() -> Self {
        let workload = Workload::parse("ranges.rows_per_hot_range = 1").unwrap();
        let key_space = Arc::new(KeySpace::new(&workload, 1000, 7, 1).unwrap());
        let checker = Arc::new(Checker::new(key_space, 0, 1));
        let feed = FeedChecker::new(checker.clone(), Timestamp(1));
        Self { checker, feed, encoder: ValueEncoder::new(&workload.values, 1), sequence: 0 }
    }

    fn build_row(&self, target: Target, header: Header) -> (Row, Checksum) {
        let key = self.checker.key_space.build_key(target);
        let (value, checksum) = self.encoder.encode(&key, &header, &mut SmallRng::seed_from_u64(1));
        (Row { key, value, commit_ts: Timestamp::ZERO, expires_at_ms: None }, checksum)
    }

    /// Returns the write, and its rows as if it had committed at `commit_ts`.
    fn begin_write(
        &mut self,
        commit_ts: u64,
        writes: &[(Target, Header)],
    ) -> (PendingWrite, Vec<Row>) {
        self.sequence += 1;
        let write = WriteId { sequence: self.sequence, ..WriteId::default() };
        let (rows, write_set) = writes
            .iter()
            .map(|&(target, header)| {
                let (row, checksum) = self.build_row(target, Header { write, ..header });
                (Row { commit_ts: Timestamp(commit_ts), ..row }, (target, checksum))
            })
            .unzip();
        (self.checker.begin_write(write, write_set).unwrap(), rows)
    }

    /// Begins a write of the status, `rows[0]`, and of a new event, `rows[1]`.
    fn begin_append(&mut self, commit_ts: u64) -> (PendingWrite, Vec<Row>) {
        let event = Target::Event(SHIPMENT, self.checker.allocate_event(SHIPMENT));
        self.begin_write(
            commit_ts,
            &[Target::Row(SHIPMENT), event].map(|target| (target, Header::default())),
        )
    }

    fn append_with_outcome(&mut self, commit_ts: u64, outcome: WriteOutcome) -> Vec<Row> {
        let (write, rows) = self.begin_append(commit_ts);
        self.checker.finish_write(write, outcome);
        rows
    }

    fn append(&mut self, commit_ts: u64) -> Vec<Row> {
        self.append_with_outcome(commit_ts, WriteOutcome::Committed(Timestamp(commit_ts)))
    }

    fn deliver(&mut self, rows: &[Row]) {
        let mutations: Vec<_> = rows
            .iter()
            .map(|row| Mutation::Put { key: row.key.clone(), value: row.value.clone() })
            .collect();
        self.feed.check_transaction(rows[0].commit_ts, &mutations);
    }

    fn resolve(&mut self, resolved_ts: u64) {
        self.feed.check_resolved(Timestamp(resolved_ts));
    }

    fn check_get(&self, row: RowIndex, result: Option<&Row>) {
        let key = self.checker.key_space.build_key(Target::Row(row));
        self.checker.check_get(&self.checker.begin_read(row), &key, result);
    }

    fn check_scan(&self, row_limit: u32, rows: &[&Row]) {
        let rows: Vec<Row> = rows.iter().copied().cloned().collect();
        self.checker.check_event_scan(&self.checker.begin_read(SHIPMENT), row_limit, &rows);
    }

    /// Asserts the kinds of the violations since the previous call.
    #[track_caller]
    fn assert_violations(&self, expected: &[ViolationKind]) {
        let findings = std::mem::take(&mut *self.checker.findings.lock());
        let actual: Vec<_> = findings.violation_counts.into_keys().collect();
        assert_eq!(actual, expected, "{:#?}", findings.violation_examples);
    }
}

#[test]
fn get_must_reflect_acknowledged_writes() {
    let mut fixture = Fixture::new();
    fixture.check_get(SHIPMENT, None);
    let (older, newer) = (fixture.append(10), fixture.append(20));
    fixture.check_get(SHIPMENT, Some(&newer[0]));
    fixture.assert_violations(&[]);
    fixture.check_get(SHIPMENT, Some(&older[0]));
    fixture.assert_violations(&[StaleRead]);
    fixture.check_get(SHIPMENT, None);
    fixture.assert_violations(&[StaleRead]);
}

#[test]
fn get_may_return_any_concurrent_version() {
    let mut fixture = Fixture::new();
    let first = fixture.append(10);
    let floor = fixture.checker.begin_read(SHIPMENT);
    let writes = [first, fixture.append(20), fixture.append(30)];
    writes.iter().for_each(|rows| fixture.deliver(rows));
    fixture.resolve(40);
    for rows in &writes {
        fixture.checker.check_get(&floor, &rows[0].key, Some(&rows[0]));
    }
    fixture.checker.check_remaining();
    fixture.assert_violations(&[]);
}

#[test]
fn preloaded_rows_must_exist() {
    let fixture = Fixture::new();
    let (row, _) = fixture.build_row(Target::Row(HOT_SHIPMENT), Header::default());
    fixture.check_get(HOT_SHIPMENT, None);
    fixture.assert_violations(&[StaleRead]);
    fixture.check_get(HOT_SHIPMENT, Some(&Row { commit_ts: Timestamp(1), ..row }));
    fixture.assert_violations(&[]);
    fixture.checker.check_cold_get(b"cold", None);
    fixture.assert_violations(&[StaleRead]);
}

#[test]
fn value_of_another_key_is_corrupt() {
    let mut fixture = Fixture::new();
    let rows = fixture.append(10);
    fixture.check_get(SHIPMENT, Some(&rows[1]));
    fixture.assert_violations(&[CorruptValue]);
    fixture.checker.check_cold_get(b"cold", Some(&rows[0]));
    fixture.assert_violations(&[CorruptValue]);
}

#[test]
fn read_of_failed_write_is_detected_before_and_after_resolution() {
    for is_resolved_first in [false, true] {
        for is_scan in [false, true] {
            let mut fixture = Fixture::new();
            let rows = fixture.append_with_outcome(10, WriteOutcome::Failed);
            if is_resolved_first {
                fixture.resolve(20);
            }
            if is_scan {
                fixture.check_scan(10, &[&rows[1]]);
            } else {
                fixture.check_get(SHIPMENT, Some(&rows[0]));
            }
            fixture.resolve(30);
            fixture.assert_violations(&[UncommittedRead]);
        }
    }
}

#[test]
fn unknown_write_may_commit_late_or_never() {
    let mut fixture = Fixture::new();
    fixture.append_with_outcome(10, WriteOutcome::Unknown);
    let late_rows = fixture.append_with_outcome(30, WriteOutcome::Unknown);
    fixture.resolve(20);
    fixture.check_get(SHIPMENT, None);
    fixture.check_scan(10, &[]);
    fixture.check_get(SHIPMENT, Some(&late_rows[0]));
    fixture.deliver(&late_rows);
    fixture.checker.check_remaining();
    fixture.assert_violations(&[]);
}

#[test]
fn unknown_write_must_persist_once_read() {
    let mut fixture = Fixture::new();
    let rows = fixture.append_with_outcome(10, WriteOutcome::Unknown);
    fixture.check_get(SHIPMENT, Some(&rows[0]));
    fixture.check_get(SHIPMENT, None);
    fixture.assert_violations(&[StaleRead]);
    fixture.resolve(10);
    fixture.assert_violations(&[UncommittedRead]);
}

#[test]
fn scan_must_hold_acknowledged_events_in_order() {
    let mut fixture = Fixture::new();
    let [first, second, third] = [10, 20, 30].map(|commit_ts| fixture.append(commit_ts).remove(1));
    fixture.check_scan(10, &[&third, &second, &first]);
    fixture.check_scan(2, &[&third, &second]);
    fixture.assert_violations(&[]);
    for (row_limit, rows, expected) in [
        (2, [&second, &first], StaleRead),
        (2, [&third, &first], StaleRead),
        (10, [&third, &second], StaleRead),
        (2, [&second, &third], MalformedScan),
        (1, [&third, &second], MalformedScan),
    ] {
        fixture.check_scan(row_limit, &rows);
        fixture.assert_violations(&[expected]);
    }
}

#[test]
fn scan_accepts_events_below_the_window() {
    let mut fixture = Fixture::new();
    let writes: Vec<_> = (10..60).map(|commit_ts| fixture.append(commit_ts)).collect();
    writes.iter().for_each(|rows| fixture.deliver(rows));
    fixture.resolve(30);
    fixture.check_scan(100, &writes.iter().rev().map(|rows| &rows[1]).collect::<Vec<_>>());
    fixture.checker.check_remaining();
    fixture.assert_violations(&[]);
}

#[test]
fn commit_timestamps_must_follow_real_time() {
    let mut fixture = Fixture::new();
    fixture.append(20);
    fixture.append(10);
    fixture.assert_violations(&[RealTimeOrder]);
}

#[test]
fn feed_must_deliver_writes_acknowledged_before_or_after_resolution() {
    let mut fixture = Fixture::new();
    fixture.append(10);
    fixture.resolve(9);
    fixture.assert_violations(&[]);
    fixture.resolve(10);
    fixture.assert_violations(&[FeedMissing]);
    fixture.resolve(30);
    fixture.append(20);
    fixture.checker.check_remaining();
    fixture.assert_violations(&[FeedMissing]);
}

#[test]
fn delivery_may_precede_the_outcome_but_must_agree_with_it() {
    for (outcome, expected) in [
        (WriteOutcome::Committed(Timestamp(10)), &[][..]),
        (WriteOutcome::Unknown, &[]),
        (WriteOutcome::Committed(Timestamp(11)), &[FeedAltered]),
        (WriteOutcome::Failed, &[FeedUnexpected]),
    ] {
        let mut fixture = Fixture::new();
        let (write, rows) = fixture.begin_append(10);
        fixture.deliver(&rows);
        fixture.checker.finish_write(write, outcome);
        fixture.checker.check_remaining();
        fixture.assert_violations(expected);
    }
}

#[test]
fn feed_must_not_deliver_failed_or_duplicate_writes() {
    let mut fixture = Fixture::new();
    let failed_rows = fixture.append_with_outcome(10, WriteOutcome::Failed);
    fixture.deliver(&failed_rows);
    fixture.assert_violations(&[FeedUnexpected]);
    let mut rows = fixture.append(20);
    fixture.deliver(&rows);
    fixture.assert_violations(&[]);
    rows[0].commit_ts = Timestamp(21);
    fixture.deliver(&rows);
    fixture.assert_violations(&[FeedUnexpected]);
}

#[test]
fn feed_must_deliver_whole_unchanged_transactions() {
    let mut fixture = Fixture::new();
    let rows = fixture.append(10);
    fixture.deliver(&rows[..1]);
    fixture.assert_violations(&[FeedAltered]);
    let mut rows = fixture.append(20);
    rows[1].value.truncate(60);
    fixture.deliver(&rows);
    fixture.assert_violations(&[CorruptValue, FeedAltered]);
}

#[test]
fn feed_timestamps_must_ascend_also_for_foreign_keys() {
    let mut fixture = Fixture::new();
    let mutations = [Mutation::Delete { key: "bench/foreign".into() }];
    fixture.feed.check_transaction(Timestamp(20), &mutations);
    fixture.assert_violations(&[]);
    fixture.feed.check_transaction(Timestamp(10), &mutations);
    fixture.assert_violations(&[FeedOutOfOrder]);
    fixture.resolve(30);
    fixture.feed.check_transaction(Timestamp(30), &mutations);
    fixture.assert_violations(&[CommitBelowResolved]);
    fixture.resolve(29);
    fixture.assert_violations(&[ResolvedRegression]);
}

#[test]
fn second_update_of_one_version_is_a_lost_update() {
    let mut fixture = Fixture::new();
    let rows = fixture.append(10);
    fixture.deliver(&rows);
    let (_, predecessor) = decode_value(&rows[0].key, &rows[0].value).unwrap();
    for (commit_ts, expected) in [(20, &[][..]), (30, &[LostUpdate])] {
        let update = (Target::Row(SHIPMENT), Header { predecessor, ..Header::default() });
        let (_, rows) = fixture.begin_write(commit_ts, &[update]);
        fixture.deliver(&rows);
        fixture.assert_violations(expected);
    }
}

#[test]
fn transfers_and_snapshots_must_preserve_the_account_sum() {
    let mut fixture = Fixture::new();
    let build_account = |row, change: i64| {
        (Target::Row(row), Header { balance: INITIAL_BALANCE + change, ..Header::default() })
    };
    for (commit_ts, credit, expected) in [(10, 5, &[][..]), (20, 6, &[AccountSum])] {
        let writes = [build_account(ACCOUNTS[0], -5), build_account(ACCOUNTS[1], credit)];
        let (_, mut rows) = fixture.begin_write(commit_ts, &writes);
        fixture.deliver(&rows);
        fixture.assert_violations(expected);
        let (target, header) = build_account(RowIndex(2), 0);
        rows.push(fixture.build_row(target, header).0);
        fixture.checker.check_accounts(&rows);
        fixture.assert_violations(expected);
    }
}
