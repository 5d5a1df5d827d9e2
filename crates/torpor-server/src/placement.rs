//! Runs a placement member.
//!
//! The member has no thread of its own. It lives behind a mutex, and the thread that has read its
//! input also runs it and writes its output, so a timestamp costs no wake-up inside this process.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use torpor_placement::{Action, Input, Member, MemberConfig, Recovery, Token};
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::{NodeRole, Topology};
use torpor_proto::request::Request;
use torpor_proto::{Error, MonotonicTime};

use crate::bootstrap::FoundingPlan;
use crate::clock::{self, Timer};
use crate::data_directory::Membership;
use crate::log_writer::AppendPosition;
use crate::metrics::Sample;
use crate::node::{Core, Node, NodeConfig, ReceivedMessage, ReceivedRequest, RecoveredLog};
use crate::options::NodeOptions;
use crate::outbox::{Outbox, ReplyTarget, TokenTable};
use crate::process::{self, Process, StartupPhase};

/// Serves until a signal or a fatal error ends the process. Returns only if it cannot start.
pub fn run_placement(options: &NodeOptions) -> Result<Infallible> {
    let thread_count = options.get_thread_count().min(2);
    process::run_node(options, NodeRole::Placement, thread_count, start_member)
}

async fn start_member(process: &Arc<Process>, peer_listener: std::net::TcpListener) -> Result<()> {
    let (membership, plan) = wait_for_plan(process).await;
    let members = plan.members.map(|member| member.info);
    let recorded = members.iter().find(|info| info.id == membership.node).map(|i| &i.addresses);
    let recorded = recorded.expect("a member accepts only a plan that lists it");
    ensure!(
        (&recorded.client, &recorded.peer) == (&process.addresses.client, &process.addresses.peer),
        "placement member {} was created with client address {} and peer address {}, which the \
         other nodes dial; give --listen and --peer-listen, or --advertise, those addresses",
        membership.node,
        recorded.client,
        recorded.peer
    );

    process.enter_phase(StartupPhase::Recovering);
    let mut recovery = Recovery::new();
    let log = RecoveredLog::open(process, |record| Ok(recovery.replay(record)?))?;
    process.update_identity(|identity| identity.is_bootstrapped = true)?;
    let cluster = membership.cluster;
    let topology = process.data_directory.read_topology()?;
    let config = NodeConfig {
        membership,
        topology: topology.unwrap_or(Topology {
            cluster,
            nodes: members.to_vec(),
            region_count: 0,
        }),
        neighbors: Vec::new(),
        leader_timeout: torpor_store::Tuning::default().leader_timeout,
    };
    let node = Node::start(process, log, config, peer_listener)?;
    process.confirm_node(&node).await;

    let config = MemberConfig {
        cluster,
        members,
        id: membership.node,
        incarnation: node.incarnation,
        seed: rand::random(),
        tuning: Default::default(),
    };
    let member = recovery.finish(config, clock::get_time(), clock::get_unix_ms())?;
    node.topology.merge_topology(&member.get_topology());
    let state = MemberState { member, targets: TokenTable::new(), outbox: node.create_outbox() };
    let driver = MemberDriver { node: node.clone(), state: Mutex::new(state), timer: Timer::new() };
    let driver = Arc::new(driver);
    node.set_core(driver.clone());
    process.peer_runtime.spawn(async move {
        loop {
            driver.run_member(|_, _| {});
            driver.timer.wait_for_expiry().await;
        }
    });
    Ok(())
}

/// A member with an empty disk waits here. Only `torpor init` gives it a plan, and only one that
/// lists this directory's token, so it never rejoins a group whose log it has lost.
async fn wait_for_plan(process: &Process) -> (Membership, FoundingPlan) {
    loop {
        let identity = process.get_identity();
        if let Some(founded) = identity.membership.zip(identity.plan) {
            return founded;
        }
        process.enter_phase(StartupPhase::AwaitingInit);
        process.identity_changed.notified().await;
    }
}

