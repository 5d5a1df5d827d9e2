//! The unanswered calls of one connection, and the rule for when a request may leave.
//!
//! A request leaves at once while the store states no restriction. Otherwise the next message leaves
//! when the previous one has had a reply, with as many requests as the credit allows. The others wait
//! here until shortly before their deadline. They cost the store nothing, gets of one key merge, and a
//! failure is known to have had no effect.

mod class_queue;
mod peer_credit;
#[cfg(test)]
mod tests;

use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::read::{Consistency, ReadRequest, ReadTarget};
use torpor_proto::request::{RegionOperation, RegionRequest, Request};
use torpor_proto::{Key, MonotonicTime, RegionId};

use self::class_queue::ClassQueue;
pub use self::class_queue::Rank;
use self::peer_credit::PeerCredit;
use super::{Credit, CreditCharge, CreditClass, CreditTuning};
use crate::Cost;

/// The region, the key, and whether the get needs a `read_ts`.
type GetKey = (RegionId, Key, bool);

/// The requests of transactions that read have a queue of their own, with the limit of the writes. At
/// contended keys they are slow and are repeated, and would otherwise take the other writes' credit.
const QUEUE_CLASSES: [CreditClass; 4] =
    [CreditClass::Read, CreditClass::Write, CreditClass::Bulk, CreditClass::Write];
const TRANSACTION_QUEUE_INDEX: usize = 3;

#[derive(Clone, Copy)]
struct QueueCharge {
    index: usize,
    cost: Cost,
}

impl QueueCharge {
    #[inline]
    fn from_request(request: &Request) -> Option<Self> {
        let CreditCharge { class, cost } = CreditCharge::from_request(request)?;
        let is_of_transaction = class == CreditClass::Write && request.is_urgent();
        Some(Self {
            index: if is_of_transaction { TRANSACTION_QUEUE_INDEX } else { class as usize },
            cost,
        })
    }
}

/// One request, and the callers of type `T` that wait for its reply.
pub struct Call<T> {
    caller: T,
    /// Of the gets that have joined this one.
    joined_callers: Vec<T>,
    deadline: MonotonicTime,
    state: CallState,
}

enum CallState {
    Waiting(Box<WaitingRequest>),
    Sent { time: MonotonicTime, charge: Option<QueueCharge> },
}

struct WaitingRequest {
    request: Request,
    charge: QueueCharge,
    arrival_time: MonotonicTime,
    /// The limit for the reply, which counts from the time at which the request leaves.
    reply_timeout: Duration,
}

impl<T> Call<T> {
    pub fn is_sent(&self) -> bool {
        matches!(self.state, CallState::Sent { .. })
    }

    /// Passes `result` to each caller. Only joined callers cost a clone.
    #[inline]
    pub fn complete<R: Clone>(self, result: R, mut deliver: impl FnMut(T, R)) {
        self.joined_callers.into_iter().for_each(|caller| deliver(caller, result.clone()));
        deliver(self.caller, result);
    }
}

/// What becomes of a request that has waited.
pub enum Release<T> {
    Send {
        id: u64,
        request: Request,
    },
    /// Its deadline cannot be met any more, or the overload is lasting.
    Refuse(Call<T>),
}

pub struct CallQueue<T> {
    tuning: CreditTuning,
    calls: FxHashMap<u64, Call<T>>,
    classes: [ClassQueue; QUEUE_CLASSES.len()],
    /// Names only calls that are `Waiting`.
    waiting_gets: FxHashMap<GetKey, u64>,
    credit: PeerCredit,
    /// The transport takes no further request.
    is_blocked: bool,
    /// When a request that had waited last left.
    release_time: MonotonicTime,
}

impl<T> Default for CallQueue<T> {
    fn default() -> Self {
        Self::new(CreditTuning::default())
    }
}

impl<T> CallQueue<T> {
    pub fn new(tuning: CreditTuning) -> Self {
        let (calls, classes, waiting_gets, credit, is_blocked, release_time) = Default::default();
        Self { tuning, calls, classes, waiting_gets, credit, is_blocked, release_time }
    }

    pub fn count_calls(&self) -> usize {
        self.calls.len()
    }

    /// Returns whether a call may be waiting, or have a deadline that a wait has moved.
    pub fn has_delayed_calls(&self) -> bool {
        !self.classes.iter().all(ClassQueue::is_empty)
            || self.release_time.0 > 0 && !self.calls.is_empty()
    }

    /// Returns when a request that had waited last left.
    pub fn get_release_time(&self) -> MonotonicTime {
        self.release_time
    }

    /// Returns how much longer than at an idle store one answer can take, by the store's recent reports.
    pub fn get_timeout_extension(&self, now: MonotonicTime) -> Duration {
        self.credit.get_timeout_extension(&self.tuning, now)
    }

    pub fn set_blocked(&mut self, is_blocked: bool) {
        self.is_blocked = is_blocked;
    }

