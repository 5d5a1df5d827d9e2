//! Writes the Raft log, sends Raft's messages, and applies committed entries.

use std::time::Duration;

use torpor_proto::raft::LogPosition;
use torpor_proto::stamp::WitnessEpoch;
use torpor_proto::{NodeId, codec};
use torpor_raft::Outgoing;

use super::Member;
use crate::counters::Counter;
use crate::directory::DirectoryCommand;
use crate::io::Action;
use crate::log::Record;
use crate::message::Body;
use crate::state::Command;

const MAX_APPLIED_BYTES_PER_FLUSH: usize = 128 << 10;
/// What an entry of region updates counts toward that bound, since it is slow to apply for its size.
const REGION_ENTRY_BYTES: usize = 64 << 10;
/// The log grows more often, except while the leader holds its commits.
const CERTIFICATION_RETRY_INTERVAL: Duration = Duration::from_millis(150);
const MAX_UNSYNCED_MESSAGES: usize = 4096;
const MAX_LOG_TAIL_ENTRIES: u64 = 1 << 16;
/// How much the tail may exceed its limit for a reachable follower that is catching up.
const CATCH_UP_TAIL_FACTOR: usize = 8;

impl Member {
    pub(super) fn write_record(&mut self, record: &Record) {
        let (action, byte_count) = self.log.append_record(self.clock.running, record);
        self.actions.push(action);
        self.images.log_bytes += byte_count;
        self.counters.add(Counter::LogBytes, byte_count as u64);
    }

    pub(super) fn write_raft_log(&mut self) {
        if let Some(append) = self.raft.take_log_append() {
            self.write_record(&Record::Append(append));
        }
    }

    pub(super) fn handle_log_synced(&mut self, sequence: u64) {
        if let Some(position) = self.log.handle_synced(self.clock.running, sequence) {
            self.raft.handle_persisted(position);
            (self.synced_index, self.uncertified_position) = (position.index, Some(position));
        }
        while let Some((_, to, body)) =
            self.unsynced_messages.pop_front_if(|(required, ..)| *required <= sequence)
        {
            self.outbox.push((to, body));
        }
    }

    pub(super) fn request_certification(&mut self) {
        let leader = match &self.leadership {
            Some(it) => it.needs_certification().then_some(self.config.id),
            None => self.certification_leader,
        };
        let is_retry_due = self.clock.running >= self.certification_retry_time;
        if let Some(leader) = leader
            && let Some(position) = (self.uncertified_position.take())
                .or_else(|| self.raft.find_persisted_position().filter(|_| is_retry_due))
        {
            self.certification_retry_time = self.clock.running + CERTIFICATION_RETRY_INTERVAL;
            self.actions.push(Action::CertifyLog { leader, position });
        }
    }

    /// A log that ends in the leader's term equals the leader's up to there.
    pub(super) fn handle_certification(
        &mut self,
        member: NodeId,
        position: LogPosition,
        epoch: WitnessEpoch,
    ) {
        if let Some(leadership) = &mut self.leadership
            && position.term == self.raft.get_term()
            && leadership.witnesses.accept_certification(epoch)
        {
            leadership.gate.record_certified_vote(member);
            leadership.held_outputs.record_certification(member, position.index);
        }
    }

    /// Sends `body` once every record written so far is durable. While the disk hangs, the excess is
    /// dropped like any lost message.
    pub(super) fn send_after_sync(&mut self, to: NodeId, body: Body) {
        let sequence = self.log.get_last_sequence();
        if self.log.is_synced(sequence) {
            self.outbox.push((to, body));
        } else if self.unsynced_messages.len() < MAX_UNSYNCED_MESSAGES {
            self.unsynced_messages.push_back((sequence, to, body));
        }
    }

    /// Call it after [`Self::write_raft_log`].
    pub(super) fn drain_raft_messages(&mut self) {
        for outgoing in self.raft.drain_outgoing().collect::<Vec<_>>() {
            match outgoing {
                Outgoing::Message { to, message, needs_sync: true } => {
                    self.send_after_sync(NodeId(to.0), Body::Raft(message));
                }
                Outgoing::Message { to, message, needs_sync: false } => {
                    self.outbox.push((NodeId(to.0), Body::Raft(message)));
                }
                // The commit of the applied entry may rest on a later one, which the receiver would lack.
                Outgoing::Snapshot { .. }
                    if self.raft.get_applied().term < self.raft.get_commit().term => {}
                Outgoing::Snapshot { to } => {
                    let Some(leadership) = &mut self.leadership else { continue };
                    let (now, to) = (self.clock.running, NodeId(to.0));
                    let image = self.state.take_image(self.config.tuning.chunk_bytes);
                    leadership.followers.start_snapshot(now, to, &self.raft, image);
                }
            }
        }
    }

    /// Applies a bounded amount of entries, and returns whether more may be committed.
    pub(super) fn apply_committed_entries(&mut self) -> bool {
        let mut applied_bytes = 0;
        while applied_bytes < MAX_APPLIED_BYTES_PER_FLUSH {
            let Some((index, entry)) = self.raft.take_committed_entry() else { return false };
            if entry.data.is_empty() {
                continue;
            }
            applied_bytes += entry.data.len();
            let command = codec::decode(&entry.data)
                .unwrap_or_else(|error| panic!("committed placement entry {index}: {error}"));
            if let Command::Directory(DirectoryCommand::UpdateRegions(_)) = command {
                applied_bytes += REGION_ENTRY_BYTES;
            }
            self.apply_command(command);
        }
        true
    }

    fn apply_command(&mut self, command: Command) {
        self.has_seen_live_timeline |= command.find_timestamp_bound().is_some()
            && self.raft.get_applied().term == self.get_term()
            && self.get_leader().is_some();
        let is_membership_change =
            matches!(command, Command::Directory(DirectoryCommand::SetMembership { .. }));
        if is_membership_change
            || matches!(command, Command::Directory(DirectoryCommand::PutNodes(_)))
        {
            self.actions.push(Action::TopologyChanged);
        }
        self.state.apply_command(command);
        self.safe_points.observe_nodes(self.raft.get_applied().index, &self.state);
        if is_membership_change {
            self.raft.set_configuration(self.state.directory.membership.to_configuration());
            self.adopt_membership();
        }
    }

    pub(super) fn discard_log_tail(&mut self) {
        let last_index = self.raft.get_applied().index.min(self.synced_index);
        let followers = self.leadership.as_ref().map(|leadership| &leadership.followers);
        let needed_after = followers.and_then(|all| all.get_discardable_index(self.clock.running));
        while self.discarded_index < last_index {
            let is_needed = needed_after.is_some_and(|index| index <= self.discarded_index);
            let factor = if is_needed { CATCH_UP_TAIL_FACTOR } else { 1 };
            if self.raft.get_tail_bytes() <= factor * self.config.tuning.log_tail_bytes
                && last_index.0 - self.discarded_index.0 <= factor as u64 * MAX_LOG_TAIL_ENTRIES
            {
                return;
            }
            self.discarded_index = self.discarded_index.next();
            self.raft.discard_entries_through(self.discarded_index);
        }
    }
}
