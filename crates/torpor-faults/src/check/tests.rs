//! Each checker accepts a correct history, and rejects that history after one change.

use std::time::Duration;

use super::{Checker, check_history};
use crate::history::*;

const KEYS: [&str; 2] = ["a", "b"];

/// Builds a history whose records are 1 ms apart.
#[derive(Clone)]
struct History {
    records: Vec<Record>,
}

fn build_ts(physical_ms: u64) -> Timestamp {
    Timestamp::from_physical_ms(physical_ms)
}

fn build_row(key: &str, txn: TxnNumber, commit_ms: u64) -> Row {
    Row { key: key.into(), value: format!("{txn}.0"), commit_ts: Some(build_ts(commit_ms)) }
}

fn build_puts(txn: TxnNumber, keys: &[&str]) -> Commit {
    let writes = keys.iter().map(|key| (key.to_string(), Some(format!("{txn}.0")))).collect();
    Commit { txn, first_try_ms: Some(1), writes, ..Commit::default() }
}

fn build_feed_txn(txn: TxnNumber, keys: &[&str], commit_ms: u64) -> FeedEvent {
    let changes = build_puts(txn, keys).writes.into_iter().collect();
    FeedEvent::Txn { txn: Some(txn), commit_ts: build_ts(commit_ms), changes }
}

impl History {
    /// Transaction 1 writes both keys at 10 ms, and then transaction 2 writes `a` at 20 ms.
    fn new() -> Self {
        let mut history = Self { records: Vec::new() };
        history.add_event(Event::Begin { keys: KEYS.map(String::from).into() });
        history.add_commit(build_puts(1, &KEYS), Reply::Committed(build_ts(10)));
        history.add_commit(build_puts(2, &["a"]), Reply::Committed(build_ts(20)));
        history
    }

    fn add_event(&mut self, event: Event) -> &mut Self {
        let time_us = self.records.last().map_or(0, |record| record.time_us) + 1000;
        self.records.push(Record { time_us, event });
        self
    }

    fn add_call(&mut self, request: Request, reply: Reply) -> &mut Self {
        let id = self.records.len() as u64;
        self.add_event(Event::Request { id, request }).add_event(Event::Reply { id, reply })
    }

    fn add_commit(&mut self, commit: Commit, reply: Reply) -> &mut Self {
        self.add_call(Request::Commit(commit), reply)
    }

    fn add_get(&mut self, key: &str, row: Option<Row>) -> &mut Self {
        let read =
            Read { target: Target::Get(key.into()), freshness: Freshness::Fresh, store: None };
        let result = ReadResult { rows: row.into_iter().collect(), read_ts: None, stores: vec![4] };
        self.add_call(Request::Read(read), Reply::Read(result))
    }

    fn add_reverse_scan(
        &mut self,
        freshness: Freshness,
        read_ms: u64,
        rows: Vec<Row>,
    ) -> &mut Self {
        let target = Target::Scan { span: Span::default(), is_reverse: true, limit: 2 };
        let result = ReadResult { rows, read_ts: Some(build_ts(read_ms)), stores: vec![4] };
        self.add_call(Request::Read(Read { target, freshness, store: None }), Reply::Read(result))
    }

    /// Subscribes from zero, delivers `events` and resolves up to the end of the history.
    fn add_feed(&mut self, is_ordered: bool, events: &[FeedEvent]) -> &mut Self {
        let first = FeedEvent::Subscribe { from_ts: Timestamp::ZERO, is_ordered };
        for event in [&[first], events, &[FeedEvent::Resolved(build_ts(100))]].concat() {
            self.add_event(Event::Feed { consumer: "monitor-a".into(), event });
        }
        self
    }

    #[track_caller]
    fn assert_failing_checkers(&mut self, expected: &[Checker]) {
        self.add_event(Event::End { final_ts: build_ts(100) });
        let report = check_history(&self.records, Some(Duration::from_secs(3))).unwrap();
        assert_eq!(report.violations.keys().copied().collect::<Vec<_>>(), expected, "{report}");
    }
}