    /// Returns whether the driver must send `request` now. Otherwise the request waits, for at most its
    /// own timeout, and `deadline` moves by as long as it has waited. Each `id` exceeds the previous one.
    #[inline]
    pub fn add_call(
        &mut self,
        id: u64,
        request: &Request,
        caller: T,
        deadline: MonotonicTime,
        now: MonotonicTime,
    ) -> bool {
        let charge = QueueCharge::from_request(request);
        if let Some(charge) = charge {
            let limit = self.credit.get_limit(&self.tuning, QUEUE_CLASSES[charge.index]);
            let class = &mut self.classes[charge.index];
            if self.is_blocked || self.credit.is_paced() || !class.try_charge(charge.cost, limit) {
                let reply_timeout = deadline - now;
                let request = request.clone();
                self.add_waiting_call(
                    id,
                    caller,
                    WaitingRequest { request, charge, arrival_time: now, reply_timeout },
                );
                return false;
            }
        }
        self.credit.expect_reply(now);
        let state = CallState::Sent { time: now, charge };
        self.calls.insert(id, Call { caller, joined_callers: Vec::new(), deadline, state });
        true
    }

    fn add_waiting_call(&mut self, id: u64, caller: T, waiting: WaitingRequest) {
        let timeout = waiting.reply_timeout.max(waiting.request.find_timeout().unwrap_or_default());
        let deadline = waiting.arrival_time + timeout;
        if let Some(key) = find_get_key(&waiting.request) {
            // The shared request leaves after both gets have begun, so its result is fresh for both.
            let first_id = self.waiting_gets.entry(key).or_insert(id);
            match self.calls.get_mut(first_id) {
                Some(call)
                    if call.deadline <= deadline && deadline - call.deadline <= timeout / 8 =>
                {
                    return call.joined_callers.push(caller);
                }
                _ => *first_id = id,
            }
        }
        let rank = Rank::from_request(&waiting.request);
        if rank == Rank::Continuation {
            // Other transactions may be waiting for its keys.
            self.credit.shorten_send_delay();
        }
        let class = &mut self.classes[waiting.charge.index];
        class.push_id(rank, deadline, id);
        class.backlog.add_request(waiting.charge.cost, timeout, waiting.arrival_time);
        let state = CallState::Waiting(waiting.into());
        self.calls.insert(id, Call { caller, joined_callers: Vec::new(), deadline, state });
    }

    /// Returns when [`Self::release_requests`] has something to send, unless that needs a reply.
    #[inline]
    pub fn find_release_time(&self) -> Option<MonotonicTime> {
        let can_release = |(index, class): (usize, &ClassQueue)| {
            class.can_release(self.credit.get_limit(&self.tuning, QUEUE_CLASSES[index]))
        };
        (self.classes.iter().enumerate().any(can_release) && !self.is_blocked)
            .then(|| self.credit.get_send_time())
    }

    /// Passes on the waiting requests that the credit allows, which belong in one message.
    pub fn release_requests(
        &mut self,
        now: MonotonicTime,
        mut handle_release: impl FnMut(Release<T>),
    ) {
        if self.find_release_time().is_none_or(|time| time > now) {
            return;
        }
        for (index, class) in QUEUE_CLASSES.into_iter().enumerate() {
            let limit = self.credit.get_limit(&self.tuning, class);
            while let Some(id) = self.classes[index].pop_id(limit) {
                handle_release(self.release_call(id, now));
            }
        }
    }

    fn release_call(&mut self, id: u64, now: MonotonicTime) -> Release<T> {
        let call = self.calls.get_mut(&id).expect("a class lists only existing calls");
        let CallState::Waiting(waiting) = &call.state else { panic!("call {id} has been sent") };
        let (charge, class) = (waiting.charge, &mut self.classes[waiting.charge.index]);
        let timeout = call.deadline - waiting.arrival_time;
        let max_wait =
            class.backlog.compute_max_wait(&self.tuning, timeout, self.credit.get_queue_delay());
        if now - waiting.arrival_time > max_wait {
            return Release::Refuse(self.remove_call(id).expect("the call exists"));
        }
        let (wait, queue_delay) = (now - waiting.arrival_time, self.credit.get_queue_delay());
        let store_timeout =
            class.backlog.compute_store_timeout(&self.tuning, timeout, wait, queue_delay);
        class.add_charge(charge.cost);
        class.backlog.remove_request(charge.cost, true);
        let state =
            mem::replace(&mut call.state, CallState::Sent { time: now, charge: Some(charge) });
        let CallState::Waiting(mut waiting) = state else { unreachable!("it was just matched") };
        waiting.request.set_timeout(store_timeout);
        call.deadline = call.deadline.min(now + waiting.reply_timeout);
        self.remove_waiting_get(id, &waiting.request);
        self.credit.record_message(now);
        self.release_time = now;
        Release::Send { id, request: waiting.request }
    }

