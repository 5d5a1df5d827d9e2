//! One replica's host: its disk, its state machine, and the operations that it can start.

use std::collections::VecDeque;

use rand::Rng;
use rand::seq::IndexedRandom;
use torpor_proto::raft::{Entry, EntryData, LogPosition, RaftBody, RaftMessage, WonElection};
use torpor_proto::{LogIndex, ReplicaId, Term, codec};
use torpor_raft::{AppliedEntries, Configuration, DurableState, HardState, LogAppend, Outgoing};

use crate::pair::{Pair, call_both};
use crate::{Body, Environment, Event, Packet, REPLICA_COUNT};

/// An entry's first byte is its kind.
const REPLACEABLE: u8 = 0;
const HELD: u8 = 1;
const CONFIGURATION: u8 = 2;

fn is_held(data: &[u8]) -> bool {
    data.first().is_some_and(|kind| *kind != REPLACEABLE)
}

fn find_configuration(entry: &Entry) -> Option<Configuration> {
    let encoding = entry.data.strip_prefix(&[CONFIGURATION])?;
    let (voters, outgoing_voters, learners) = codec::decode(encoding).unwrap();
    Some(Configuration { voters, outgoing_voters, learners })
}

enum Write {
    Append(LogAppend),
    Reset(DurableState, Configuration),
    /// Leaves once the earlier writes are durable.
    Packet(Packet),
}

pub struct Host {
    id: ReplicaId,
    pair: Pair,
    disk: (DurableState, Configuration),
    unsynced_writes: VecDeque<Write>,
    stored: AppliedEntries,
    /// The leader proposes nothing until it has applied this index.
    blocking_index: LogIndex,
}

impl Host {
    pub fn new(id: ReplicaId, disk: (DurableState, Configuration)) -> Self {
        let mut state = disk.0.clone();
        state.assume_unsynced_win(id);
        let mut pair = Pair::new(id, &disk.1, state);
        call_both!(pair, |it| it.hold_commits(is_held));
        let (unsynced_writes, stored, blocking_index) = Default::default();
        Self { id, pair, disk, unsynced_writes, stored, blocking_index }
    }

    pub fn finish_step(&mut self, env: &mut Environment) {
        self.pair.compare_states();
        if self.pair.group.is_leader() {
            env.record_leader(self.pair.group.get_term(), self.id);
        } else {
            self.blocking_index = LogIndex(0);
            // `raft-rs` would spend the budget on the followers of a new leader in the order of a hash map.
            call_both!(self.pair, |it| it.limit_catch_up(LogIndex(0), 0));
        }
    }

    pub fn restart(&mut self) {
        *self = Self::new(self.id, self.disk.clone());
    }

    pub fn handle_packet(&mut self, Packet { from, body, .. }: Packet, env: &mut Environment) {
        let was_leader = self.pair.group.is_leader();
        match body {
            Body::Raft(message) => {
                env.count_if(
                    matches!(message.body, RaftBody::AppendRejected { .. }),
                    Event::Rejection,
                );
                call_both!(self.pair, |it| it.handle_message(from, message.clone()))
            }
            Body::Snapshot(term, position, configuration) => {
                self.handle_snapshot(from, term, position, configuration, env)
            }
            Body::Commit(commit) if !was_leader => {
                call_both!(self.pair, |it| it.observe_commit(commit))
            }
            Body::Commit(_) => {}
            Body::Claim(election) => {
                _ = call_both!(self.pair, |it| it.admit_leader(from, election))
            }
            Body::Suffix(previous, entries) => {
                let last = self.pair.group.get_last_position();
                call_both!(self.pair, |it| it.is_log_up_to_date(previous));
                call_both!(self.pair, |it| it.extend_log(previous, entries.clone()));
                env.count_if(last != self.pair.group.get_last_position(), Event::Extension);
            }
        }
        if self.pair.group.is_leader() && !was_leader {
            call_both!(self.pair, |it| it.get_election_position());
            env.count_if(true, Event::Election);
        }
    }

