//! Commits a [table](torpor_proto::table): consecutive transactions in one entry, whose rows only tasks read.
//!
//! The leader does not know the written keys, so the table excludes everything else in its region. It is
//! appended only while no lock and no other proposal exists, nothing is appended until it is applied, and
//! every read waits for it.

use std::sync::Arc;

use torpor_engine::Engine;
use torpor_engine::rows::inspect_table;
use torpor_proto::request::Response;
use torpor_proto::table::{CommittedTable, TableRequest, TableSummary};
use torpor_proto::txn::{ContentHash, Outcome};
use torpor_proto::{Error, Timestamp};

use super::pipeline::{Queued, Waiter};
use super::prefetch::Prefetched;
use super::proposer::{Admission, Proposer};
use super::validation::Interruption;
use crate::Counter;
use crate::io::Token;
use crate::region::{Command, Effects};

pub(crate) struct TableProposal {
    pub(super) request: TableRequest,
    /// `None` before the first prefetch.
    summary: Option<TableSummary>,
}

impl TableProposal {
    pub fn new(request: TableRequest) -> Self {
        Self { request, summary: None }
    }

    /// Returns the number of timestamps that the table needs before its last one.
    pub(super) fn count_extra_timestamps(&self) -> u64 {
        self.summary.map_or(0, |summary| u64::from(summary.txn_count) - 1)
    }

    /// Runs in a task. A table over older versions would be correct, but the engine would not count them
    /// as garbage.
    pub(super) fn prefetch(
        &mut self,
        engine: &dyn Engine,
        results: &mut Prefetched,
    ) -> Result<(), Error> {
        let range = self.request.get_range();
        if self.summary.is_none() {
            self.summary = Some(inspect_table(&self.request.frame, range)?);
        }
        engine.scan(range, Timestamp::MAX, false, &mut |_, _| {
            results.conflict = Some(range.clone());
            false
        });
        Ok(())
    }
}

impl Proposer<'_> {
    pub(super) fn admit_table(
        &mut self,
        token: Token,
        table: &TableProposal,
        last_ts: Timestamp,
        prefetched: Option<&Prefetched>,
    ) -> Result<Admission, Interruption> {
        let is_proposal = |queued| matches!(queued, &Queued::Proposal { .. });
        if !self.pipeline.table.is_empty() || self.pipeline.queue.iter().any(is_proposal) {
            return Err(Error::Busy(self.descriptor.id).into());
        }
        match self.admit_commit(token, &table.request.txn, last_ts, prefetched)? {
            Admission::Admitted(..) if table.summary.is_none() => Err(Interruption::CacheMiss),
            admission => Ok(admission),
        }
    }

    /// A measurement that runs or is due would overwrite the size, and only one finds a key for a split.
    fn can_skip_measurement(&self, table: TableSummary) -> bool {
        let state = self.applied_state;
        let total_bytes = state.get_estimated_bytes(Timestamp::ZERO) + u64::from(table.byte_count);
        let split_bytes = self.context.env.config.tuning.split_bytes;
        u64::from(state.summary.written_bytes) <= split_bytes / 512
            && state.summary.deleted_key_count == 0
            && self.pipeline.administration.is_idle()
            && total_bytes <= split_bytes
    }

    pub(super) fn append_table(
        &mut self,
        token: Token,
        TableProposal { request: TableRequest { mut txn, frame }, summary }: TableProposal,
        content_hash: ContentHash,
        last_ts: Timestamp,
    ) {
        self.context.output.counters.increment(Counter::TableCommits);
        let (summary, retry_key) = (summary.expect("it was admitted"), txn.get_retry_key());
        let first_ts = Timestamp(last_ts.0 + 1 - u64::from(summary.txn_count));
        let (header, range) = (txn.header, txn.read_set.spans.remove(0));
        let is_measured = self.can_skip_measurement(summary);
        let table =
            Arc::new(CommittedTable { first_ts, header, range, summary, is_measured, frame });
        let effects = Effects::for_table(table.clone(), retry_key.clone(), content_hash);
        let index = self.append(&Command::Table { table, retry_key, content_hash });
        self.add_effects(index, effects);
        self.pipeline.table_index = Some(index);
        let reply = Ok(Response::Outcome(Outcome::Committed(last_ts)));
        self.wait_for_log(Waiter::Request { token, reply });
    }
}
