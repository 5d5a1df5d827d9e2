//! What the checks found.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const MAX_EXAMPLE_COUNT: usize = 20;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ViolationKind {
    /// A read missed a write that was acknowledged, read or delivered before the read began.
    StaleRead,
    /// A value fails its checksum, or belongs to another key.
    CorruptValue,
    /// A read returned a version that no transaction in the feed wrote.
    UncommittedRead,
    /// A scan's rows are out of order, out of range or above the limit.
    MalformedScan,
    /// A commit timestamp is not above one that was acknowledged before the commit began.
    RealTimeOrder,
    /// The resolved timestamp passed an acknowledged write that the feed has not delivered.
    FeedMissing,
    /// The feed delivered a write twice, or one that failed or was never sent.
    FeedUnexpected,
    /// The feed delivered a part of a transaction, or other keys, values or commit timestamp.
    FeedAltered,
    FeedOutOfOrder,
    /// The feed delivered a write at or below a resolved timestamp that it had published.
    CommitBelowResolved,
    ResolvedRegression,
    /// Another write committed between a transaction's read of a key and its write of that key.
    LostUpdate,
    AccountSum,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub violation_counts: BTreeMap<ViolationKind, u64>,
    /// The first few violations.
    pub violation_examples: Vec<String>,
    /// Why a check could not be completed. The run then fails, although it proves no violation.
    pub incomplete_checks: Vec<String>,
    /// Reads that were checked for freshness and integrity but, for lack of memory, not against the
    /// feed.
    pub reads_not_compared_with_feed: u64,
    /// Rows whose newest acknowledged write was read again after the load.
    pub rows_read_back: u64,
    /// The stale or corrupt results among those reads.
    pub read_back_violations: u64,
}

impl Findings {
    pub fn add_violation(&mut self, kind: ViolationKind, description: std::fmt::Arguments<'_>) {
        *self.violation_counts.entry(kind).or_default() += 1;
        if self.violation_examples.len() < MAX_EXAMPLE_COUNT {
            self.violation_examples.push(format!("{kind}: {description}"));
        }
    }

    pub fn count_violations(&self) -> u64 {
        self.violation_counts.values().sum()
    }

    pub fn count_violations_of(&self, kinds: &[ViolationKind]) -> u64 {
        kinds.iter().filter_map(|kind| self.violation_counts.get(kind)).sum()
    }

    pub fn merge(&mut self, other: Self) {
        for (kind, count) in other.violation_counts {
            *self.violation_counts.entry(kind).or_default() += count;
        }
        self.violation_examples.extend(other.violation_examples);
        self.violation_examples.truncate(MAX_EXAMPLE_COUNT);
        self.incomplete_checks.extend(other.incomplete_checks);
        self.reads_not_compared_with_feed += other.reads_not_compared_with_feed;
        self.rows_read_back += other.rows_read_back;
        self.read_back_violations += other.read_back_violations;
    }
}