fn build_correct_feed() -> [FeedEvent; 2] {
    [build_feed_txn(1, &KEYS, 10), build_feed_txn(2, &["a"], 20)]
}

#[test]
fn correct_history_passes() {
    History::new()
        .add_get("a", Some(build_row("a", 2, 20)))
        .add_reverse_scan(Freshness::Fresh, 25, vec![build_row("b", 1, 10), build_row("a", 2, 20)])
        .add_reverse_scan(Freshness::At(build_ts(5)), 5, vec![])
        .add_commit(build_puts(1, &KEYS), Reply::Committed(build_ts(10)))
        .add_feed(true, &build_correct_feed())
        .assert_failing_checkers(&[]);
}

#[test]
fn add_needs_its_sum_and_its_bounds() {
    let increment = Increment { delta: 2, min: None, max: Some(3) };
    let build_add = |txn| Commit { adds: [("a".into(), increment)].into(), ..build_puts(txn, &[]) };
    let mut history = History { records: Vec::new() };
    history.add_event(Event::Begin { keys: KEYS.map(String::from).into() });
    history.add_commit(build_add(1), Reply::Committed(build_ts(10)));
    let build_failure = |actual| Reply::OutOfBounds { key: "a".into(), actual };
    let build_counter = |value: &str| Some(Row { value: value.into(), ..build_row("a", 1, 10) });
    (history.clone().add_commit(build_add(2), build_failure(2)))
        .add_get("a", build_counter("2"))
        .assert_failing_checkers(&[]);
    (history.clone().add_get("a", build_counter("4")))
        .assert_failing_checkers(&[Checker::Linearizability, Checker::RealTimeOrder]);
    (history.clone().add_commit(build_add(2), build_failure(4)))
        .assert_failing_checkers(&[Checker::RealTimeOrder]);
    (history.add_commit(build_add(2), Reply::Committed(build_ts(20))))
        .assert_failing_checkers(&[Checker::Serializability]);
}

#[test]
fn expiry_needs_a_deadline_that_has_passed() {
    let changes = vec![("b".into(), None)];
    let expiry = FeedEvent::Txn { txn: None, commit_ts: build_ts(35), changes };
    let feed = [build_correct_feed(), [build_feed_txn(3, &["b"], 30), expiry]].concat();
    for (ttl_ms, expected) in
        [(Some(5), &[][..]), (Some(6), &[Checker::Expiry]), (None, &[Checker::Expiry])]
    {
        History::new()
            .add_commit(Commit { ttl_ms, ..build_puts(3, &["b"]) }, Reply::Committed(build_ts(30)))
            .add_feed(true, &feed)
            .add_get("b", None)
            .assert_failing_checkers(expected);
    }
}

#[test]
fn only_a_put_with_a_ttl_must_expire() {
    for (value, is_overdue) in [(Some("3.0".to_string()), true), (None, false)] {
        let changes = vec![("b".to_string(), value)];
        let writes = changes.iter().cloned().collect();
        let txn = FeedEvent::Txn { txn: Some(3), commit_ts: build_ts(30), changes };
        let mut history = History::new();
        let commit = Commit { ttl_ms: Some(5), writes, ..build_puts(3, &[]) };
        history.add_commit(commit, Reply::Committed(build_ts(30)));
        history.add_feed(true, &[&build_correct_feed()[..], &[txn]].concat());
        history.add_event(Event::End { final_ts: build_ts(60_000) });
        let report = check_history(&history.records, None).unwrap();
        assert_eq!(report.violations.contains_key(&Checker::Expiry), is_overdue, "{report}");
    }
}

#[test]
fn history_without_an_end_fails() {
    let report = check_history(&History::new().records, None).unwrap();
    assert!(report.violations.contains_key(&Checker::Completeness));
}

