//! The leader's changes to the directory: its own, and those that requests ask for.

use torpor_proto::placement::PlacementResponse;
use torpor_proto::region::MovePhase;
use torpor_proto::version::ClusterVersion;
use torpor_proto::{LogIndex, Timestamp, codec};
use torpor_raft::RaftGroup;

use super::Leadership;
use crate::clock::RunningTime;
use crate::directory::{DirectoryCommand, DirectoryRequest, Step};
use crate::message::BatchResult;
use crate::restore::{continue_restore, plan_request};
use crate::scheduler::Context;
use crate::state::{Command, State};
use crate::upgrade::continue_finalization;

/// Returns the last unapplied entry that changes the membership, or 0.
pub(super) fn find_unapplied_membership_index(raft: &RaftGroup) -> LogIndex {
    let append = raft.get_unapplied_append();
    let offset = append.entries.iter().rposition(|entry| {
        matches!(
            codec::decode(&entry.data),
            Ok(Command::Directory(DirectoryCommand::SetMembership { .. }))
        )
    });
    offset.map_or(LogIndex(0), |offset| LogIndex(append.first_index.0 + offset as u64))
}

impl Leadership {
    /// Of three voters, each may apply an unsafe entry, since every election needs it or the leader. That is false
    /// during a replacement, so an entry then commits only once it is safe.
    pub fn update_commit_hold(&self, raft: &mut RaftGroup, state: &State) {
        let is_replacing = state.directory.membership.replacement.is_some()
            || raft.get_applied().index < self.membership_index;
        raft.hold_commits(if is_replacing { |_| true } else { |_| false });
    }

    /// Follows the election, so that the leader of a migrated cluster
    /// answers nothing under the rules of an earlier version.
    pub fn activate_stored_version(
        &mut self,
        stored: ClusterVersion,
        raft: &mut RaftGroup,
        state: &State,
    ) {
        if state.directory.version.is_behind(stored) {
            let command = Command::Directory(DirectoryCommand::RaiseVersion(stored));
            self.first_index = raft.propose(command.encode());
        }
    }

    /// Does a bounded amount of work.
    pub fn run_directory(
        &mut self,
        raft: &mut RaftGroup,
        context: &mut Context,
        history_ts: Timestamp,
    ) {
        let applied_index = raft.get_applied().index;
        if applied_index < self.first_index {
            return;
        }
        self.reports.run_round(raft, &mut self.scheduler, context, &mut self.answers);
        if applied_index >= self.directory_index
            && let Some(command) = (self.continue_replacement(raft, context))
                .or_else(|| continue_finalization(context))
                .or_else(|| continue_restore(context))
                .or_else(|| self.scheduler.take_directory_command(context))
                .or_else(|| self.run_requests(context, history_ts))
        {
            if matches!(command, DirectoryCommand::SetMembership { .. }) {
                self.membership_index = raft.get_last_index().next();
            }
            let command = match command {
                DirectoryCommand::SetSettings(settings) => {
                    Command::ChangeSettings { settings, received_ts: context.current_ts }
                }
                command => Command::Directory(command),
            };
            self.directory_index = raft.propose(command.encode());
        }
        self.scheduler.run_due_work(context);
    }

    /// Returns when this leader has work to do without any input.
    pub fn get_deadline(&self, applied_index: LogIndex) -> RunningTime {
        match self.followers.get_deadline().min(self.held_outputs.get_deadline()) {
            deadline if applied_index < self.first_index => deadline,
            _ if self.reports.can_run(applied_index) => RunningTime::ZERO,
            deadline => deadline.min(self.scheduler.get_deadline()),
        }
    }

    /// The previous step and an entry of this term are applied, as Raft requires for the next step.
    fn continue_replacement(
        &mut self,
        raft: &RaftGroup,
        context: &Context,
    ) -> Option<DirectoryCommand> {
        let membership = context.directory.membership;
        let change = membership.replacement?;
        let is_ready = match change.phase {
            MovePhase::Learning => {
                self.followers.is_caught_up(context.now, change.to, raft.get_commit().index)
            }
            _ => self.confirm_phase(raft),
        };
        let membership = membership.advance_replacement();
        is_ready.then_some(DirectoryCommand::SetMembership { membership, joined: None })
    }

    /// Returns `true` once, when no old disk can take a majority back before the current phase. The old
    /// voters could otherwise elect a leader beside that of the new ones. No timeout ends this wait, since the
    /// predecessor can return.
    fn confirm_phase(&mut self, raft: &RaftGroup) -> bool {
        let index = *self.phase_confirmation.get_or_insert(raft.get_last_index().next());
        let is_confirmed = self.held_outputs.get_safe_index() >= index;
        self.phase_confirmation.take_if(|_| is_confirmed).is_some()
    }

    /// Answers requests until one needs a command.
    fn run_requests(
        &mut self,
        context: &mut Context,
        history_ts: Timestamp,
    ) -> Option<DirectoryCommand> {
        let (directory, config, liveness) = (context.directory, context.config, context.liveness);
        while let Some((origin, (request, matched_key_count))) = self.directory_queue.0.front_mut()
        {
            let step = match request {
                DirectoryRequest::JoinStore(join) => {
                    directory.plan_store_join(join, config.cluster, |id, has_same_address| {
                        self.scheduler.describe_replacement_blocker(id, has_same_address, context)
                    })
                }
                DirectoryRequest::JoinMember(join) => {
                    directory.plan_member_join(join, config, |member| !liveness.is_down(member))
                }
                DirectoryRequest::Operate(request, time) => {
                    self.scheduler.plan_request(request, *time, context)
                }
                DirectoryRequest::StageSplitKeys { offset, keys } => {
                    let chunk_bytes = config.tuning.chunk_bytes;
                    directory.plan_staging(*offset, keys, matched_key_count, chunk_bytes)
                }
                DirectoryRequest::CreateRegions { split_key_count, split_key_hash } => {
                    directory.plan_creation(*split_key_count, *split_key_hash)
                }
                DirectoryRequest::Restore(request) => {
                    let issue_timestamp = || self.allocator.as_mut()?.allocate_timestamps(1);
                    plan_request(request, context, history_ts, issue_timestamp)
                }
            };
            let result = match step {
                Ok(Step::Propose(command)) => return Some(command),
                Ok(Step::Respond(response)) => Ok(response),
                Err(error) => Err(error),
            };
            // An old disk could otherwise lose the join, and the successor's ID would be issued again.
            let is_join = matches!(result, Ok(PlacementResponse::JoinedMember { .. }));
            let answers = match is_join || request.needs_safe_state() {
                true => &mut self.answers,
                false => &mut self.safe_answers,
            };
            answers.push((*origin, BatchResult::Directory(result)));
            self.directory_queue.0.pop_front();
            // The followers answer directory reads from their own state.
            self.followers.request_broadcast();
        }
        None
    }
}
