//! Snapshots for a follower that is behind the leader's log.
//!
//! The leader offers only the region's state. The follower then pulls the data that is newer than its
//! own, chunk by chunk, and installs the state last. Versions are committed and immutable, so the
//! sender keeps nothing between chunks, the follower deletes nothing, and a crash or a read at any
//! point finds every key that it found before. A follower that missed only an election pulls nothing.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use torpor_proto::message::{DataChunk, QueryId, RegionBody};
use torpor_proto::raft::LogPosition;
use torpor_proto::region::Peer;
use torpor_proto::{LogIndex, MonotonicTime, RegionId, Term, Timestamp, codec};

use super::{Activity, Replica};
use crate::Counter;
use crate::feed::RecentWrites;
use crate::region::{LogItem, RegionState};
use crate::task::{Export, Job};
use crate::worker::Context;

/// The most pulls that one worker runs at once. Each has one chunk in flight.
const MAX_ACTIVE_PULLS: usize = 8;
/// A chunk is requested again after this many rounds. It is short because the region may have no
/// majority without this replica, and it doubles for a slow link.
const CHUNK_TIMEOUT_ROUNDS: u32 = 4;
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;

pub(super) struct Pull {
    source: Peer,
    term: Term,
    applied: LogPosition,
    state: RegionState,
    since: Timestamp,
    cursor: Bytes,
    /// The chunk in flight and when it was requested. `None` while the pull waits for its turn.
    request: Option<(QueryId, MonotonicTime)>,
    /// Rises with each timeout, and falls with each chunk.
    timeout_doublings: u32,
}

#[derive(Default)]
pub(crate) struct PullQueue {
    waiting: VecDeque<RegionId>,
    active_count: usize,
}

impl PullQueue {
    pub fn take_startable(&mut self) -> Option<RegionId> {
        self.waiting.pop_front_if(|_| self.active_count < MAX_ACTIVE_PULLS)
    }
}

impl Replica {
    fn get_pull(&mut self) -> Option<&mut Pull> {
        match &mut self.activity {
            Activity::Awake(awake) => awake.pull.as_deref_mut(),
            Activity::Hibernated { .. } => None,
        }
    }

    pub fn is_pulling(&self) -> bool {
        self.get_awake().is_some_and(|awake| awake.pull.is_some())
    }

    pub fn handle_snapshot_offer(
        &mut self,
        source: Peer,
        term: Term,
        applied: LogPosition,
        state: &[u8],
        context: &mut Context,
    ) {
        let Ok(state) = codec::decode::<RegionState>(state) else { return };
        if term < self.get_term() {
            return;
        }
        self.update_group(context, |group| group.observe_term(term));
        let since = self.state.get_complete_ts();
        let needs_data = applied.index > self.get_applied().index && state.newest_commit_ts > since;
        let pull = Pull {
            source,
            term,
            applied,
            state,
            since,
            cursor: Bytes::new(),
            request: None,
            timeout_doublings: 0,
        };
        match self.get_pull() {
            // The leader repeats its offer until the follower has installed one.
            Some(current) if current.term == term && current.request.is_some() => {}
            Some(current) if needs_data && current.request.is_none() => *current = pull,
            _ => {
                self.abandon_pull(context);
                if !needs_data {
                    return self.install_snapshot(pull, context);
                }
                self.wake(context).pull = Some(Box::new(pull));
                context.pulls.waiting.push_back(self.get_region_id());
            }
        }
    }

    pub fn start_pull(&mut self, context: &mut Context) {
        if self.get_pull().is_some_and(|pull| pull.request.is_none()) {
            context.pulls.active_count += 1;
            self.request_chunk(context);
        }
    }

    /// The request waits for the log, so a slow disk slows the transfer instead of filling memory.
    fn request_chunk(&mut self, context: &mut Context) {
        let Some(pull) = self.get_pull() else { return };
        let (id, source) = (context.take_query_id(), pull.source);
        pull.request = Some((id, context.now));
        let (applied_index, since, cursor) = (pull.applied.index, pull.since, pull.cursor.clone());
        let body = RegionBody::SnapshotPull { id, applied_index, since, cursor };
        context.counters.increment(Counter::RegionMessages);
        context.log.after_sync.messages.push((source.store, self.address_message(source, body)));
    }