#[test]
fn stale_read_and_lost_write_fail() {
    for row in [Some(build_row("a", 1, 10)), None] {
        let expected = [Checker::Linearizability, Checker::RealTimeOrder];
        History::new().add_get("a", row).assert_failing_checkers(&expected);
    }
}

#[test]
fn stale_read_fails_at_every_position_of_a_chunked_history() {
    for correct_read_count in 95..102 {
        let mut history = History::new();
        for _ in 0..correct_read_count {
            history.add_get("a", Some(build_row("a", 2, 20)));
        }
        history.clone().add_get("a", Some(build_row("a", 2, 20))).assert_failing_checkers(&[]);
        let expected = [Checker::Linearizability, Checker::RealTimeOrder];
        history.add_get("a", None).assert_failing_checkers(&expected);
    }
}

#[test]
fn stale_read_fails_among_many_concurrent_writes() {
    let failure = [Checker::Linearizability, Checker::RealTimeOrder];
    for (row, expected) in [(build_row("a", 30, 30), &[][..]), (build_row("a", 1, 10), &failure)] {
        let mut history = History::new();
        for txn in (30..50).rev() {
            let request = Request::Commit(build_puts(txn, &["a"]));
            history.add_event(Event::Request { id: txn + 100, request });
        }
        history.add_get("a", Some(row));
        for txn in 30..50 {
            let reply = Reply::Committed(build_ts(txn));
            history.add_event(Event::Reply { id: txn + 100, reply });
        }
        history.assert_failing_checkers(expected);
    }
}

#[test]
fn scan_with_a_missing_misordered_or_future_row_fails() {
    let (old_a, new_a, b) = (build_row("a", 1, 10), build_row("a", 2, 20), build_row("b", 1, 10));
    for rows in [vec![b.clone()], vec![old_a, b.clone()], vec![b, new_a]] {
        History::new()
            .add_reverse_scan(Freshness::At(build_ts(15)), 15, rows)
            .assert_failing_checkers(&[Checker::Serializability]);
    }
}

#[test]
fn write_skew_fails() {
    let read_set = Some(ReadSet { read_ts: build_ts(15), spans: vec![Span::from_key("a")] });
    History::new()
        .add_commit(Commit { read_set, ..build_puts(3, &["b"]) }, Reply::Committed(build_ts(30)))
        .assert_failing_checkers(&[Checker::Serializability]);
}

#[test]
fn wrongly_evaluated_condition_fails() {
    let build_commit =
        |expected| Commit { conditions: vec![("a".into(), expected)], ..build_puts(3, &["b"]) };
    let failure = Reply::ConditionFailed { index: 0, actual: Some(build_row("a", 2, 20)) };
    for (expected, reply) in [
        (Expected::Absent, Reply::Committed(build_ts(30))),
        (Expected::CommitTs(build_ts(20)), failure),
    ] {
        History::new()
            .add_commit(build_commit(expected), reply)
            .assert_failing_checkers(&[Checker::Serializability]);
    }
}

#[test]
fn commit_below_an_acknowledged_commit_of_another_key_fails() {
    History::new()
        .add_commit(build_puts(3, &["b"]), Reply::Committed(build_ts(15)))
        .assert_failing_checkers(&[Checker::RealTimeOrder]);
}

#[test]
fn retry_with_another_outcome_fails() {
    for reply in [Reply::Committed(build_ts(30)), Reply::Conflict] {
        History::new()
            .add_commit(build_puts(2, &["a"]), reply)
            .assert_failing_checkers(&[Checker::Outcomes]);
    }
}

#[test]
fn only_an_unknown_outcome_may_commit_without_an_acknowledgement() {
    let events = [&build_correct_feed()[..], &[build_feed_txn(3, &["b"], 30)]].concat();
    for (reply, expected) in [
        (Reply::Unknown(String::new()), &[][..]),
        (Reply::Refused(String::new()), &[Checker::Outcomes, Checker::Feed]),
        (Reply::Expired(String::new()), &[Checker::Outcomes, Checker::Feed]),
        (Reply::Conflict, &[Checker::Outcomes, Checker::Feed]),
    ] {
        History::new()
            .add_commit(build_puts(3, &["b"]), reply)
            .add_feed(true, &events)
            .assert_failing_checkers(expected);
    }
}

