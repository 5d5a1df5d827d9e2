//! Both ends of the credit between a client and a store.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use torpor_flow::{
    CallQueue, ClassCosts, ConnectionMeter, Credit, CreditIssuer, CreditTuning, Release, WaitTotal,
    WorkerWaits,
};
use torpor_proto::message::NodeMessage;
use torpor_proto::request::Request;
use torpor_proto::{MonotonicTime, NodeId};
use torpor_store::Token;

use super::LocalEvent;
use super::context::Context;

/// A server reads its sockets on the threads of its workers. So here a request's wait for its worker stands
/// for its wait in a socket.
pub(super) struct StoreCredit {
    issuer: CreditIssuer,
    meters: BTreeMap<NodeId, ConnectionMeter>,
    unread_requests: FxHashMap<Token, (NodeId, ClassCosts, MonotonicTime)>,
}

impl StoreCredit {
    pub fn new(tuning: CreditTuning) -> Self {
        let (meters, unread_requests) = Default::default();
        Self { issuer: CreditIssuer::new(tuning), meters, unread_requests }
    }

    pub fn get_credit(&self) -> Credit {
        self.issuer.get_credit(Default::default())
    }

    pub fn record_arrival(
        &mut self,
        token: Token,
        client: NodeId,
        costs: ClassCosts,
        now: MonotonicTime,
    ) {
        self.unread_requests.insert(token, (client, costs, now));
    }

    pub fn record_start(&mut self, token: Token, now: MonotonicTime) {
        if let Some((client, costs, arrival_time)) = self.unread_requests.remove(&token) {
            let meter = self.meters.entry(client).or_default();
            self.issuer.record_message(meter, costs, arrival_time, arrival_time, now);
        }
    }

    pub fn record_admission_waits(&mut self, windows: [WaitTotal; 2], now: MonotonicTime) {
        self.issuer.record_worker_waits(WorkerWaits { inbox: WaitTotal::default(), windows }, now);
    }
}

/// The connections of a client. A caller is the ID of its call.
#[derive(Default)]
pub(super) struct ClientCredit {
    queues: BTreeMap<NodeId, CallQueue<u64>>,
    /// The earliest timer in the simulator's queue.
    timer: Option<MonotonicTime>,
    expiry_check_time: MonotonicTime,
}

impl ClientCredit {
    pub fn get_queue(&mut self, context: &Context<'_>, node: NodeId) -> &mut CallQueue<u64> {
        let tuning = context.environment.config.credit_tuning;
        self.queues.entry(node).or_insert_with(|| CallQueue::new(tuning))
    }

    pub fn find_queue(&mut self, node: NodeId) -> Option<&mut CallQueue<u64>> {
        self.queues.get_mut(&node)
    }

    /// Sends the requests that may leave. Returns the calls that have ended, and whether each was sent.
    pub fn release_requests(&mut self, context: &mut Context<'_>) -> Vec<(u64, bool)> {
        let (now, mut ended_calls, mut times) = (context.get_now(), Vec::new(), Vec::new());
        let is_check_due = self.expiry_check_time <= now;
        if is_check_due {
            self.expiry_check_time = now + context.environment.config.credit_tuning.period / 4;
        }
        for (node, queue) in self.queues.iter_mut().filter(|it| it.1.count_calls() > 0) {
            let mut calls = match is_check_due {
                true => queue.take_expired_calls(now, |_| None).0,
                false => Vec::new(),
            };
            queue.release_requests(now, |release| match release {
                Release::Send { id, request } => {
                    context.environment.count_branch("requests_sent_after_credit_wait");
                    context
                        .send_message(*node, NodeMessage::Request { id, request: request.into() });
                }
                Release::Refuse(call) => calls.push(call),
            });
            for call in calls {
                let is_sent = call.is_sent();
                call.complete(is_sent, |id, is_sent| ended_calls.push((id, is_sent)));
            }
            times.extend(queue.find_release_time());
            times.extend(queue.has_delayed_calls().then_some(self.expiry_check_time));
        }
        self.timer.take_if(|timer| *timer <= now);
        if let Some(time) = times.into_iter().min()
            && self.timer.is_none_or(|timer| time < timer)
        {
            self.timer = Some(time);
            // No call has ID 0, so this only runs the client.
            context.schedule_at(time, LocalEvent::RuntimeTimer(0));
        }
        ended_calls
    }
}

/// Returns the costs of `request` if it comes from a client.
pub(super) fn find_client_costs(from: NodeId, request: &Request) -> Option<ClassCosts> {
    crate::node_set::is_client(from).then(|| ClassCosts::from_requests([request]))
}
