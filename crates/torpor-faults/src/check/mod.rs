//! Verifies a history against the promises.

pub mod bulk;
pub mod disaster;
mod expiry;
mod feed;
mod lag;
mod ledger;
mod linearizability;
mod named_feed;
mod outage;
mod serializability;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail};

use self::ledger::Ledger;
use crate::history::{Event, Record, Timestamp};

/// One violation usually causes many more, so each checker keeps only its first few.
const MAX_VIOLATIONS_PER_CHECKER: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Checker {
    /// The recorder has read everything back.
    Completeness,
    /// A transaction has one outcome, in every reply and every feed.
    Outcomes,
    /// Each key is a linearizable register.
    Linearizability,
    /// Replaying the transactions in timestamp order explains every reply.
    Serializability,
    /// That order agrees with real time.
    RealTimeOrder,
    /// Each consumer receives every change once, in order, before a resolved timestamp covers it.
    Feed,
    /// A key expires only after its deadline, and then does.
    Expiry,
    /// Nothing is served without a majority.
    Outage,
    /// Resolved timestamps lag by at most the limit.
    Lag,
    /// An import, a deletion, an export or a restored backup agrees with the feed.
    Bulk,
    /// A disaster recovery loses only what it reports.
    Loss,
}

#[derive(Debug, Default)]
pub struct Report {
    pub violations: BTreeMap<Checker, Vec<String>>,
    /// How often each case occurred, which shows that the checks were not vacuous.
    pub counts: BTreeMap<&'static str, u64>,
    /// The largest resolved lag of any key at any monitor, for each kind of fault.
    pub max_lags: BTreeMap<String, Duration>,
}

impl Report {
    fn add_violation(&mut self, checker: Checker, message: String) {
        let messages = self.violations.entry(checker).or_default();
        if messages.len() < MAX_VIOLATIONS_PER_CHECKER {
            messages.push(message);
        }
    }

    fn add_count(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.counts {
            writeln!(formatter, "  {count:>9}  {name}")?;
        }
        for (fault, lag) in &self.max_lags {
            writeln!(formatter, "  {:>6} ms  largest resolved lag: {fault}", lag.as_millis())?;
        }
        for (checker, messages) in &self.violations {
            messages
                .iter()
                .try_for_each(|text| writeln!(formatter, "VIOLATION [{checker}] {text}"))?;
        }
        Ok(())
    }
}

/// Runs every checker. Without `lag_limit`, the lag is only reported.
///
/// A history whose recorder did not finish always fails. It can lack commits that reads have seen,
/// so only its outcomes and feeds are checked.
pub fn check_history(records: &[Record], lag_limit: Option<Duration>) -> Result<Report> {
    let Some(Record { event: Event::Begin { keys }, .. }) = records.first() else {
        bail!("the history lacks its Begin record");
    };
    let mut report = Report::default();
    let Some(Record { event: Event::End { final_ts }, .. }) = records.last() else {
        let ledger = Ledger::build(records, keys, Timestamp::ZERO, &mut report)?;
        feed::check_feeds(records, &ledger, &mut report);
        report.add_violation(Checker::Completeness, "the recorder did not finish".into());
        return Ok(report);
    };
    let ledger = Ledger::build(records, keys, *final_ts, &mut report)?;
    let points = serializability::check_strict_serializability(&ledger, &mut report);
    linearizability::check_linearizability(&ledger, &points, &mut report);
    feed::check_feeds(records, &ledger, &mut report);
    expiry::check_expiries(&ledger, &mut report);
    named_feed::check_named_feeds(records, &mut report);
    outage::check_outages(records, &ledger, &mut report);
    lag::check_lag(records, keys, lag_limit, &mut report);
    Ok(report)
}
