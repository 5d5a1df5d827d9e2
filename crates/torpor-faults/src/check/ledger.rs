//! Determines which transactions committed, and so every version of every key.
//!
//! A reply decides a transaction. One without a decisive reply has committed if a consumer received
//! it. If the feeds omit it wrongly, any read of its values fails the other checks.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};

use super::{Checker, Report};
use crate::history::{
    Commit, Event, FeedEvent, Read, ReadResult, Record, Reply, Request, Timestamp, TxnNumber,
};

pub struct Ledger<'a> {
    pub keys: &'a [String],
    pub final_ts: Timestamp,
    /// The successful reads.
    pub reads: Vec<ReadOperation<'a>>,
    pub txns: BTreeMap<TxnNumber, TxnOperation<'a>>,
    /// Indexed like `keys`, each in ascending order of timestamps.
    pub versions: Vec<Vec<Version<'a>>>,
}

#[derive(Debug)]
pub struct ReadOperation<'a> {
    pub start_us: u64,
    pub end_us: u64,
    pub read: &'a Read,
    pub result: &'a ReadResult,
}

/// All tries of one transaction.
#[derive(Debug)]
pub struct TxnOperation<'a> {
    /// When the first try was sent.
    pub start_us: u64,
    /// When a client or a consumer first learned the outcome.
    pub end_us: u64,
    pub commit: &'a Commit,
    /// The first reply that is not an error.
    pub outcome: Option<&'a Reply>,
    pub commit_ts: Option<Timestamp>,
    /// The tries since the last refusal.
    effective_try_count: usize,
    is_expired: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Version<'a> {
    pub commit_ts: Timestamp,
    pub txn: TxnNumber,
    /// `None` is a delete.
    pub value: Option<&'a str>,
}

/// Every deletion of a client has an identity. The number of an expiry is its commit timestamp.
fn find_expired_key(event: &FeedEvent) -> Option<&String> {
    let FeedEvent::Txn { txn: None, changes, .. } = event else { return None };
    if let [(key, None)] = &changes[..] { Some(key) } else { None }
}

pub fn parse_counter(value: Option<&str>) -> Option<i64> {
    value.unwrap_or("0").parse().ok()
}

impl<'a> Ledger<'a> {
    pub fn build(
        records: &'a [Record],
        keys: &'a [String],
        final_ts: Timestamp,
        report: &mut Report,
    ) -> Result<Self> {
        let versions = vec![Vec::new(); keys.len()];
        let mut ledger =
            Self { keys, final_ts, reads: Vec::new(), txns: BTreeMap::new(), versions };
        ledger.add_calls(records, report)?;
        for record in records {
            if let Event::Feed { consumer, event } = &record.event
                && let Err(error) = ledger.add_feed_event(record.time_us, event, report)
            {
                report.add_violation(Checker::Outcomes, format!("{consumer}: {event:?}: {error}"));
            }
        }
        ledger.add_versions(report)?;
        Ok(ledger)
    }

    fn add_calls(&mut self, records: &'a [Record], report: &mut Report) -> Result<()> {
        let mut requests = HashMap::new();
        for Record { time_us, event } in records {
            match event {
                Event::Request { id, request } => {
                    requests.insert(id, (*time_us, request));
                    if let Request::Commit(commit) = request {
                        let txn = self.txns.entry(commit.txn).or_insert(TxnOperation {
                            start_us: *time_us,
                            end_us: u64::MAX,
                            commit,
                            outcome: None,
                            commit_ts: None,
                            effective_try_count: 0,
                            is_expired: false,
                        });
                        txn.effective_try_count += 1;
                    }
                }
                Event::Reply { id, reply } => match (requests.remove(id), reply) {
                    (None, _) => bail!("reply {id} has no request"),
                    (Some((start_us, Request::Read(read))), Reply::Read(result)) => {
                        report.add_count("reads answered");
                        self.reads.push(ReadOperation { start_us, end_us: *time_us, read, result });
                    }
                    (Some((_, Request::Read(_))), _) => report.add_count("reads refused"),
                    (Some((_, Request::Commit(commit))), reply) => {
                        let txn = self.txns.get_mut(&commit.txn).expect("its request added it");
                        txn.add_reply(*time_us, reply, report);
                    }
                },
                _ => {}
            }
        }
        Ok(())
    }

    fn add_feed_event(
        &mut self,
        time_us: u64,
        event: &FeedEvent,
        report: &mut Report,
    ) -> Result<()> {
        let FeedEvent::Txn { commit_ts, .. } = event else { return Ok(()) };
        if let Some(key) = find_expired_key(event) {
            // Start times are distinct. An expiry can have begun at any time.
            let start_us = self.txns.len() as u64;
            self.txns.entry(commit_ts.0).or_insert_with(|| {
                let commit = Commit {
                    txn: commit_ts.0,
                    writes: [(key.clone(), None)].into(),
                    ..Commit::default()
                };
                TxnOperation {
                    start_us,
                    end_us: time_us,
                    commit: Box::leak(commit.into()),
                    outcome: None,
                    commit_ts: Some(*commit_ts),
                    effective_try_count: 1,
                    is_expired: false,
                }
            });
        }
        let number = self.identify_feed_txn(event).context("no client sent this transaction")?;
        let txn = self.txns.get_mut(&number).expect("an identified transaction exists");
        ensure!(!txn.is_expired, "its client was told that it had expired");
        if txn.commit_ts.is_none() {
            ensure!(txn.outcome.is_none(), "its client was told {:?}", txn.outcome);
            ensure!(txn.effective_try_count > 0, "its last try got a definite refusal");
            report.add_count("transactions committed without an acknowledgement");
        }
        let expected_ts = *txn.commit_ts.get_or_insert(*commit_ts);
        ensure!(expected_ts == *commit_ts, "it has also committed at {expected_ts:?}");
        if txn.outcome.is_none() {
            txn.end_us = txn.end_us.min(time_us);
        }
        Ok(())
    }