    fn remove_waiting_get(&mut self, id: u64, request: &Request) {
        if let Some(key) = find_get_key(request).filter(|it| self.waiting_gets.get(it) == Some(&id))
        {
            self.waiting_gets.remove(&key);
        }
    }

    /// Takes the credit of each message from the store, before its replies.
    pub fn record_credit(&mut self, credit: Credit, now: MonotonicTime) {
        self.credit.record_credit(&self.tuning, credit, now);
    }

    /// Notes that the store has answered a ping that was no call.
    pub fn record_ping_answer(&mut self, now: MonotonicTime) {
        let delay_us = self.credit.get_queue_delay().as_micros() as u64;
        self.credit.record_answer(MonotonicTime(now.0.saturating_sub(delay_us)));
    }

    /// Returns the call that a reply to `id` completes, unless it has expired.
    #[inline]
    pub fn take_answered_call(&mut self, id: u64) -> Option<Call<T>> {
        let call = self.calls.remove(&id)?;
        let CallState::Sent { time, charge } = call.state else {
            self.calls.insert(id, call);
            return None;
        };
        if let Some(QueueCharge { index, cost }) = charge {
            self.classes[index].remove_charge(cost);
        }
        self.credit.record_answer(time);
        Some(call)
    }

    /// Ends the call with `id` without a reply, unless it is still waiting.
    pub fn take_sent_call(&mut self, id: u64) -> Option<Call<T>> {
        self.calls.get(&id).is_some_and(Call::is_sent).then(|| self.remove_call(id)).flatten()
    }

    /// Leaves the ID of a waiting call in its class.
    fn remove_call(&mut self, id: u64) -> Option<Call<T>> {
        let call = self.calls.remove(&id)?;
        match &call.state {
            CallState::Waiting(waiting) => {
                self.classes[waiting.charge.index]
                    .backlog
                    .remove_request(waiting.charge.cost, false);
                self.remove_waiting_get(id, &waiting.request);
            }
            CallState::Sent { charge: Some(charge), .. } => {
                self.classes[charge.index].remove_charge(charge.cost)
            }
            CallState::Sent { charge: None, .. } => {}
        }
        Some(call)
    }

    /// Removes the calls for which `is_match` holds, and returns them in the order of their arrival.
    pub fn take_calls(&mut self, mut is_match: impl FnMut(u64, &Call<T>) -> bool) -> Vec<Call<T>> {
        let mut ids = Vec::from_iter(
            self.calls.iter().filter(|(id, call)| is_match(**id, call)).map(|it| *it.0),
        );
        ids.sort_unstable();
        let calls = Vec::from_iter(ids.into_iter().filter_map(|id| self.remove_call(id)));
        if !calls.iter().all(Call::is_sent) {
            for class in &mut self.classes {
                class.retain_ids(|id| self.calls.contains_key(&id));
            }
        }
        calls
    }

    /// Removes the calls that are due, and also returns the earliest deadline of the others.
    /// `find_deadline` can give a caller an earlier one, and one that has left gives `now`.
    ///
    /// A request that waits in the store for a key or a leader returns its credit here, or it could keep
    /// out the commit for which it waits.
    pub fn take_expired_calls(
        &mut self,
        now: MonotonicTime,
        find_deadline: impl Fn(&T) -> Option<MonotonicTime>,
    ) -> (Vec<Call<T>>, Option<MonotonicTime>) {
        let get_deadline = |call: &Call<T>| {
            let callers = call.joined_callers.iter().chain([&call.caller]);
            let deadlines = callers.map(|caller| find_deadline(caller).unwrap_or(call.deadline));
            deadlines.fold(MonotonicTime(0), MonotonicTime::max).min(call.deadline)
        };
        let mut next_deadline = None::<MonotonicTime>;
        let expired_calls = self.take_calls(|_, call| {
            let deadline = get_deadline(call);
            if deadline > now {
                next_deadline = Some(next_deadline.map_or(deadline, |next| next.min(deadline)));
            }
            deadline <= now
        });
        for call in self.calls.values_mut() {
            if let CallState::Sent { time, charge } = &mut call.state
                && self.credit.is_held_by_store(&self.tuning, *time, now)
                && let Some(charge) =
                    charge.take_if(|it| QUEUE_CLASSES[it.index] != CreditClass::Bulk)
            {
                self.classes[charge.index].remove_charge(charge.cost);
            }
        }
        (expired_calls, next_deadline)
    }
}

fn find_get_key(request: &Request) -> Option<GetKey> {
    let Request::Region(RegionRequest { region, operation, .. }) = request else { return None };
    let RegionOperation::Read(ReadRequest { target: ReadTarget::Keys(keys), consistency }) =
        operation
    else {
        return None;
    };
    match (&keys[..], consistency) {
        ([key], Consistency::Fresh | Consistency::FreshSnapshot) => {
            Some((*region, key.clone(), *consistency == Consistency::FreshSnapshot))
        }
        _ => None,
    }
}
