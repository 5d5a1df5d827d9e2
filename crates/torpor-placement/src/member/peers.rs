//! Messages between members, and the changes of role that they and the timers cause.

use std::mem;
use std::time::Duration;

use torpor_proto::message::{Lane, NodeMessage};
use torpor_proto::raft::{LogPosition, RaftBody, RaftMessage};
use torpor_proto::region::MovePhase;
use torpor_proto::stamp::WitnessEpoch;
use torpor_proto::{NodeId, Term, codec};

use super::Member;
use crate::clock::{PeerSample, RunningTime};
use crate::config::to_replica_id;
use crate::counters::Counter;
use crate::election::ElectionLatencies;
use crate::io::Action;
use crate::leader::{Leadership, MAX_PROMPT_ROUND_TRIP};
use crate::message::{Body, Envelope};
use crate::witnesses::WitnessChange;

/// The longest silence toward another member, which needs this one's liveness, clock and probe.
pub(super) const PRESENCE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_LEADER_ROUND_TRIP: Duration = Duration::from_millis(500);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(1);

impl Member {
    pub(super) fn handle_member_message(&mut self, from: NodeId, payload: &[u8]) {
        let envelope = match codec::decode::<Envelope>(payload) {
            Ok(envelope) if from != self.config.id => envelope,
            _ => return self.counters.add(Counter::InvalidMessages, 1),
        };
        let Envelope {
            term,
            election,
            commit,
            safe_index,
            unix_ms,
            third_clock,
            sync_latency,
            link,
            outage,
            mut heard_stores,
            forwarded_messages,
            needs_certification,
            has_seen_live_timeline,
            version,
            body,
        } = envelope;
        // An unknown sender is heard, since it may have joined after what this member has applied.
        if matches!(body, Body::Removal) {
            self.is_removal_reported = true;
        } else if self.state.directory.is_member_removed(from) {
            return self.outbox.push((from, Body::Removal));
        }
        let (received_at, is_stopping) = (self.clock.monotonic, heard_stores.remove(&from));
        let sample = PeerSample { received_at, unix_ms, sync_latency, version, is_stopping };
        self.peer_samples.record(from, sample);
        if let Some((voter, unix_ms)) = third_clock {
            self.peer_samples.record_relayed(voter, PeerSample { unix_ms, ..sample });
        }
        self.handle_outage(outage);
        if let Some(leadership) = &mut self.leadership {
            leadership.followers.record_sync_latency(from, sync_latency);
        }
        self.links.handle_report(self.clock.running, from, link, body.get_lane());
        if !self.is_leader() && self.is_leader_answering() {
            self.heard_stores.extend(&heard_stores);
        }
        let contacts = heard_stores.into_iter().map(|store| (store, sample.received_at));
        self.peer_samples.store_contacts.extend(contacts);
        let previous_term = self.get_term();
        self.raft.observe_term(term);
        let is_admitted = election.is_none_or(|election| self.admit_leader(from, election));
        if self.get_term() > previous_term {
            (self.leadership, self.certification_leader) = (None, None);
            self.election.handle_new_term(self.clock.running);
        }
        self.has_seen_live_timeline |=
            has_seen_live_timeline && self.state.directory.membership.has_member(from);
        if needs_certification && is_admitted && term == self.get_term() {
            self.certification_leader = Some(from);
        } else {
            self.certification_leader.take_if(|leader| *leader == from);
        }
        // The sender of a removal can have another history.
        let commit =
            commit.filter(|_| is_admitted && !self.is_leader() && !self.is_removal_reported);
        if let Some(commit) = commit {
            self.raft.observe_commit(commit);
            self.safe_points.record_safe_index(safe_index);
        }
        self.handle_forwarded_messages(from, forwarded_messages);
        let needs_admission = body.is_replication() || matches!(body, Body::Heartbeat { .. });
        // The answer to a message of an earlier term deposes its sender.
        if is_admitted || !needs_admission || term < self.get_term() {
            self.handle_body(from, commit, body);
        }
    }

