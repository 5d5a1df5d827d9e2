//! Verifies the bulk commands against the feed, which the other checkers verify.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Checker, Report};
use crate::history::{Record, Timestamp};

pub const IMPORT_ORIGIN: &str = "import";
pub const DELETE_ORIGIN: &str = "delete-prefix";

/// Each key with a hash of its value.
pub type Rows = BTreeMap<String, u64>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BulkEvent {
    /// A command was killed before its end, or its next run was in progress when a fault could begin.
    Interruption {
        is_kill: bool,
    },
    /// Every run of the import was within `(start_ts, end_ts]`, and the last one succeeded.
    Imported {
        start_ts: Timestamp,
        end_ts: Timestamp,
        rows: Rows,
    },
    Deleted {
        start_ts: Timestamp,
        end_ts: Timestamp,
        prefix: String,
    },
    /// An export, or the content of a cluster into which the backup at `ts` was restored.
    Snapshot {
        source: String,
        ts: Timestamp,
        rows: Rows,
    },
    /// One transaction of the feed of all keys, which starts in the empty cluster.
    Txn {
        commit_ts: Timestamp,
        origin: String,
        changes: Vec<(String, Option<u64>)>,
    },
}

struct Change<'a> {
    commit_ts: Timestamp,
    origin: &'a str,
    key: &'a str,
    value: Option<u64>,
}

pub fn check_bulk_history(records: &[Record<BulkEvent>], report: &mut Report) {
    let mut changes = Vec::new();
    for record in records {
        if let BulkEvent::Txn { commit_ts, origin, changes: txn_changes } = &record.event {
            changes.extend(txn_changes.iter().map(|(key, value)| Change {
                commit_ts: *commit_ts,
                origin,
                key,
                value: *value,
            }));
        }
    }
    for record in records {
        if let Err(error) = check_event(&record.event, &changes, report) {
            report.add_violation(Checker::Bulk, format!("at {} us: {error}", record.time_us));
        }
    }
}

fn check_event(event: &BulkEvent, changes: &[Change], report: &mut Report) -> Result<()> {
    let list_changes = |origin: &'static str, start_ts: Timestamp, end_ts: Timestamp| {
        (changes.iter()).filter(move |it| {
            it.origin == origin && start_ts < it.commit_ts && it.commit_ts <= end_ts
        })
    };
    match event {
        BulkEvent::Interruption { is_kill: true } => report.add_count("bulk commands killed"),
        BulkEvent::Interruption { is_kill: false } => report.add_count("bulk commands run again"),
        BulkEvent::Imported { start_ts, end_ts, rows } => {
            report.add_count("imports");
            let mut written = BTreeMap::new();
            for Change { key, value, .. } in list_changes(IMPORT_ORIGIN, *start_ts, *end_ts) {
                ensure!(
                    value.is_some() && rows.get(*key) == value.as_ref(),
                    "import altered {key}"
                );
                written.extend(value.map(|value| (*key, value)));
            }
            compare_rows("the imported file", rows, &written)?;
        }
        BulkEvent::Deleted { start_ts, end_ts, prefix } => {
            report.add_count("prefix deletions");
            for Change { key, value, .. } in list_changes(DELETE_ORIGIN, *start_ts, *end_ts) {
                ensure!(
                    value.is_none() && key.starts_with(prefix),
                    "delete {prefix} changed {key}"
                );
            }
            let remaining =
                replay_changes(changes, *end_ts).into_keys().find(|it| it.starts_with(prefix));
            ensure!(remaining.is_none(), "delete {prefix} left {remaining:?}");
        }
        BulkEvent::Snapshot { source, ts, rows } => {
            report.add_count("exports and restores");
            compare_rows(&format!("the {source} at {ts}"), rows, &replay_changes(changes, *ts))?;
        }
        BulkEvent::Txn { .. } => {}
    }
    Ok(())
}

fn replay_changes<'a>(changes: &[Change<'a>], ts: Timestamp) -> BTreeMap<&'a str, u64> {
    let mut rows = BTreeMap::new();
    for change in changes.iter().filter(|change| change.commit_ts <= ts) {
        match change.value {
            Some(value) => rows.insert(change.key, value),
            None => rows.remove(change.key),
        };
    }
    rows
}

fn compare_rows(source: &str, rows: &Rows, feed_rows: &BTreeMap<&str, u64>) -> Result<()> {
    for key in rows.keys().map(String::as_str).chain(feed_rows.keys().copied()) {
        let (value, feed_value) = (rows.get(key), feed_rows.get(key));
        ensure!(
            value == feed_value,
            "{key} is {value:?} in {source}, and {feed_value:?} in the feed"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_rows(rows: &[(&str, u64)]) -> Rows {
        rows.iter().map(|(key, value)| (key.to_string(), *value)).collect()
    }

    fn create_txn(ts: u64, origin: &str, key: &str, value: Option<u64>) -> BulkEvent {
        let changes = vec![(key.into(), value)];
        BulkEvent::Txn { commit_ts: Timestamp(ts), origin: origin.into(), changes }
    }

    fn create_snapshot(ts: u64, rows: &[(&str, u64)]) -> BulkEvent {
        BulkEvent::Snapshot { source: "export".into(), ts: Timestamp(ts), rows: create_rows(rows) }
    }

    /// Checks a valid history in which `replacement` takes the given index.
    fn is_accepted(replacement: Option<(usize, BulkEvent)>) -> bool {
        let (rows, prefix) = (create_rows(&[("a", 1), ("b", 2)]), "a".into());
        let mut events = vec![
            create_txn(11, IMPORT_ORIGIN, "a", Some(1)),
            create_txn(12, IMPORT_ORIGIN, "b", Some(2)),
            create_txn(13, "", "c", Some(3)),
            create_txn(21, DELETE_ORIGIN, "a", None),
            create_txn(22, "", "c", Some(4)),
            create_snapshot(20, &[("a", 1), ("b", 2), ("c", 3)]),
            BulkEvent::Imported { start_ts: Timestamp(10), end_ts: Timestamp(20), rows },
            BulkEvent::Deleted { start_ts: Timestamp(20), end_ts: Timestamp(30), prefix },
        ];
        replacement.into_iter().for_each(|(index, event)| events[index] = event);
        let records = Vec::from_iter(events.into_iter().map(|event| Record { time_us: 0, event }));
        let mut report = Report::default();
        check_bulk_history(&records, &mut report);
        report.violations.is_empty()
    }

    #[test]
    fn each_altered_history_is_rejected() {
        assert!(is_accepted(None));
        for (defect, index, event) in [
            ("a row lacks the origin", 1, create_txn(12, "", "b", Some(2))),
            ("the import writes a foreign key", 2, create_txn(13, IMPORT_ORIGIN, "c", Some(3))),
            ("the deletion leaves a key", 3, create_txn(21, "", "d", None)),
            ("the deletion exceeds its prefix", 4, create_txn(22, DELETE_ORIGIN, "b", None)),
            ("a snapshot lacks a row", 5, create_snapshot(20, &[("a", 1), ("c", 3)])),
            ("a snapshot mixes two times", 5, create_snapshot(20, &[("a", 1), ("b", 2), ("c", 4)])),
            ("a deleted row returns", 5, create_snapshot(30, &[("a", 1), ("b", 2), ("c", 4)])),
        ] {
            assert!(!is_accepted(Some((index, event))), "{defect}");
        }
    }
}