    fn handle_snapshot(
        &mut self,
        from: ReplicaId,
        term: Term,
        position: LogPosition,
        configuration: Configuration,
        env: &mut Environment,
    ) {
        let group = &self.pair.group;
        let is_rebase = env.rng.random_bool(0.2)
            && position.index > group.get_applied().index
            && position.term <= group.get_term()
            && (group.has_entry(position) || position.index > group.get_commit().index);
        if is_rebase {
            call_both!(self.pair, |it| it.rebase_log(position, configuration.clone()));
        } else if !call_both!(self.pair, |it| {
            it.install_snapshot(from, term, position, configuration.clone())
        }) {
            return;
        }
        env.count_if(true, if is_rebase { Event::Rebase } else { Event::Snapshot });
        let mut state = DurableState::new(self.pair.group.get_hard_state(), position);
        state.entries = call_both!(self.pair, |it| it.get_unapplied_append()).entries.into_vec();
        self.unsynced_writes.push_back(Write::Reset(state, configuration));
        self.stored = AppliedEntries::default();
    }

    pub fn write_log(&mut self) {
        let append = call_both!(self.pair, |it| it.take_log_append());
        self.unsynced_writes.extend(append.map(Write::Append));
    }

    pub fn flush(&mut self, env: &mut Environment) {
        self.write_log();
        if env.rng.random() {
            call_both!(self.pair, |it| it.merge_acceptances());
        }
        let outgoing = call_both!(self.pair, |it| Vec::from_iter(it.drain_outgoing()));
        let group = &self.pair.group;
        for outgoing in outgoing {
            let (to, body, needs_sync) = match outgoing {
                Outgoing::Message { to, message, needs_sync } => {
                    (to, Body::Raft(message), needs_sync)
                }
                Outgoing::Snapshot { to } => {
                    let configuration = group.get_configuration().clone();
                    (
                        to,
                        Body::Snapshot(group.get_term(), group.get_applied(), configuration),
                        false,
                    )
                }
            };
            let packet = Packet { from: self.id, to, body };
            match needs_sync && !self.unsynced_writes.is_empty() {
                true => self.unsynced_writes.push_back(Write::Packet(packet)),
                false => env.packets.push(packet),
            }
        }
        while env.rng.random_bool(0.95)
            && let Some((index, entry)) = call_both!(self.pair, |it| it.take_committed_entry())
        {
            env.record_applied(index, &entry);
            if let Some(configuration) = find_configuration(&entry) {
                return self.apply_configuration(configuration, env);
            }
        }
    }

    fn apply_configuration(&mut self, configuration: Configuration, env: &mut Environment) {
        env.count_if(!configuration.outgoing_voters.is_empty(), Event::JointConfiguration);
        call_both!(self.pair, |it| it.limit_catch_up(LogIndex(0), 0));
        call_both!(self.pair, |it| it.set_configuration(configuration.clone()));
        if self.pair.group.is_leader() && configuration.learners.contains(&self.id) {
            self.pair.compare_states();
            call_both!(self.pair, |it| it.step_down());
            env.count_if(true, Event::Demotion);
        }
    }

    /// Makes the oldest writes durable.
    pub fn sync(&mut self, env: &mut Environment) {
        while let Some(write) = self.unsynced_writes.pop_front() {
            let position = match write {
                Write::Append(append) => {
                    let position = append.get_last_position();
                    self.disk.0.replay(append).unwrap();
                    position
                }
                Write::Reset(state, configuration) => {
                    self.disk = (state, configuration);
                    Some(self.disk.0.applied)
                }
                Write::Packet(packet) => {
                    env.packets.push(packet);
                    None
                }
            };
            if let Some(position) = position {
                call_both!(self.pair, |it| it.handle_persisted(position));
            }
            if env.rng.random_bool(0.1) {
                return;
            }
        }
    }

    pub fn campaign(&mut self) {
        call_both!(self.pair, |it| it.campaign());
    }

    pub fn has_leader(&self) -> bool {
        self.pair.group.get_leader().is_some()
    }