    fn handle_body(&mut self, from: NodeId, commit: Option<LogPosition>, body: Body) {
        let now = self.clock.running;
        match (body, &mut self.leadership) {
            (Body::Raft(message), _) => self.handle_raft_message(from, message),
            (Body::VoteSynced(term), _) => self.handle_synced_vote(from, term),
            (Body::Heartbeat { id, broadcast_at }, _) => {
                match (self.accept_leader(from, id.term), commit) {
                    (false, _) => {}
                    (true, Some(commit)) => {
                        self.record_leader_commit(from, commit.index);
                        // A member with a longer log would end the term before an entry of it can be certified.
                        if self.images.is_receiving_snapshot() && commit.term < id.term {
                            self.confirm_vote(from);
                        }
                    }
                    (true, None) => self.confirm_vote(from),
                }
                // A deposed leader learns the newer term from the envelope.
                self.outbox.push((from, Body::HeartbeatAck { id, broadcast_at }));
            }
            (Body::Resignation { leader, term }, None) => self.handle_resignation(leader, term),
            (Body::BatchResult { id, result }, _) => {
                if self.get_leader() != Some(from) {
                    self.relayed_answer_time = Some(now);
                }
                self.batcher.handle_result(now, id, result, &mut self.actions, &mut self.outbox);
            }
            (Body::Read { id, request }, _) => self.handle_peer_read(from, id, &request),
            (Body::ReadResult { id, result }, _) => self.finish_relayed_read(id, result),
            (Body::ToStore { store, message, next_member }, _) => {
                self.relay_to_store(store, message, next_member);
            }
            (Body::SnapshotChunk(chunk), _) => {
                if self.accept_leader(from, chunk.transfer.term) {
                    self.handle_snapshot_chunk(from, chunk);
                }
            }
            (Body::HeartbeatAck { id, broadcast_at }, Some(leadership)) => {
                leadership.followers.handle_heartbeat_ack(now, from, id, broadcast_at);
            }
            (Body::Batch { id, request }, Some(leadership)) => {
                leadership.add_batch(from, id, request);
            }
            (Body::Batch { id, request }, None) => self.relay_batch(from, id, request),
            (Body::SnapshotAck { transfer, chunk_index }, Some(leadership)) => {
                if let Some(snapshot) = leadership.followers.get_snapshot(from) {
                    snapshot.handle_ack(now, transfer, chunk_index);
                }
            }
            (Body::SnapshotAbandoned(transfer), Some(leadership)) => {
                leadership.followers.abandon_snapshot(from, transfer);
            }
            (Body::Presence | Body::Removal, _)
            | (Body::SnapshotAbandoned(_), None)
            | (Body::Resignation { .. }, Some(_))
            | (Body::HeartbeatAck { .. } | Body::SnapshotAck { .. }, None) => {}
        }
    }

    /// Follows `leader`, unless `term` is over, and returns whether it did.
    fn accept_leader(&mut self, leader: NodeId, term: Term) -> bool {
        if term != self.get_term() || self.election.has_leader_resigned(term) {
            return false;
        }
        assert!(!self.is_leader(), "members {leader} and {} lead term {term}", self.config.id);
        if self.election.is_election_running() {
            self.raft.step_down();
        }
        if self.get_leader() != Some(leader) || !self.is_leader_late() {
            self.election.handle_leader_contact(self.clock.running, leader);
        }
        true
    }

    /// Returns whether the leader's messages are too old to show that it still leads. If both followers
    /// find that, it resigns, but its resignation would be just as late.
    pub(super) fn is_leader_late(&self) -> bool {
        let find_round_trip = |peer| self.links.find_round_trip(self.clock.running, peer);
        let mut round_trips = self.peer_samples.voters.into_iter().filter_map(find_round_trip);
        self.election.get_leader().and_then(find_round_trip) > Some(MAX_LEADER_ROUND_TRIP)
            && round_trips.any(|round_trip| round_trip < MAX_PROMPT_ROUND_TRIP / 2)
    }

    fn handle_raft_message(&mut self, from: NodeId, message: RaftMessage) {
        let now = self.clock.running;
        match message.body {
            RaftBody::Append { .. } => _ = self.accept_leader(from, message.term),
            RaftBody::TimeoutNow if self.hand_over_at.is_some() || self.lacks_safe_epoch() => {
                return;
            }
            RaftBody::PreVoteRequest { last } => {
                // Two pre-candidates that grant each other would split the vote, so only one does.
                let has_precedence = self.raft.is_pre_candidate()
                    && self.config.id < from
                    && (last, message.term.0)
                        == (self.raft.get_last_position(), self.get_term().0 + 1);
                if has_precedence {
                    return self.election.handle_rival_pre_vote(now);
                }
                if self.is_leader()
                    || (self.election.has_live_leader(now) && !self.is_leader_late())
                {
                    return;
                }
                self.election.handle_pre_vote_request(now, self.raft.is_log_up_to_date(last));
            }
            _ => {}
        }
        let previous_term = self.get_term();
        let is_from_shorter_log = matches!(message.body, RaftBody::VoteRequest { last } if !self.raft.is_log_up_to_date(last));
        self.raft.handle_message(to_replica_id(from), message);
        if self.get_term() > previous_term {
            self.leadership = None;
            self.election.handle_new_term(now);
        }
        if is_from_shorter_log {
            self.election.advance_campaign_time(now);
        }
        if self.raft.is_leader() && !self.is_leader() {
            let mut leadership = Leadership::new(now, self.config.id, &self.raft, &self.state);
            leadership.update_commit_hold(&mut self.raft, &self.state);
            leadership.activate_stored_version(
                self.config.version.get_stored(),
                &mut self.raft,
                &self.state,
            );
            self.leadership = Some(leadership);
            self.log_syncs = Default::default();
            self.election.handle_win();
            self.counters.add(Counter::ElectionsWon, 1);
        }
    }

