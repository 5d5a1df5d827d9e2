//! Drives a store's control. It has no thread: whichever thread has an input runs it.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use torpor_proto::inspection::SlowestReplica;
use torpor_proto::placement::{Decision, DecisionRequest, StoreReport};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{NodeId, Timestamp};
use torpor_store::{Control, ControlAction, ControlInput, Token, WorkerInput};

use super::worker::WorkerItem;
use super::{Store, list_samples};
use crate::clock::{self, Timer};
use crate::metrics::Sample;
use crate::outbox::{Outbox, TokenTable};

/// The most workers in a store: one bit of a `u64` each.
pub const MAX_WORKER_COUNT: usize = 64;

struct ControlState {
    control: Control,
    outbox: Outbox,
    timestamp_waiters: TokenTable<oneshot::Sender<Option<Timestamp>>>,
    decision_waiters: TokenTable<oneshot::Sender<Option<Decision>>>,
}

pub struct ControlDriver {
    state: Mutex<ControlState>,
    timer: Timer,
    handed_over: Notify,
}

impl ControlDriver {
    pub fn new(control: Control, outbox: Outbox) -> Self {
        let (timestamp_waiters, decision_waiters) = (TokenTable::new(), TokenTable::new());
        let state = ControlState { control, outbox, timestamp_waiters, decision_waiters };
        Self { state: Mutex::new(state), timer: Timer::new(), handed_over: Notify::new() }
    }

    /// Returns the latest round's report, and the suspected neighbors.
    pub fn get_state(&self) -> (StoreReport, Vec<NodeId>) {
        let control = &self.state.lock().control;
        (control.get_report(clock::get_time()), control.list_suspects().collect())
    }

    pub fn list_silent_neighbors(&self) -> Option<Vec<NodeId>> {
        self.state.lock().control.list_silent_neighbors()
    }

    pub fn get_newest_timestamp(&self) -> Timestamp {
        self.state.lock().control.get_timestamp_bound()
    }

    pub fn get_slowest_replica(&self) -> Option<(SlowestReplica, RegionDescriptor)> {
        self.state.lock().control.get_slowest_replica().cloned()
    }

    pub fn collect_samples(&self) -> Vec<Sample> {
        list_samples(self.state.lock().control.get_counters()).collect()
    }
}

impl Store {
    pub fn run_control(&self, inputs: impl IntoIterator<Item = ControlInput>) {
        self.run_locked_control(self.control.state.lock(), inputs);
    }

    pub async fn run_control_timer(self: Arc<Self>) {
        loop {
            self.run_control([]);
            self.control.timer.wait_for_expiry().await;
        }
    }

    /// Returns once the store leads no region, which is never if a region has no other majority.
    pub async fn hand_over_leadership(&self) {
        self.run_control([ControlInput::HandOver]);
        self.control.handed_over.notified().await;
    }

    pub fn request_timestamp(&self) -> oneshot::Receiver<Option<Timestamp>> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.control.state.lock();
        let token = Token(state.timestamp_waiters.insert_waiter(sender));
        self.run_locked_control(state, [ControlInput::GetTimestamp { token }]);
        receiver
    }

    pub fn request_decision(
        &self,
        request: DecisionRequest,
    ) -> oneshot::Receiver<Option<Decision>> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.control.state.lock();
        let token = Token(state.decision_waiters.insert_waiter(sender));
        self.run_locked_control(state, [ControlInput::Decide { token, request }]);
        receiver
    }

    /// Output is queued under the lock, which keeps its order: a reordered check resets its
    /// session. The system calls that wake workers and write sockets follow the unlock.
    fn run_locked_control(
        &self,
        mut guard: MutexGuard<'_, ControlState>,
        inputs: impl IntoIterator<Item = ControlInput>,
    ) {
        let state = &mut *guard;
        let now = clock::get_time();
        inputs.into_iter().for_each(|input| state.control.handle_input(now, input));
        state.control.flush(now);
        clock::observe_timestamp(now, state.control.get_newest_timestamp());
        let (mut worker_mask, mut certifications) = (0_u64, Vec::new());
        for action in state.control.drain_actions() {
            match action {
                ControlAction::Send { to, message } => {
                    state.outbox.add_message(to, message.get_lane(), &message);
                }
                ControlAction::ToWorker { worker_index, message } => {
                    if message.is_round() {
                        self.workers[worker_index].inbox.detach_consumer();
                    }
                    let item = WorkerItem::Input(WorkerInput::FromControl(message));
                    self.workers[worker_index].inbox.append_items([(item, 0)]);
                    worker_mask |= 1 << worker_index;
                }
                ControlAction::Timestamp { token, timestamp } => {
                    let _ = state.timestamp_waiters.remove_waiter(token.0).send(timestamp);
                }
                ControlAction::Decision { token, decision } => {
                    let _ = state.decision_waiters.remove_waiter(token.0).send(decision);
                }
                ControlAction::StampsCertified { member, request, result } => {
                    certifications.push((member, request, result));
                }
                ControlAction::StoreVersion(version) => self.process.request_version(version),
                ControlAction::HandedOver => self.control.handed_over.notify_one(),
            }
        }
        self.control.timer.schedule(state.control.poll_timeout());
        let unflushed = state.outbox.enqueue_output();
        drop(guard);
        unflushed.flush();
        for (worker_index, worker) in self.workers.iter().enumerate() {
            if worker_mask & (1 << worker_index) != 0 {
                worker.inbox.wake_consumer();
            }
        }
        // The witness can start the next certification, which runs the control again.
        for (member, request, result) in certifications {
            self.node.handle_certified_stamps(member, request, &result);
        }
    }
}