#[test]
fn feed_with_a_gap_duplicate_reordering_or_partial_transaction_fails() {
    let [first, second] = build_correct_feed();
    let halves = [build_feed_txn(1, &["a"], 10), build_feed_txn(1, &["b"], 10), second.clone()];
    History::new().add_feed(false, &halves).assert_failing_checkers(&[]);
    for events in [
        vec![first.clone()],
        vec![second.clone()],
        vec![first.clone(), second.clone(), second.clone()],
        vec![second, first],
        halves.into(),
    ] {
        History::new().add_feed(true, &events).assert_failing_checkers(&[Checker::Feed]);
    }
}

#[test]
fn resolved_timestamp_that_overtakes_a_change_or_decreases_fails() {
    let [first, second] = build_correct_feed();
    let resolve_span = |ms| FeedEvent::SpanResolved { span: Span::from_key("a"), ts: build_ts(ms) };
    let resolve_group = |group, ms| FeedEvent::GroupResolved { group, ts: build_ts(ms) };
    let join_group = |group| FeedEvent::SpanGroup { span: Span::from_key("a"), group };
    for (middle, expected) in [
        (vec![resolve_span(19), resolve_group(1, 19), join_group(1)], &[][..]),
        (vec![resolve_span(20)], &[Checker::Feed]),
        (vec![FeedEvent::Resolved(build_ts(20))], &[Checker::Feed]),
        (vec![resolve_span(19), resolve_span(18)], &[Checker::Feed]),
        (
            vec![resolve_group(1, 19), join_group(1), resolve_group(2, 18), join_group(2)],
            &[Checker::Feed],
        ),
    ] {
        let events = [vec![first.clone()], middle, vec![second.clone()]].concat();
        History::new().add_feed(false, &events).assert_failing_checkers(expected);
    }
}

#[test]
fn correct_answer_without_a_majority_fails() {
    let no_majority = Outage {
        keys_without_majority: vec!["a".into()],
        fault_ts: Some(build_ts(25)),
        ..Outage::default()
    };
    let create_history =
        |outage: &Outage| History::new().add_event(Event::OutageBegin(outage.clone())).clone();
    let (row_a, row_b) = (Some(build_row("a", 2, 20)), Some(build_row("b", 1, 10)));
    let (commit, reply) = (build_puts(3, &["a"]), Reply::Committed(build_ts(30)));
    create_history(&no_majority).add_get("b", row_b.clone()).assert_failing_checkers(&[]);
    for history in [
        create_history(&no_majority).add_get("a", row_a),
        create_history(&no_majority).add_commit(commit.clone(), reply.clone()),
        create_history(&no_majority).add_feed(true, &build_correct_feed()),
        create_history(&Outage { isolated_stores: vec![4], ..Outage::default() })
            .add_get("b", row_b),
        create_history(&Outage { is_timestamp_service_down: true, ..Outage::default() })
            .add_commit(commit, reply),
    ] {
        history.assert_failing_checkers(&[Checker::Outage]);
    }
}

#[test]
fn stall_fails_unless_its_keys_are_exempt() {
    for (exempt_keys, expected) in [(&KEYS[..], &[][..]), (&KEYS[..1], &[Checker::Lag])] {
        let mut history = History::new();
        history.add_feed(false, &build_correct_feed());
        let keys = exempt_keys.iter().map(|key| key.to_string()).collect();
        history.add_event(Event::LagExemptionBegin { keys }).add_event(Event::LagExemptionEnd);
        history.records.last_mut().unwrap().time_us += 3_200_000;
        history.assert_failing_checkers(expected);
    }
}