    /// Drops an idle group, and builds it again.
    pub fn hibernate(&mut self, env: &mut Environment) {
        let group = &self.pair.group;
        if !group.is_idle() || !group.is_term_safe() || !self.unsynced_writes.is_empty() {
            return;
        }
        let matched =
            Vec::from_iter(self.list_followers().map(|it| (it, group.get_matched_index(it))));
        let (is_leader, configuration) = (group.is_leader(), group.get_configuration().clone());
        let state = DurableState::new(group.get_hard_state(), group.get_applied());
        let applied = call_both!(self.pair, |it| it.get_applied_entries());
        (self.pair, self.stored) = (Pair::new(self.id, &configuration, state), Default::default());
        call_both!(self.pair, |it| it.hold_commits(is_held));
        if is_leader {
            call_both!(self.pair, |it| it.restore_leadership(matched.clone()));
            env.count_if(true, Event::RestoredLeader);
        }
        if env.rng.random() {
            call_both!(self.pair, |it| it.restore_applied_entries(applied.clone()));
        }
    }

    /// Frees or stores old entries, or reads stored ones.
    pub fn manage_entries(&mut self, env: &mut Environment) {
        let applied_index = self.pair.group.get_applied().index;
        let index = LogIndex(applied_index.0.saturating_sub(env.rng.random_range(0..4)));
        if let Some(request) = self.pair.group.find_read_request() {
            let offset = (request.first_index.0 - self.stored.base.index.0 - 1) as usize;
            let mut loaded = self.stored.clone();
            loaded.entries.truncate(offset + env.rng.random_range(1..4));
            call_both!(self.pair, |it| it.send_loaded_entries(loaded.clone()));
            return env.count_if(true, Event::StoredRead);
        }
        if env.rng.random_bool(0.3) {
            self.stored = AppliedEntries::default();
            call_both!(self.pair, |it| it.set_stored_terms(Vec::new()));
            return call_both!(self.pair, |it| it.discard_entries_through(index));
        }
        let byte_limit = env.rng.random_range(1..4000);
        let taken = call_both!(self.pair, |it| it.take_oldest_entries(index, byte_limit));
        if self.stored.entries.is_empty() {
            self.stored.base = taken.base;
        }
        self.stored.entries.extend(taken.entries);
        let mut term_ends = vec![self.stored.base];
        for run in self.stored.entries.chunk_by(|left, right| left.term == right.term) {
            let index = LogIndex(term_ends.last().unwrap().index.0 + run.len() as u64);
            term_ends.push(LogPosition { index, term: run[0].term });
        }
        call_both!(self.pair, |it| it.set_stored_terms(term_ends.clone()));
    }

    /// Sends what replicas exchange outside the Raft group.
    pub fn send_notice(&mut self, env: &mut Environment) {
        let group = &self.pair.group;
        let body = match env.rng.random_range(0..4) {
            0 if group.is_leader() => {
                Body::Claim(WonElection { term: group.get_term(), last: None })
            }
            1 if !group.is_leader() => {
                let previous =
                    *[group.get_applied(), group.get_log_start()].choose(&mut env.rng).unwrap();
                let entries = call_both!(self.pair, |it| it.list_entries_after(previous));
                // An uncommitted suffix must not change the configuration.
                let entries = entries.into_iter().take_while(|it| find_configuration(it).is_none());
                Body::Suffix(previous, entries.collect())
            }
            _ => Body::Commit(group.get_commit()),
        };
        let to =
            ReplicaId((self.id.0 + env.rng.random_range(0..REPLICA_COUNT - 1)) % REPLICA_COUNT + 1);
        env.packets.push(Packet { from: self.id, to, body });
    }

    fn list_followers(&self) -> impl Iterator<Item = ReplicaId> {
        let Configuration { voters, outgoing_voters, learners } =
            self.pair.group.get_configuration();
        voters.iter().chain(outgoing_voters).chain(learners).copied().filter(|it| *it != self.id)
    }