    /// Takes [`torpor_witness::RollbackDetector::get_safe_epoch`], before the inputs that have arrived since it rose.
    pub fn set_safe_epoch(&mut self, epoch: WitnessEpoch) {
        if mem::replace(&mut self.safe_epoch, epoch) < epoch
            && (self.is_leader() || self.election.is_election_running())
            && self.lacks_safe_epoch()
        {
            match self.is_leader() {
                true => self.resign_leadership(),
                false => self.raft.step_down(),
            }
        }
    }

    /// Such a member can win only with the vote of an old disk.
    fn lacks_safe_epoch(&self) -> bool {
        self.state.witnesses.sets.epoch < self.safe_epoch
            && WitnessChange::find_latest(&self.raft, &self.state).sets.epoch < self.safe_epoch
    }

    /// Campaigns or resigns when that is due.
    pub(super) fn check_leadership(&mut self) {
        let (now, id, term) = (self.clock.running, self.config.id, self.get_term());
        if let Some(Leadership { followers, .. }) = &self.leadership {
            if !followers.has_reachable_majority(now)
                || (!followers.has_responsive_majority(now) && self.can_others_respond_faster())
                || self.is_only_slow_disk()
                || self.is_successor_ready()
            {
                self.resign_leadership();
            }
        } else if self.hand_over_at.is_none() && now >= self.get_campaign_time() {
            self.election.handle_campaign(now);
            if !self.lacks_safe_epoch() {
                self.raft.campaign();
                self.counters.add(Counter::Campaigns, 1);
            }
        }
        if self.election.take_resignation_announcement(now) {
            self.announce_resignation(id, term);
        }
    }

    /// If every link is slow, an election would only interrupt the service. The links of a member
    /// that is joining are not reported.
    fn can_others_respond_faster(&self) -> bool {
        let (now, voters) = (self.clock.running, self.peer_samples.voters);
        self.links.is_third_link_below(now, voters, MAX_PROMPT_ROUND_TRIP / 2)
            || self.state.directory.membership.replacement.is_some()
    }

    /// The leader that is being replaced leaves the joint configuration to another one, if the
    /// others can elect one. Otherwise it would resign after each of its own elections.
    fn is_successor_ready(&self) -> bool {
        let replacement = self.state.directory.membership.replacement;
        replacement.zip(self.leadership.as_ref()).is_some_and(|(change, leadership)| {
            let (now, commit_index) = (self.clock.running, self.raft.get_commit().index);
            (change.from, change.phase) == (self.config.id, MovePhase::Learning)
                && leadership.followers.is_caught_up(now, change.to, commit_index)
                && leadership.followers.has_caught_up_majority(now, commit_index)
        })
    }

    pub(super) fn resign_leadership(&mut self) {
        self.raft.step_down();
        self.leadership = None;
        self.election.handle_resignation(self.clock.running, self.config.id, self.get_term());
        self.counters.add(Counter::Resignations, 1);
    }

    /// Gives the applied membership, which Raft already has, to the other parts of this member.
    pub(super) fn adopt_membership(&mut self) {
        let membership = self.state.directory.membership;
        self.election.membership = membership;
        self.peer_samples.voters = membership.get_peer_voters(self.config.id);
        match &mut self.leadership {
            Some(_) if !membership.can_lead(self.config.id) => self.resign_leadership(),
            Some(leadership) => leadership.followers.set_membership(self.clock.running, membership),
            None => {}
        }
    }

    fn list_peers(&self) -> impl Iterator<Item = NodeId> + use<> {
        let id = self.config.id;
        self.state.directory.membership.list_members().filter(move |member| *member != id)
    }