struct MemberState {
    member: Member,
    targets: TokenTable<ReplyTarget>,
    outbox: Outbox,
}

struct MemberDriver {
    node: Arc<Node>,
    state: Mutex<MemberState>,
    timer: Timer,
}

/// The monotonic time, and the Unix time in milliseconds.
type Times = (MonotonicTime, u64);

impl MemberState {
    fn handle_request(&mut self, (now, unix_ms): Times, request: Request, target: ReplyTarget) {
        let input = match request {
            Request::Placement(request) => Input::Request {
                token: Token(self.targets.insert_waiter(target)),
                request: *request,
            },
            Request::GetTimestamp => {
                Input::GetTimestamp { token: Token(self.targets.insert_waiter(target)) }
            }
            _ => {
                let message = "the node is a placement member; send this request to a store";
                return self.outbox.add_reply(target, Err(Error::InvalidArgument(message.into())));
            }
        };
        self.member.handle_input(now, unix_ms, input);
    }
}

impl MemberDriver {
    /// Calls `give_inputs`, then flushes the member and carries out its actions.
    fn run_member(&self, give_inputs: impl FnOnce(&mut MemberState, Times)) {
        let mut state = self.state.lock();
        let (now, unix_ms) = (clock::get_time(), clock::get_unix_ms());
        give_inputs(&mut state, (now, unix_ms));
        state.member.flush(now, unix_ms);
        while self.perform_actions(&mut state) {
            state.member.handle_input(now, unix_ms, Input::Checkpoint);
            state.member.flush(now, unix_ms);
        }
        self.timer.schedule(state.member.poll_timeout());
        let unflushed = state.outbox.enqueue_output();
        drop(state);
        unflushed.flush();
    }

    /// Returns whether a log segment was started for a checkpoint.
    fn perform_actions(&self, state: &mut MemberState) -> bool {
        let (mut is_segment_started, mut is_topology_changed) = (false, false);
        for action in state.member.drain_actions() {
            match action {
                Action::Send { to, lane, message } => state.outbox.add_message(to, lane, &message),
                Action::Reply { token, reply } => {
                    state.outbox.add_reply(state.targets.remove_waiter(token.0), reply);
                }
                Action::AppendLog { sequence, record } => {
                    self.node.append_log(AppendPosition { writer_index: 0, sequence }, record);
                }
                Action::RequestCheckpoint => {
                    self.node.start_log_segment();
                    is_segment_started = true;
                }
                Action::CheckpointReady => self.node.delete_old_log_segments(),
                Action::TopologyChanged => is_topology_changed = true,
            }
        }
        if is_topology_changed {
            self.node.topology.merge_topology(&state.member.get_topology());
        }
        is_segment_started
    }
}

impl Core for MemberDriver {
    fn handle_batch(&self, messages: Vec<ReceivedMessage>, requests: Vec<ReceivedRequest>) {
        self.run_member(|state, (now, unix_ms)| {
            for ReceivedMessage { from, message, .. } in messages {
                let input = match message {
                    NodeMessage::ToPlacement(message) => Input::FromStore { from, message },
                    NodeMessage::Member(payload) => Input::FromMember { from, payload },
                    _ => continue,
                };
                state.member.handle_input(now, unix_ms, input);
            }
            for ReceivedRequest { target, request, .. } in requests {
                state.handle_request((now, unix_ms), request, target);
            }
        });
    }

    fn handle_log_synced(&self, positions: &[AppendPosition], _segment_bytes: u64) {
        if let Some(&AppendPosition { sequence, .. }) = positions.last() {
            self.run_member(|state, (now, unix_ms)| {
                state.member.handle_input(now, unix_ms, Input::LogSynced { sequence });
            });
        }
    }

    fn prepare_stop(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn collect_samples(&self) -> Vec<Sample> {
        let state = self.state.lock();
        let counters = state.member.get_counters().iter();
        counters.map(|(counter, value)| Sample::new(counter, counter.get_help(), value)).collect()
    }
}