    pub fn handle_snapshot_pull(
        &mut self,
        to: Peer,
        id: QueryId,
        applied_index: LogIndex,
        since: Timestamp,
        cursor: Bytes,
        context: &mut Context,
    ) {
        context.counters.increment(Counter::RegionMessages);
        // The next commit may wait for this transfer, and another leader would only repeat it.
        if let Activity::Awake(awake) = &mut self.activity {
            awake.commit_progress.1 = context.running_time;
        }
        // After a restart, this replica can be behind the state that it offered.
        if self.get_applied().index < applied_index {
            let body = RegionBody::SnapshotChunk { id, chunk: None };
            return context.send(to.store, self.address_message(to, body));
        }
        let (region, range) = (self.get_region_id(), self.state.descriptor.range.clone());
        let byte_limit = context.config.tuning.snapshot_chunk_bytes;
        let export = Export { region, from: self.id, to, id, range, since, cursor, byte_limit };
        context.run_task(Job::Export(export));
    }

    pub fn handle_snapshot_chunk(
        &mut self,
        id: QueryId,
        chunk: Option<Box<DataChunk>>,
        context: &mut Context,
    ) {
        let is_awaited = |pull: &&mut Pull| pull.request.is_some_and(|request| request.0 == id);
        let Some(pull) = self.get_pull().filter(is_awaited) else { return };
        let Some(mut chunk) = chunk else { return self.abandon_pull(context) };
        context.counters.increment(Counter::SnapshotChunks);
        let next_cursor = chunk.next_cursor.take();
        context.engine_batch.writes.extend(chunk.writes.iter().cloned().map(Arc::new));
        context.engine_batch.retry_records.extend(chunk.retry_records.iter().cloned());
        context.flush_engine_batch();
        context.log.items.push(LogItem::Import(chunk));
        if let Some(cursor) = next_cursor {
            pull.cursor = cursor;
            pull.timeout_doublings = pull.timeout_doublings.saturating_sub(1);
            self.request_chunk(context);
        } else if let Some(pull) = self.take_pull(context) {
            self.install_snapshot(*pull, context);
        }
    }

    /// Raft acknowledges the snapshot only after the log write, which follows those of the data.
    fn install_snapshot(&mut self, pull: Pull, context: &mut Context) {
        let Pull { source, term, applied, state, .. } = pull;
        let (region, index) = (self.get_region_id(), self.get_applied().index);
        if !self
            .update_group(context, |group| group.install_snapshot(source.replica, term, applied))
        {
            return;
        }
        context.counters.increment(Counter::Snapshots);
        let awake = self.wake(context);
        awake.recent_writes = RecentWrites::new(state.newest_commit_ts);
        awake.last_active_at = context.now;
        self.state = state;
        context.log.items.push(LogItem::Applied { region, index });
        context.log.items.push(LogItem::Snapshot(Box::new(self.get_record())));
        context.log.after_sync.persisted.push((region, applied));
    }

    /// Once a round: repeats a lost request, and gives up on a source that is gone or deposed.
    pub fn check_pull(&mut self, context: &mut Context) {
        let term = self.get_term();
        let Some(pull) = self.get_pull() else { return };
        let timeout = context.get_rounds(CHUNK_TIMEOUT_ROUNDS << pull.timeout_doublings);
        if pull.term < term || !context.liveness.is_answering(pull.source.store) {
            self.abandon_pull(context);
        } else if pull.request.is_some_and(|(_, sent_at)| context.now - sent_at >= timeout) {
            pull.timeout_doublings = (pull.timeout_doublings + 1).min(MAX_TIMEOUT_DOUBLINGS);
            self.request_chunk(context);
        }
    }

    pub(super) fn abandon_pull(&mut self, context: &mut Context) {
        self.take_pull(context);
    }

    fn take_pull(&mut self, context: &mut Context) -> Option<Box<Pull>> {
        let Activity::Awake(awake) = &mut self.activity else { return None };
        let pull = awake.pull.take()?;
        context.pulls.active_count -= usize::from(pull.request.is_some());
        Some(pull)
    }
}
