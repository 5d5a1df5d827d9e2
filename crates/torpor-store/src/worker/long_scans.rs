//! Keeps long scans from delaying short ones. A request does not show how many keys its scan will visit.
//!
//! So a scan first runs within [`ScanLimit::Short`]. One that exceeds it waits for a second window,
//! where it is charged for the keys that its client's recent scans have visited, and then starts again
//! on separate threads.

use std::sync::Arc;

use torpor_flow::{Admission, Cost, Permit, ResponseCostEstimator, Window, WorkClass};
use torpor_proto::MonotonicTime;
use torpor_proto::requester::Requester;

use super::{AdmittedWork, Worker};
use crate::io::Token;
use crate::read::{Lookup, MAX_SHORT_SCAN_KEYS, ScanLimit};
use crate::task::{Job, Task};
use crate::{Counter, Tuning, WorkerAction};

/// A store has at least this many threads for the long scans of each worker.
pub const LONG_SCAN_THREADS_PER_WORKER: usize = 2;
const MIN_COST: Cost = Cost::of_visited_keys(MAX_SHORT_SCAN_KEYS);

/// A scan that has exceeded [`ScanLimit::Short`].
#[derive(Debug)]
pub(crate) struct LongScan {
    pub token: Token,
    pub lookup: Lookup,
    pub requester: Requester,
    pub deadline: MonotonicTime,
    /// That of its first task.
    pub guard: Arc<()>,
}

pub(crate) struct LongScans {
    window: Window<LongScan>,
    estimator: Arc<ResponseCostEstimator>,
}

impl LongScans {
    pub fn new(tuning: &Tuning) -> Self {
        let size = Cost(LONG_SCAN_THREADS_PER_WORKER as u64 * tuning.admission_window.0);
        let window = Window::new(size, tuning.max_queued_cost, WorkClass::BulkRead.get_max_wait());
        Self { window, estimator: Arc::default() }
    }

    pub fn has_waiters(&self) -> bool {
        self.window.has_waiters()
    }

    /// Returns the limit of a foreground scan's first task. A scan that is expected to be long saves
    /// the short attempt if a thread is free, and `work` then counts against this window.
    pub fn choose_limit(&mut self, work: &mut AdmittedWork) -> ScanLimit {
        let cost = self.estimator.get_client_estimate(work.requester.client);
        if cost > MIN_COST
            && self.window.count_permits() < LONG_SCAN_THREADS_PER_WORKER
            && let Some(permit) = self.window.try_admit(cost)
        {
            *work = self.create_work(permit, work.requester, work.deadline);
            return ScanLimit::Long;
        }
        ScanLimit::Short
    }

    fn create_work(
        &self,
        permit: Permit,
        requester: Requester,
        deadline: MonotonicTime,
    ) -> AdmittedWork {
        AdmittedWork::new(permit, requester, Some(self.estimator.clone()), deadline)
    }
}

impl Worker {
    pub(super) fn enqueue_long_scan(&mut self, scan: LongScan) {
        self.context.output.counters.increment(Counter::LongScans);
        let LongScans { window, estimator } = &mut self.context.output.admission.long_scans;
        let (requester, deadline, now) = (scan.requester, scan.deadline, self.context.env.now);
        let cost = estimator.get_client_estimate(requester.client);
        if let Err(scan) =
            window.enqueue_with_response(scan, requester, MIN_COST, cost, deadline, now)
        {
            self.refuse_request(scan.token, scan.requester);
        }
    }

    pub(super) fn start_long_scans(&mut self) {
        let now = self.context.env.now;
        while let Some(admission) = self.context.output.admission.long_scans.window.poll_waiter(now)
        {
            match admission {
                Admission::Granted(scan, permit) => self.start_long_scan(scan, permit),
                Admission::Expired(scan) => self.refuse_request(scan.token, scan.requester),
            }
        }
    }

    pub(super) fn refuse_expired_scans(&mut self) {
        let window = &mut self.context.output.admission.long_scans.window;
        for scan in window.take_expired(self.context.env.now) {
            self.refuse_request(scan.token, scan.requester);
        }
    }

    fn start_long_scan(&mut self, scan: LongScan, permit: Permit) {
        let LongScan { token, mut lookup, requester, deadline, guard } = scan;
        lookup.scan_limit = ScanLimit::Long;
        let output = &mut self.context.output;
        output.actions.push(WorkerAction::RunTask(Box::new(Task {
            job: Job::Read { token, lookup },
            work: Some(output.admission.long_scans.create_work(permit, requester, deadline)),
            created_at: self.context.env.now,
            _guard: guard,
            timing_guard: None,
        })));
    }
}