    /// Returns the transaction that a `FeedEvent::Txn` delivers.
    pub fn identify_feed_txn(&self, event: &FeedEvent) -> Option<TxnNumber> {
        let FeedEvent::Txn { txn, changes, commit_ts } = event else { return None };
        if find_expired_key(event).is_some() {
            return Some(commit_ts.0);
        }
        let parse_value = || changes.first()?.1.as_ref()?.split_once('.')?.0.parse().ok();
        let number = txn.or_else(parse_value)?;
        (self.txns.get(&number)?.commit.first_try_ms.is_some() == txn.is_some()).then_some(number)
    }

    fn add_versions(&mut self, report: &mut Report) -> Result<()> {
        let mut txns_by_ts = HashMap::new();
        for (&txn, operation) in &self.txns {
            let Some(commit_ts) = operation.commit_ts else { continue };
            if let Some(other) = txns_by_ts.insert(commit_ts, txn) {
                let message = format!("transactions {other} and {txn} committed at {commit_ts:?}");
                report.add_violation(Checker::Outcomes, message);
            }
            for key in operation.commit.list_keys() {
                let value = operation.commit.writes.get(key).and_then(Option::as_deref);
                let index =
                    self.find_key_index(key).with_context(|| format!("Begin lacks {key}"))?;
                self.versions[index].push(Version { commit_ts, txn, value });
            }
        }
        self.versions.iter_mut().for_each(|list| list.sort_by_key(|version| version.commit_ts));
        self.evaluate_adds(report);
        Ok(())
    }

    fn evaluate_adds(&mut self, report: &mut Report) {
        for (key, versions) in self.keys.iter().zip(&mut self.versions) {
            let mut previous_value = None;
            for version in versions {
                if let Some(increment) = self.txns[&version.txn].commit.adds.get(key) {
                    let sum =
                        parse_counter(previous_value).and_then(|it| increment.apply_to(it).ok());
                    // The other values borrow from the history, which is larger and lasts as long.
                    version.value = sum.map(|sum| &*sum.to_string().leak());
                    report.add_count("adds committed");
                    if sum.is_none() {
                        let message = format!(
                            "{version:?} of {key} applies {increment:?} to {previous_value:?}"
                        );
                        report.add_violation(Checker::Serializability, message);
                    }
                }
                previous_value = version.value;
            }
        }
    }

    pub fn find_key_index(&self, key: &str) -> Option<usize> {
        self.keys.binary_search_by(|other| other.as_str().cmp(key)).ok()
    }

    /// Returns the versions of `key`.
    pub fn get_versions(&self, key: &str) -> &[Version<'a>] {
        self.find_key_index(key).map_or(&[], |index| &self.versions[index])
    }

    /// Returns the newest version of `key` at or below `ts`, which can be a delete.
    pub fn find_version(&self, key: &str, ts: Timestamp) -> Option<Version<'a>> {
        let versions = self.get_versions(key);
        versions[..versions.partition_point(|version| version.commit_ts <= ts)].last().copied()
    }

    /// Yields the commits up to `final_ts`. Above it, the feeds need not be complete.
    pub fn iter_commits(&self) -> impl Iterator<Item = (&TxnOperation<'a>, Timestamp)> {
        let commits = self.txns.values().filter_map(|txn| Some((txn, txn.commit_ts?)));
        commits.filter(|(txn, commit_ts)| *commit_ts <= self.final_ts || txn.outcome.is_some())
    }
}

impl<'a> TxnOperation<'a> {
    fn add_reply(&mut self, time_us: u64, reply: &'a Reply, report: &mut Report) {
        match (self.outcome, reply) {
            (_, Reply::Refused(_)) => self.effective_try_count = 0,
            (_, Reply::Expired(_)) => self.is_expired = true,
            (_, Reply::Unknown(_)) => report.add_count("commit tries with an unknown outcome"),
            (Some(first), _) if first == reply => {
                report.add_count("retries with the first outcome")
            }
            (Some(first), _) => {
                let message = format!("{:?} got {first:?}, and a retry got {reply:?}", self.commit);
                report.add_violation(Checker::Outcomes, message);
            }
            (None, _) => {
                (self.outcome, self.end_us) = (Some(reply), time_us);
                report.add_count(match reply {
                    Reply::Committed(commit_ts) => {
                        self.commit_ts = Some(*commit_ts);
                        "transactions acknowledged"
                    }
                    Reply::ConditionFailed { .. } => "transactions with a failed condition",
                    Reply::OutOfBounds { .. } => "transactions with a failed bound",
                    _ => "transactions with a conflict",
                });
            }
        }
    }
}
