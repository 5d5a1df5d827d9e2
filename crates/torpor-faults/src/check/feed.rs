//! Checks that each subscription delivers exactly the ledger's versions, and that its resolved
//! timestamps are monotonic and never ahead of a change.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use super::ledger::Ledger;
use super::{Checker, Report};
use crate::frontier::KeyFrontier;
use crate::history::{Event, FeedEvent, Record, Timestamp};

struct Subscription<'a> {
    ledger: &'a Ledger<'a>,
    is_ordered: bool,
    frontier: KeyFrontier<'a>,
    min_resolved_ts: Timestamp,
    last_commit_ts: Timestamp,
    key_resolved_ts: Vec<Timestamp>,
    /// For each key, the index of the version that must be delivered next.
    next_version_indexes: Vec<usize>,
    /// The same at the latest checkpoint.
    checkpoint_indexes: Vec<usize>,
}

pub fn check_feeds(records: &[Record], ledger: &Ledger, report: &mut Report) {
    // `None` after a violation, until the consumer subscribes again.
    let mut subscriptions: BTreeMap<&str, Option<Subscription>> = BTreeMap::new();
    for Record { time_us, event } in records {
        let Event::Feed { consumer, event } = event else { continue };
        let subscription = subscriptions.entry(consumer).or_default();
        match event {
            FeedEvent::Subscribe { from_ts, is_ordered } => {
                report.add_count("feed subscriptions");
                let mut resumed = Subscription::new(ledger, *from_ts, *is_ordered);
                if let Some(previous) =
                    subscription.take().filter(|it| it.min_resolved_ts == *from_ts)
                {
                    resumed.next_version_indexes.clone_from(&previous.checkpoint_indexes);
                    resumed.checkpoint_indexes = previous.checkpoint_indexes;
                }
                *subscription = Some(resumed);
            }
            FeedEvent::Txn { .. } => report.add_count("feed transactions"),
            FeedEvent::OldValues(_) => report.add_count("feed transactions with old values"),
            FeedEvent::Attached(_)
            | FeedEvent::Acknowledging(_)
            | FeedEvent::Acknowledged(_)
            | FeedEvent::StaleAcknowledgement { .. } => {}
            _ => report.add_count("feed resolved events"),
        }
        if let Some(Err(error)) = subscription.as_mut().map(|state| state.check_event(event)) {
            report.add_violation(
                Checker::Feed,
                format!("{consumer} at {time_us} us: {event:?}: {error}"),
            );
            *subscription = None;
        }
    }
    for (consumer, subscription) in subscriptions {
        if subscription.is_some_and(|state| state.min_resolved_ts < ledger.final_ts) {
            report.add_violation(
                Checker::Feed,
                format!("{consumer} ends below {:?}", ledger.final_ts),
            );
        }
    }
}

impl<'a> Subscription<'a> {
    fn new(ledger: &'a Ledger<'a>, from_ts: Timestamp, is_ordered: bool) -> Self {
        let next_version_indexes: Vec<_> = (ledger.versions.iter())
            .map(|versions| versions.partition_point(|version| version.commit_ts <= from_ts))
            .collect();
        Self {
            ledger,
            is_ordered,
            frontier: KeyFrontier::new(ledger.keys),
            min_resolved_ts: from_ts,
            last_commit_ts: from_ts,
            key_resolved_ts: vec![from_ts; ledger.keys.len()],
            checkpoint_indexes: next_version_indexes.clone(),
            next_version_indexes,
        }
    }

    fn check_event(&mut self, event: &FeedEvent) -> Result<()> {
        for (index, ts) in self.frontier.apply_event(event) {
            let previous_ts = std::mem::replace(&mut self.key_resolved_ts[index], ts);
            ensure!(
                ts >= previous_ts,
                "{} was resolved to {previous_ts:?}",
                self.ledger.keys[index]
            );
            self.check_is_delivered(index, ts)?;
        }
        match event {
            FeedEvent::Resolved(ts) => {
                let previous_ts = std::mem::replace(&mut self.min_resolved_ts, *ts);
                ensure!(*ts >= previous_ts, "the minimum was resolved to {previous_ts:?}");
                ensure!(
                    *ts >= self.last_commit_ts,
                    "it follows a commit at {:?}",
                    self.last_commit_ts
                );
                self.checkpoint_indexes.clone_from(&self.next_version_indexes);
                (0..self.ledger.keys.len())
                    .try_for_each(|index| self.check_is_delivered(index, *ts))
            }
            FeedEvent::Txn { commit_ts, changes, .. } => {
                let txn = self.ledger.identify_feed_txn(event).context("no client sent it")?;
                ensure!(changes.is_sorted_by(|a, b| a.0 < b.0), "the keys are not ascending");
                if self.is_ordered {
                    let previous_ts = std::mem::replace(&mut self.last_commit_ts, *commit_ts);
                    ensure!(*commit_ts > previous_ts, "it follows a commit at {previous_ts:?}");
                    let write_count = self.ledger.txns[&txn].commit.list_keys().count();
                    ensure!(changes.len() == write_count, "it has {write_count} writes");
                }
                changes.iter().try_for_each(|(key, value)| {
                    self.check_change(key, (*commit_ts, txn, value.as_deref()))
                })
            }
            FeedEvent::OldValues(old_values) => old_values
                .iter()
                .try_for_each(|(key, value)| self.check_old_value(key, value.as_deref())),
            _ => Ok(()),
        }
    }

    /// `key` is in the transaction that was delivered last.
    fn check_old_value(&self, key: &str, old_value: Option<&str>) -> Result<()> {
        let index =
            self.ledger.find_key_index(key).with_context(|| format!("no client wrote {key}"))?;
        let previous_index = self.next_version_indexes[index].checked_sub(2);
        let expected = previous_index.and_then(|it| self.ledger.versions[index][it].value);
        ensure!(old_value == expected, "the old value of {key} is {expected:?}");
        Ok(())
    }

    fn check_change(&mut self, key: &str, change: (Timestamp, u64, Option<&str>)) -> Result<()> {
        let index =
            self.ledger.find_key_index(key).with_context(|| format!("no client wrote {key}"))?;
        let resolved_ts = self.key_resolved_ts[index].max(self.min_resolved_ts);
        ensure!(change.0 > resolved_ts, "{key} was already resolved to {resolved_ts:?}");
        let expected = self.ledger.versions[index].get(self.next_version_indexes[index]);
        let is_expected = expected.is_some_and(|v| (v.commit_ts, v.txn, v.value) == change);
        ensure!(is_expected, "the next version of {key} is {expected:?}");
        self.next_version_indexes[index] += 1;
        Ok(())
    }

    fn check_is_delivered(&self, index: usize, resolved_ts: Timestamp) -> Result<()> {
        let next_version = self.ledger.versions[index].get(self.next_version_indexes[index]);
        ensure!(
            next_version.is_none_or(|version| version.commit_ts > resolved_ts),
            "it covers {next_version:?} of {}, which has not been delivered",
            self.ledger.keys[index]
        );
        Ok(())
    }
}