    /// Runs one of a leader's operations, if this is one.
    pub fn lead(&mut self, env: &mut Environment) {
        let group = &self.pair.group;
        if !group.is_leader() {
            return;
        }
        let follower = *Vec::from_iter(self.list_followers()).choose(&mut env.rng).unwrap();
        let (term, applied, last_index) =
            (group.get_term(), group.get_applied(), group.get_last_index());
        let is_established = applied.term == term;
        let can_propose = applied.index >= self.blocking_index;
        match env.rng.random_range(0..100) {
            0..30 if can_propose => self.propose_entries(env),
            30..36 if can_propose && is_established => self.propose_configuration(env),
            36..39 if can_propose && last_index > group.get_majority_index() => {
                call_both!(self.pair, |it| it.require_confirmation(last_index));
                self.blocking_index = last_index.next();
                env.count_if(true, Event::Confirmation);
            }
            39..60 => {
                let position = LogPosition { index: group.get_majority_index(), term };
                call_both!(self.pair, |it| it.handle_certified(position));
            }
            60..70 => call_both!(self.pair, |it| it.retransmit(follower)),
            70..84 => call_both!(self.pair, |it| it.retransmit_if_lost(follower)),
            84..86 => call_both!(self.pair, |it| it.pause_replication(follower)),
            86..90 => call_both!(self.pair, |it| it.continue_catch_up(follower)),
            90..94 if is_established => {
                let bytes = *[0, 10, 3000, 3 << 20].choose(&mut env.rng).unwrap();
                call_both!(self.pair, |it| it.limit_catch_up(applied.index, bytes));
            }
            94..97 => {
                let is_held = if env.rng.random() { is_held } else { |_: &[u8]| true };
                call_both!(self.pair, |it| it.hold_commits(is_held));
            }
            97 => {
                let body = Body::Raft(RaftMessage { term, body: RaftBody::TimeoutNow });
                env.packets.push(Packet { from: self.id, to: follower, body });
            }
            98 if call_both!(self.pair, |it| it.can_withdraw_entry(last_index)) => {
                call_both!(self.pair, |it| it.withdraw_entry(last_index));
                env.count_if(true, Event::Withdrawal);
            }
            _ => {}
        }
    }

    /// A rare burst, with one append for each entry, fills the followers' windows.
    fn propose_entries(&mut self, env: &mut Environment) {
        let is_burst = env.rng.random_bool(0.002);
        env.count_if(is_burst, Event::Burst);
        for _ in 0..if is_burst { 140 } else { env.rng.random_range(1..3) } {
            let data = match env.rng.random_range(0..50) {
                0 if env.rng.random_bool(0.2) => vec![REPLACEABLE; 600 << 10],
                0..8 => vec![REPLACEABLE; 700],
                8..30 => vec![HELD, env.rng.random()],
                _ => vec![REPLACEABLE, env.rng.random()],
            };
            let data = EntryData::from(data);
            call_both!(self.pair, |it| it.propose(data.clone()));
            if is_burst {
                self.write_log();
            }
        }
    }

    fn propose_configuration(&mut self, env: &mut Environment) {
        let mut next = self.pair.group.get_configuration().clone();
        if !next.outgoing_voters.is_empty() {
            next.learners = std::mem::take(&mut next.outgoing_voters);
            next.learners.retain(|it| !next.voters.contains(it));
        } else if let Some(learner) = next.learners.pop() {
            if env.rng.random() {
                next.outgoing_voters = next.voters.clone();
                next.voters[env.rng.random_range(0..3)] = learner;
            }
        } else {
            let others = (1..=REPLICA_COUNT).map(ReplicaId).filter(|it| !next.voters.contains(it));
            next.learners.push(*Vec::from_iter(others).choose(&mut env.rng).unwrap());
        }
        let data =
            codec::encode(&(CONFIGURATION, next.voters, next.outgoing_voters, next.learners));
        self.blocking_index = call_both!(self.pair, |it| it.propose(data.clone().into()));
    }
}

pub fn create_initial_disk() -> (DurableState, Configuration) {
    let applied = LogPosition { index: LogIndex(1), term: Term(1) };
    let state = DurableState::new(HardState { term: Term(1), vote: None }, applied);
    (state, Configuration::from_voters([1, 2, 3].map(ReplicaId)))
}