    /// Lists the recent senders that have joined after what this member has applied. Such a candidate
    /// times its election by the members that it hears.
    fn list_unknown_peers(&self) -> Vec<NodeId> {
        let directory = &self.state.directory;
        (self.peer_samples.list_recent_senders(self.clock.monotonic, MAX_SAMPLE_AGE))
            .filter(|id| !directory.membership.has_member(*id) && !directory.is_member_removed(*id))
            .collect()
    }

    fn handle_resignation(&mut self, leader: NodeId, term: Term) {
        if term == self.get_term() && !self.election.has_leader_resigned(term) {
            self.election.handle_resignation(self.clock.running, leader, term);
            self.announce_resignation(leader, term);
        }
    }

    fn announce_resignation(&mut self, leader: NodeId, term: Term) {
        let followers = self.list_peers().filter(|peer| *peer != leader);
        self.outbox.extend(followers.map(|to| (to, Body::Resignation { leader, term })));
    }

    /// Resigning helps only if the other two members form a majority with much faster disks. They
    /// may reach each other although this member hears only one of them.
    fn is_only_slow_disk(&self) -> bool {
        let own_latency = self.log.get_sync_latency(self.clock.running);
        let mut latencies =
            self.peer_samples.get_sync_latencies(self.clock.monotonic, MAX_SAMPLE_AGE);
        own_latency > self.config.tuning.slow_sync_latency
            && latencies.all(|latency| latency < own_latency / 4)
    }

    /// No campaign is repeated while no peer is heard, since it could not succeed.
    pub(super) fn get_campaign_time(&self) -> RunningTime {
        let now = self.clock.running;
        if self.election.has_ignored_campaign() && !self.links.has_live_link(now) {
            return RunningTime::MAX;
        }
        let latencies = self.peer_samples.get_sync_latencies(self.clock.monotonic, MAX_SAMPLE_AGE);
        self.election.get_deadline(ElectionLatencies {
            own_sync: self.log.get_sync_latency(now),
            fastest_peer_sync: latencies.min().unwrap_or_default(),
            fastest_round_trip: self.links.get_fastest_round_trip(now),
        })
    }

    pub(super) fn send_messages(&mut self) {
        let now = self.clock.running;
        for peer in self.list_peers().chain(self.list_unknown_peers()) {
            let deadline = self.presence_deadlines.entry(peer).or_default();
            let has_message = (self.outbox.iter())
                .any(|(to, body)| *to == peer && body.get_lane() == Lane::Control);
            if !has_message && now >= *deadline {
                self.outbox.push((peer, Body::Presence));
            }
            if has_message || now >= *deadline {
                *deadline = now + PRESENCE_INTERVAL;
            }
        }
        let (term, unix_ms) = (self.get_term(), self.clock.unix_ms);
        let sync_latency = self.log.get_sync_latency(now);
        let outage = self.outage_observer.find_outage(self.clock.monotonic);
        self.counters.add(Counter::MemberMessagesSent, self.outbox.len() as u64);
        let next_peer = self.find_peer_toward_leader().or(self.get_leader());
        if next_peer.is_none() {
            self.forwarded_messages.clear();
        }
        let needs_certification =
            self.leadership.as_ref().is_some_and(Leadership::needs_certification);
        for (to, body) in mem::take(&mut self.outbox) {
            if !self.pass_gate(to, &body) {
                continue;
            }
            let (mut heard_stores, forwarded_messages) = match Some(to) == next_peer {
                true => {
                    (mem::take(&mut self.heard_stores), mem::take(&mut self.forwarded_messages))
                }
                false => Default::default(),
            };
            heard_stores.extend(self.hand_over_at.map(|_| self.config.id));
            let third_clock = self.peer_samples.find_third_clock(to, &self.clock, MAX_SAMPLE_AGE);
            let lane = body.get_lane();
            let link = self.links.create_report(now, to, self.peer_samples.voters);
            let payload = codec::encode(&Envelope {
                term,
                election: self.leadership.as_ref().map(|it| it.gate.get_election()),
                commit: self.find_reported_commit(to),
                safe_index: self.get_safe_index(),
                unix_ms,
                third_clock,
                sync_latency,
                link,
                outage,
                heard_stores,
                forwarded_messages,
                needs_certification,
                has_seen_live_timeline: self.has_seen_live_timeline,
                version: self.config.version.get_node_version(),
                body,
            });
            self.actions.push(Action::Send {
                to,
                lane,
                message: NodeMessage::Member(payload.into()),
            });
        }
    }
}
