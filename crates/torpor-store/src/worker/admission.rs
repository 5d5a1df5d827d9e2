//! Holds a worker's requests back until the window of their class has room.

use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_flow::{Admission, Cost, Permit, Window, WorkClass, classify_operation};
use torpor_proto::request::RegionRequest;
use torpor_proto::{Error, MonotonicTime};

use super::Worker;
use crate::io::Token;
use crate::{Counter, Tuning};

/// A task drops its permit on another thread, so a worker with waiting requests polls for room.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Requests that end at once free their room at once. This bounds the time that one flush takes.
const MAX_STARTS_PER_FLUSH: usize = 1024;

/// Accompanies a request from its admission to its reply.
pub(crate) struct AdmittedWork {
    _permit: Permit,
    /// The caller has left by then.
    pub deadline: MonotonicTime,
}

pub(super) struct PendingRequest {
    pub token: Token,
    pub request: RegionRequest,
    pub deadline: MonotonicTime,
    /// Until then the request may wait for its region to have a leader.
    pub leader_deadline: MonotonicTime,
}

pub(crate) struct AdmissionControl {
    windows: [Window<PendingRequest>; WorkClass::ALL.len()],
    admitted: FxHashMap<Token, AdmittedWork>,
    /// The driver's queues hold much data for this worker, or for the log.
    pub has_backlog: bool,
}

impl AdmissionControl {
    pub fn new(tuning: &Tuning) -> Self {
        let create_window = |class: WorkClass| {
            // A few large values fill a window, and each spends most of its time in transit.
            let factor = if class == WorkClass::BulkWrite { 2 } else { 1 };
            Window::new(
                Cost(factor * tuning.admission_window.0),
                tuning.max_queued_cost,
                class.get_max_wait(),
            )
        };
        Self {
            windows: WorkClass::ALL.map(create_window),
            admitted: FxHashMap::default(),
            has_backlog: false,
        }
    }

    /// Stops counting a request, because it ends, or waits for something other than this store's work.
    pub fn take_work(&mut self, token: Token) -> Option<AdmittedWork> {
        self.admitted.remove(&token)
    }

    pub fn poll_timeout(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        self.windows.iter().any(Window::has_waiters).then_some(now + POLL_INTERVAL)
    }
}

impl Worker {
    pub(super) fn admit_request(&mut self, pending: PendingRequest) {
        let Some((class, cost)) = classify_operation(&pending.request.operation) else {
            return self.start_request(pending);
        };
        let (is_open, now) = (self.is_class_open(class), self.context.now);
        let window = &mut self.context.admission.windows[class as usize];
        if is_open && let Some(permit) = window.try_admit(cost) {
            return self.start_admitted_request(pending, permit);
        }
        let (client, deadline) = (pending.request.client, pending.deadline);
        if let Err(pending) = window.enqueue(pending, client, cost, deadline, now) {
            self.refuse_request(pending);
        }
    }

    pub(super) fn start_waiting_requests(&mut self) {
        for class in WorkClass::ALL {
            if !self.context.admission.windows[class as usize].has_waiters()
                || !self.is_class_open(class)
            {
                continue;
            }
            for _ in 0..MAX_STARTS_PER_FLUSH {
                match self.context.admission.windows[class as usize].poll_waiter(self.context.now) {
                    Some(Admission::Granted(pending, permit)) => {
                        self.start_admitted_request(pending, permit)
                    }
                    Some(Admission::Expired(pending)) => self.refuse_request(pending),
                    None => break,
                }
            }
        }
    }

    pub(super) fn refuse_expired_requests(&mut self) {
        for class in WorkClass::ALL {
            for pending in
                self.context.admission.windows[class as usize].take_expired(self.context.now)
            {
                self.refuse_request(pending);
            }
        }
    }

    pub(super) fn is_congested(&self) -> bool {
        self.context.admission.has_backlog || self.context.engine.is_write_buffer_full()
    }

    /// A window follows only the fastest majority, and the engine's flush is on no request's path.
    /// Without this rule, writes would fill a slower follower's queues, or block a worker in its engine.
    fn is_class_open(&self, class: WorkClass) -> bool {
        match class {
            WorkClass::Read | WorkClass::BulkRead => true,
            WorkClass::Write | WorkClass::Lock => !self.context.engine.is_write_buffer_full(),
            WorkClass::BulkWrite => {
                !self.is_congested() && !self.context.liveness.has_congested_neighbor()
            }
        }
    }

    fn start_admitted_request(&mut self, pending: PendingRequest, permit: Permit) {
        let work = AdmittedWork { _permit: permit, deadline: pending.deadline };
        self.context.admission.admitted.insert(pending.token, work);
        self.start_request(pending);
    }

    fn refuse_request(&mut self, pending: PendingRequest) {
        self.context.counters.increment(Counter::Overloads);
        let message =
            format!("store {} is overloaded; lower the request rate", self.context.config.store);
        self.context.reply(pending.token, Err(Error::Overloaded(message)));
    }
}
