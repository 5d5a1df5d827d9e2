//! Checks the ordered change feed of a process's partition of the key space.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{Timestamp, cpu_cache};

use super::ledger::Digest;
use super::row_state::Version;
use super::{Checker, INITIAL_BALANCE, ViolationKind};
use crate::key_space::{RowIndex, Target};
use crate::value::{Checksum, Header, WriteId};

/// Owned by the feed consumer. Foreign transactions are checked only for their order.
pub struct FeedChecker {
    checker: Arc<Checker>,
    last_commit_ts: Timestamp,
    /// By row: the checksum of the last delivered version, or `NONE`.
    checksums: Vec<Checksum>,
    /// By account row.
    balances: Vec<i64>,
}

impl FeedChecker {
    /// `start_ts` is above the preload of every process, and below every other write of the run.
    pub fn new(checker: Arc<Checker>, start_ts: Timestamp) -> Self {
        checker.resolved_ts.store(start_ts.0, Ordering::Release);
        Self {
            last_commit_ts: Timestamp::ZERO,
            checksums: vec![Checksum::NONE; checker.rows.len()],
            balances: vec![INITIAL_BALANCE; checker.key_space.count_account_rows() as usize],
            checker,
        }
    }

    /// Overlaps the cache misses that checking `writes` would take one after another.
    pub fn prefetch_writes<'a>(&self, writes: impl Iterator<Item = &'a CommittedWrite> + Clone) {
        writes.clone().for_each(cpu_cache::prefetch);
        writes.clone().for_each(|write| cpu_cache::prefetch(&*write.mutations));
        let mutations = writes.flat_map(|write| &write.mutations);
        let buffers = mutations.clone().flat_map(|it| [Some(it.key()), it.value()]).flatten();
        buffers.for_each(|bytes| cpu_cache::prefetch(&bytes[..]));
        for mutation in mutations {
            if let Some(Target::Row(row)) = self.checker.key_space.parse_key(mutation.key()) {
                cpu_cache::prefetch(self.checker.get_row(row));
                cpu_cache::prefetch(&self.checksums[row.0 as usize]);
            }
        }
    }

    pub fn check_transaction(&mut self, commit_ts: Timestamp, mutations: &[Mutation]) {
        self.check_order(commit_ts);
        let mut write_id = None;
        let mut digest = Digest::default();
        let mut balance_change = 0;
        for mutation in mutations {
            let key = mutation.key();
            let Some(target) = self.checker.key_space.parse_key(key) else { continue };
            // A run never deletes, so a deletion of its key counts as a corrupt value.
            let value = mutation.value().map_or(&[][..], |value| value);
            let Some((header, checksum)) = self.checker.decode_checked(key, value) else {
                continue;
            };
            write_id = Some(header.write);
            digest.add(checksum);
            self.checker.record_committed(target, commit_ts, checksum);
            self.checker.history.lock().add_delivered(Version { commit_ts, checksum });
            if let Target::Row(row) = target {
                balance_change += self.apply_row(row, &header, checksum, commit_ts);
            }
        }
        // A partition can hold only one side of a transfer.
        if balance_change != 0 && self.checker.partition.is_whole() {
            let description =
                format_args!("the transaction at {commit_ts} changes the sum by {balance_change}");
            self.checker.report(ViolationKind::AccountSum, description);
        }
        if let Some(id) = write_id.filter(|id| id.process_index == self.checker.process_index) {
            self.match_with_ledger(id, digest, commit_ts);
        }
    }

    pub fn check_resolved(&mut self, resolved_ts: Timestamp) {
        let previous_ts = self.checker.get_resolved_ts();
        if resolved_ts < previous_ts {
            let description =
                format_args!("resolved timestamp {resolved_ts} follows {previous_ts}");
            return self.checker.report(ViolationKind::ResolvedRegression, description);
        }
        self.checker.resolved_ts.store(resolved_ts.0, Ordering::Release);
        self.checker.check_delivered_through(resolved_ts);
    }

    fn check_order(&mut self, commit_ts: Timestamp) {
        let (last_ts, resolved_ts) = (self.last_commit_ts, self.checker.get_resolved_ts());
        if commit_ts <= resolved_ts {
            let description =
                format_args!("commit {commit_ts} follows resolved timestamp {resolved_ts}");
            self.checker.report(ViolationKind::CommitBelowResolved, description);
        } else if commit_ts <= last_ts {
            let description = format_args!("commit {commit_ts} follows commit {last_ts}");
            self.checker.report(ViolationKind::FeedOutOfOrder, description);
        }
        self.last_commit_ts = last_ts.max(commit_ts);
    }

    /// Returns the change of the row's balance.
    fn apply_row(
        &mut self,
        row: RowIndex,
        header: &Header,
        checksum: Checksum,
        commit_ts: Timestamp,
    ) -> i128 {
        let previous = std::mem::replace(&mut self.checksums[row.0 as usize], checksum);
        if previous != Checksum::NONE && ![Checksum::NONE, previous].contains(&header.predecessor) {
            let description = format_args!(
                "the transaction at {commit_ts} read {:?} in {row:?}, but overwrote {previous:?}",
                header.predecessor
            );
            self.checker.report(ViolationKind::LostUpdate, description);
        }
        self.balances.get_mut(row.0 as usize).map_or(0, |balance| {
            i128::from(header.balance) - i128::from(std::mem::replace(balance, header.balance))
        })
    }

    fn match_with_ledger(&self, id: WriteId, digest: Digest, commit_ts: Timestamp) {
        let result = match self.checker.ledgers.get(usize::from(id.shard_index)) {
            Some(ledger) => ledger.lock().record_delivery(id.sequence, digest, commit_ts),
            None => Err((ViolationKind::FeedUnexpected, "was never sent".into())),
        };
        result.unwrap_or_else(|mismatch| self.checker.report_mismatch(id, mismatch));
    }
}
