//! Drives a placement member.

use rustc_hash::FxHashMap;
use torpor_node::{AppendPosition, LogCommand};
use torpor_placement::{Action, Input, Member, MemberConfig, Recovery, Token};
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::Topology;
use torpor_proto::request::Request;
use torpor_proto::version::LocalVersion;
use torpor_proto::{Error, NodeId};

use super::LocalEvent;
use super::context::Context;
use super::thread::{Thread, ThreadId};
use crate::cluster::create_initial_topology;
use crate::coverage::Coverage;
use crate::members::Members;

pub(super) struct MemberDriver {
    pub member: Member,
    /// What the process was told at its start, and what the member has applied since.
    pub topology: Topology,
    thread: Thread<Input>,
    /// The caller of each unanswered request, by call ID.
    callers: FxHashMap<u64, NodeId>,
}

impl MemberDriver {
    pub fn start(context: &mut Context<'_>, recovery: Recovery) -> Self {
        let Topology { cluster, nodes: founders, .. } = create_initial_topology();
        let config = MemberConfig {
            is_attested: false,
            cluster,
            members: founders.try_into().expect("the service has three founders"),
            id: context.machine.node,
            incarnation: context.get_server().get_rollback_detector().get_incarnation().counter,
            seed: context.environment.random.draw_u64(),
            version: LocalVersion::new_finalized(context.environment.config.version),
            tuning: context.environment.config.member_tuning.clone(),
        };
        let member = recovery.finish(config, context.get_now(), context.get_unix_ms());
        let mut driver = Self {
            member: member.expect("the member recovers"),
            topology: context.environment.topology.clone(),
            thread: Thread::start(context, ThreadId::Main),
            callers: FxHashMap::default(),
        };
        driver.publish_topology(context);
        driver
    }

    pub fn add_coverage(&self, coverage: &mut Coverage) {
        coverage.add_counters("placement", self.member.get_counters().iter());
    }

    fn publish_topology(&mut self, context: &mut Context<'_>) {
        context.get_server().get_rollback_detector().set_voters(self.member.get_voters());
        self.topology = self.topology.merge(&self.member.get_topology());
        context.get_server().set_members(Members::from_topology(&self.topology));
        context.environment.learn_members(&self.topology);
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        from: NodeId,
        message: NodeMessage,
    ) {
        let input = match message {
            NodeMessage::Request { id, request } => {
                let input = match *request {
                    Request::Placement(request) => {
                        Input::Request { token: Token(id), request: *request }
                    }
                    Request::GetTimestamp => Input::GetTimestamp { token: Token(id) },
                    request => {
                        let error =
                            Error::InvalidArgument(format!("a member cannot serve {request:?}"));
                        let reply = Box::new(Err(error));
                        return context.send_message(from, NodeMessage::Reply { id, reply });
                    }
                };
                self.callers.insert(id, from);
                input
            }
            message => Input::from_message(from, message).unwrap_or_else(|| {
                panic!("node {from} sent a message for a store to a placement member")
            }),
        };
        self.thread.push_input(context, input);
    }

    pub fn handle_refused_connection(&mut self, context: &mut Context<'_>, peer: NodeId) {
        self.thread.push_input(context, Input::ConnectionRefused(peer));
    }

    pub fn handle_witness_input(&mut self, context: &mut Context<'_>, input: Input) {
        self.thread.push_input(context, input);
    }

    pub fn hand_over(&mut self, context: &mut Context<'_>) {
        self.thread.push_input(context, Input::HandOver);
    }

    pub fn handle_synced_appends(
        &mut self,
        context: &mut Context<'_>,
        positions: &[AppendPosition],
    ) {
        if let Some(&AppendPosition { sequence, .. }) = positions.last() {
            self.thread.push_input(context, Input::LogSynced { sequence });
        }
    }

    pub fn handle_event(&mut self, context: &mut Context<'_>, event: &LocalEvent) {
        if !self.thread.handle_event(context, event) {
            return;
        }
        let (now, unix_ms) = (context.get_now(), context.get_unix_ms());
        self.member.set_safe_epoch(context.get_server().get_rollback_detector().get_safe_epoch());
        self.thread.take_inputs().for_each(|input| self.member.handle_input(now, unix_ms, input));
        self.member.flush(now, unix_ms);
        context.observe_timestamp(self.member.estimate_current_ts());
        let mut is_topology_changed = false;
        for action in self.member.drain_actions() {
            match action {
                Action::Send { to, message, .. } => context.send_message(to, message),
                Action::Reply { token: Token(id), reply } => {
                    let caller = self.callers.remove(&id).expect("a token gets one reply");
                    context.send_message(caller, NodeMessage::Reply { id, reply: Box::new(reply) });
                }
                Action::ReadRoutes { token: Token(id), read } => {
                    let caller = self.callers.remove(&id).expect("a token gets one reply");
                    context.send_message(
                        caller,
                        NodeMessage::Reply { id, reply: read.execute().into() },
                    );
                }
                Action::AppendLog { sequence, record } => context.append_log(0, sequence, record),
                Action::CertifyLog { leader, position } => {
                    context.schedule_at(now, LocalEvent::CertifyMemberLog { leader, position });
                }
                Action::StoreRegistered { store, incarnation, result } => {
                    context.get_server().get_rollback_detector().handle_registered_store(
                        store,
                        incarnation,
                        result,
                    );
                    context.schedule_at(now, LocalEvent::DriveWitness);
                }
                Action::PublishWitnesses(sets) => {
                    context.get_server().get_rollback_detector().adopt_sets(sets);
                    context.schedule_at(now, LocalEvent::DriveWitness);
                }
                Action::ReportDivergence { peer } => context.report_divergence(peer),
                Action::RequestCheckpoint => {
                    context.get_server().log_writer.request_segment();
                    self.thread.push_input(context, Input::Checkpoint);
                }
                Action::CheckpointReady => {
                    context.get_server().log_writer.push_command(LogCommand::DeleteOldSegments)
                }
                Action::StoreVersion(version) => unreachable!("no scenario finalizes {version:?}"),
                Action::TopologyChanged => is_topology_changed = true,
            }
        }
        if is_topology_changed {
            self.publish_topology(context);
        }
        self.thread.set_timeout(context, self.member.poll_timeout());
    }
}
