//! Applies committed entries, and releases what waited for them.

use torpor_proto::LogIndex;
use torpor_proto::raft::EntryData;

use super::{Activity, Replica};
use crate::Counter;
use crate::txn::Pipeline;
use crate::worker::Context;

impl Replica {
    pub(super) fn apply_committed(&mut self, context: &mut Context) {
        if self.is_log_only() {
            return;
        }
        self.request_certification(context);
        let Activity::Awake(awake) = &mut self.activity else { return };
        let region = self.state.descriptor.id;
        // The entries that a waiting read needs can arrive after the leader's reply.
        if let Some(&(commit, _)) = awake.apply_waiters.last()
            && !awake.group.is_leader()
        {
            awake.group.observe_commit(commit);
        }
        while let Activity::Awake(awake) = &mut self.activity
            && let Some((index, entry)) = awake.group.take_committed_entry()
        {
            context.output.counters.increment(Counter::EntriesApplied);
            awake.empty_entry_count =
                if entry.data.is_empty() { awake.empty_entry_count.saturating_add(1) } else { 0 };
            // Applying a change can commit or append more, which must be written first.
            if self.apply_entry(index, &entry.data, context) {
                self.wake(context).mark_touched(region, context);
                break;
            }
        }
        let Activity::Awake(awake) = &mut self.activity else { return };
        let applied = awake.group.get_applied();
        let released =
            awake.apply_waiters.extract_if(.., |(commit, _)| commit.index <= applied.index);
        context.reads.add_indexed(released.map(|(_, read)| read));
        if !awake.group.is_leader() || applied.term < awake.group.get_term() {
            return;
        }
        if awake.pipeline.is_none() {
            awake.pipeline =
                Some(Box::new(Pipeline::new(&self.state, applied.index, context.env.now)));
            awake.is_awaiting_safe_term = true;
            self.query_inherited_locks(context);
        }
        if let Activity::Awake(awake) = &mut self.activity
            && awake.group.is_term_safe()
            && std::mem::take(&mut awake.is_awaiting_safe_term)
        {
            self.request_failover_round(context);
            context.borrow_reader().resume_deferred_reads(self);
        }
        self.release_applied_requests(context);
        self.send_commit_notice(context);
        self.continue_changes(context);
    }

    /// Returns whether the entry changed the region.
    fn apply_entry(&mut self, index: LogIndex, data: &EntryData, context: &mut Context) -> bool {
        let region = self.get_region_id();
        let deleted_key_count = self.state.summary.deleted_key_count;
        let measured = self.state.summary.measured;
        let mut effects = self.state.apply_entry(index, data);
        if self.state.summary.measured != measured {
            self.schedule_size_report(context);
        }
        // A pull's source may lack this entry. Its chunks could then restore a version whose deletion
        // has been collected here, or write to keys that this replica no longer holds.
        if effects.write.is_some() || effects.change.is_some() {
            context.abandon_pull(region);
        }
        if let Some(commit_ts) = effects.commit_ts {
            assert!(
                commit_ts > self.resolved_ts,
                "entry {index} of region {region} commits at {commit_ts:?}, which is not above the \
                 resolved timestamp {:?}",
                self.resolved_ts
            );
            if self.state.summary.deleted_key_count > deleted_key_count {
                self.record_deletion(commit_ts);
            }
        }
        if let (Some(write), Activity::Awake(awake)) = (&effects.write, &mut self.activity) {
            awake.recent_writes.insert(write);
        }
        effects.move_to_batch(&mut context.output.engine_batch);
        effects.change.map(|change| self.handle_change(index, *change, context)).is_some()
    }
}
