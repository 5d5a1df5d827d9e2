//! Holds a worker's requests back until the window of their class has room.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_flow::{
    AdaptiveRateLimit, Admission, Cost, Demand, Permit, ResponseCostEstimator, WaitTotal, Window,
    WindowScale, WorkClass, classify_operation, measure_response,
};
use torpor_proto::check::Congestion;
use torpor_proto::request::{ClientId, RegionRequest, Reply, Response};
use torpor_proto::{Error, MonotonicTime};

use super::{Context, Worker};
use crate::io::Token;
use crate::{Counter, Tuning};
use torpor_engine::FlushBacklog;

/// A task drops its permit on another thread, so a worker with waiting requests polls for room.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Requests that end at once free their room at once. This bounds the time that one flush takes.
const MAX_STARTS_PER_FLUSH: usize = 1024;
/// A throttled class admits one window in this time: by default about 2,000 small writes a second.
const THROTTLED_WINDOW_DURATION: Duration = Duration::from_millis(512);
/// Longer than a busy worker's batch, which would otherwise start only one request.
const MAX_THROTTLED_BURST: Duration = Duration::from_millis(50);
/// A worker counts as refusing requests for this long after a refusal.
const REFUSAL_DURATION: Duration = Duration::from_secs(1);
/// About 7 KB, or a dozen keys. [`Congestion::Storage`] does not throttle such writes.
const MAX_SMALL_WRITE_COST: u64 = 100;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ClassState {
    Open,
    /// Open at a low rate, so that light clients still get their turns.
    Throttled,
    /// The same rate applies, but only to what each request costs above `MAX_SMALL_WRITE_COST`.
    PartlyThrottled,
    Closed,
}

/// Accompanies a request from its admission to its reply.
pub(crate) struct AdmittedWork {
    permit: Permit,
    pub client: ClientId,
    /// Set for a read.
    estimator: Option<Arc<ResponseCostEstimator>>,
    /// The caller has left by then.
    pub deadline: MonotonicTime,
}

impl AdmittedWork {
    /// Returns the cost of the rows in `reply` and of the skipped keys, and makes later reads expect it.
    pub fn record_reply(&self, reply: &Reply, skipped_count: usize) -> Cost {
        let (Some(estimator), Ok(Response::Read(response))) = (&self.estimator, reply) else {
            return Cost(0);
        };
        let row_cost = Cost::of_response_bytes(measure_response(response).unwrap_or(0));
        let cost = Cost(row_cost.0 + Cost::of_skipped_keys(skipped_count).0);
        estimator.record_cost(self.client, cost);
        cost
    }
}

/// Is [`AdmittedWork`] for a get, which holds it inline. Its cost is a part of one permit for all gets.
#[derive(Clone, Copy)]
pub(crate) struct GetWork {
    client: ClientId,
    deadline: MonotonicTime,
    cost: Cost,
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
    /// The commits that have met a lock. One release can start all of them, so they need a bound too.
    lock_waits: Window<()>,
    /// For each class, the time up to which its throttled requests have used the rate.
    throttle_times: [MonotonicTime; WorkClass::ALL.len()],
    admitted: FxHashMap<Token, AdmittedWork>,
    get_permit: Permit,
    /// For `Read` and `BulkRead`, by their index.
    estimators: [Arc<ResponseCostEstimator>; 2],
    /// Large reads that the worker has served itself count until its batch ends, which bounds the batch.
    pub batch_permits: Vec<Permit>,
    /// The driver's queues hold much data or old messages for this worker, or much data for the log.
    pub has_backlog: bool,
    /// As of the latest round.
    pub neighbor_congestion: Congestion,
    /// Follows [`Congestion::Feeds`].
    feed_rate_limit: AdaptiveRateLimit,
    pub window_scale: WindowScale,
    /// `REFUSAL_DURATION` after the latest refusal.
    refusal_end: MonotonicTime,
}

fn get_full_window_size(class: WorkClass, tuning: &Tuning) -> Cost {
    // A few large values fill a window, and each spends most of its time in transit.
    let factor = if class == WorkClass::BulkWrite { 2 } else { 1 };
    Cost(factor * tuning.admission_window.0)
}

impl AdmissionControl {
    pub fn new(tuning: &Tuning) -> Self {
        let create_window = |class: WorkClass| {
            Window::new(
                get_full_window_size(class, tuning),
                tuning.max_queued_cost,
                class.get_max_wait(),
            )
        };
        let windows = WorkClass::ALL.map(create_window);
        Self {
            get_permit: windows[WorkClass::Read as usize].create_permit(Cost(0)),
            windows,
            lock_waits: Window::new(Cost(4 * tuning.admission_window.0), Cost(0), Duration::ZERO),
            throttle_times: Default::default(),
            admitted: FxHashMap::default(),
            estimators: Default::default(),
            batch_permits: Vec::new(),
            has_backlog: false,
            neighbor_congestion: Congestion::None,
            feed_rate_limit: AdaptiveRateLimit::new(tuning.admission_window),
            window_scale: WindowScale::default(),
            refusal_end: MonotonicTime::default(),
        }
    }

    /// Stops counting a request, because it ends, or waits for something other than this store's work.
    pub fn take_work(&mut self, token: Token) -> Option<AdmittedWork> {
        self.admitted.remove(&token)
    }

    /// Returns `None` if the get must wait for its turn. It counts from [`Self::start_get`] on.
    pub fn try_admit_get(&mut self, client: ClientId, deadline: MonotonicTime) -> Option<GetWork> {
        let index = WorkClass::Read as usize;
        let (window, estimator) = (&mut self.windows[index], &self.estimators[index]);
        if !window.has_room() || window.has_waiters() {
            return None;
        }
        window.record_immediate_start();
        self.window_scale.record_admission();
        let response_cost =
            estimator.get_client_estimate(client).0 + estimator.get_overall_excess(client).0;
        Some(GetWork { client, deadline, cost: Cost(Cost::of_gets(1).0 + response_cost) })
    }

    /// Is [`Self::try_admit_get`] for a get that was admitted as a request.
    pub fn take_get_work(&mut self, token: Token) -> GetWork {
        let work = self.take_work(token).expect("every read is admitted");
        GetWork { client: work.client, deadline: work.deadline, cost: work.permit.get_cost() }
    }

    pub fn start_get(&mut self, work: GetWork) {
        self.get_permit.add_cost(work.cost);
    }

    /// The reply is too small to have a cost of its own.
    pub fn finish_small_get(&mut self, work: GetWork) {
        self.get_permit.release_cost(work.cost);
        self.estimators[WorkClass::Read as usize].record_cost(work.client, Cost(0));
    }

    /// Lets a started get continue as any other request.
    pub fn convert_get(&mut self, token: Token, GetWork { client, deadline, cost }: GetWork) {
        let estimator = Some(self.estimators[WorkClass::Read as usize].clone());
        let permit = self.get_permit.split_off(cost);
        self.admitted.insert(token, AdmittedWork { permit, client, estimator, deadline });
    }

    pub fn is_refusing_requests(&self, now: MonotonicTime) -> bool {
        now < self.refusal_end
    }

    pub fn may_wait_for_lock(&self, token: Token) -> bool {
        self.lock_waits.has_room()
            || self
                .admitted
                .get(&token)
                .is_some_and(|work| self.lock_waits.has_permit(&work.permit))
    }

    /// A holder can have thousands of keys, so their first waiters need a bound too.
    pub fn has_room_for_first_waiters(&self) -> bool {
        self.lock_waits.is_below_twice_its_size()
    }

    pub fn start_lock_wait(&mut self, token: Token) {
        if let Some(work) = self.admitted.get_mut(&token) {
            self.lock_waits.take_over_permit(&mut work.permit);
        }
    }

    pub fn finish_work(&mut self, token: Token, reply: &Reply) {
        let work =
            self.take_work(token).filter(|work| work.record_reply(reply, 0) > Cost::of_gets(1));
        self.batch_permits.extend(work.map(|work| work.permit));
    }

    pub fn poll_timeout(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        self.windows.iter().any(Window::has_waiters).then_some(now + POLL_INTERVAL)
    }
}

impl Worker {
    /// Returns the waits for admission since the last call: those of the gets, and of the small writes.
    pub fn take_admission_waits(&mut self) -> [WaitTotal; 2] {
        let windows = &mut self.context.output.admission.windows;
        let mut write_waits = windows[WorkClass::Write as usize].take_waits();
        write_waits.add_total(windows[WorkClass::Lock as usize].take_waits());
        [windows[WorkClass::Read as usize].take_waits(), write_waits]
    }

    pub(super) fn admit_request(&mut self, pending: PendingRequest) {
        let Some((class, cost)) = classify_operation(&pending.request.operation) else {
            return self.start_request(pending);
        };
        self.context.output.speed_meter.add_cost(cost);
        self.region_costs.record_request(pending.request.region, class, cost);
        let (state, now) = (self.get_class_state(class), self.context.env.now);
        // Only writes are ever closed. Their caller must learn of another leader, however long that lasts.
        if state == ClassState::Closed
            && !self.replicas.get(&pending.request.region).is_some_and(|it| it.is_leader())
        {
            return self.start_request(pending);
        }
        let (client, deadline) = (pending.request.client, pending.deadline);
        let estimator = self.context.output.admission.estimators.get(class as usize);
        let response_cost = estimator.map_or(Cost(0), |it| it.get_client_estimate(client));
        let window = &mut self.context.output.admission.windows[class as usize];
        if state != ClassState::Closed
            && let Some(permit) = window.try_admit(Cost(cost.0 + response_cost.0))
        {
            return self.start_admitted_request(pending, class, state, permit);
        }
        let demand =
            Demand { cost, response_cost, priority: pending.request.service_class.priority };
        if let Err(pending) = window.enqueue_demand(pending, client, demand, deadline, now) {
            self.refuse_request(pending);
        }
    }

    pub(super) fn start_waiting_requests(&mut self) {
        for class in WorkClass::ALL {
            if !self.context.output.admission.windows[class as usize].has_waiters() {
                continue;
            }
            for _ in 0..MAX_STARTS_PER_FLUSH {
                let state = self.get_class_state(class);
                if state == ClassState::Closed {
                    break;
                }
                let Context { output, env, .. } = &mut self.context;
                match output.admission.windows[class as usize].poll_waiter(env.now) {
                    Some(Admission::Granted(pending, permit)) => {
                        self.start_admitted_request(pending, class, state, permit)
                    }
                    Some(Admission::Expired(pending)) => self.refuse_request(pending),
                    None => break,
                }
            }
        }
    }

    pub(super) fn refuse_expired_requests(&mut self) {
        for class in WorkClass::ALL {
            for pending in self.context.output.admission.windows[class as usize]
                .take_expired(self.context.env.now)
            {
                self.refuse_request(pending);
            }
        }
    }

    /// Is called once a round.
    pub(super) fn update_admission_limits(&mut self) {
        let Context { feeds, output, env, elections, .. } = &mut self.context;
        let admission = &mut output.admission;
        if env.is_retry_round {
            admission.window_scale.finish_period(env.now, elections.timers.has_large_backlog());
            for class in WorkClass::ALL {
                let size = get_full_window_size(class, &env.config.tuning);
                admission.windows[class as usize]
                    .set_size(admission.window_scale.scale_window(size));
            }
            let is_congested =
                feeds.is_congested || admission.neighbor_congestion == Congestion::Feeds;
            admission.feed_rate_limit.finish_round(is_congested);
            if feeds.has_many_live_feeds() || admission.neighbor_congestion == Congestion::ManyFeeds
            {
                admission.feed_rate_limit.require_slow_start();
            }
        }
    }

    pub(crate) fn is_any_store_congested(&self) -> bool {
        self.get_congestion().max(self.context.output.admission.neighbor_congestion)
            >= Congestion::Storage
    }

    pub(super) fn get_congestion(&self) -> Congestion {
        let Context { feeds, output, env, .. } = &self.context;
        if feeds.is_congested {
            Congestion::Feeds
        } else if output.admission.has_backlog
            // One slow disk is no reason to hold back the writes of its neighbors.
            || (output.speed_meter.has_write_backlog(env.now) && env.liveness.has_saturated_neighbor_disks())
            || env.engine.get_flush_backlog() != FlushBacklog::Small
        {
            Congestion::Storage
        } else if feeds.has_many_live_feeds() {
            Congestion::ManyFeeds
        } else {
            Congestion::None
        }
    }

    /// A window follows only the fastest majority, and the engine's flush is on no request's path.
    /// Without this rule, writes would fill a slower follower's queues, or exhaust the write buffer.
    fn get_class_state(&self, class: WorkClass) -> ClassState {
        let context = &self.context;
        let throttle_delay =
            context.output.admission.throttle_times[class as usize] - context.env.now;
        let get_congestion =
            || self.get_congestion().max(context.output.admission.neighbor_congestion);
        match class {
            WorkClass::Write | WorkClass::Lock => {
                let is_rate_limited = context.output.admission.feed_rate_limit.is_active();
                match (context.env.engine.get_flush_backlog(), get_congestion()) {
                    (FlushBacklog::Critical | FlushBacklog::Exhausted, _) => ClassState::Closed,
                    (_, Congestion::None | Congestion::ManyFeeds) if !is_rate_limited => {
                        ClassState::Open
                    }
                    _ if throttle_delay >= MAX_THROTTLED_BURST => ClassState::Closed,
                    (FlushBacklog::Large, _) => ClassState::Throttled,
                    (_, Congestion::None | Congestion::ManyFeeds) => ClassState::Open,
                    (_, Congestion::Storage | Congestion::Feeds) => ClassState::PartlyThrottled,
                }
            }
            WorkClass::BulkWrite if get_congestion() >= Congestion::Storage => ClassState::Closed,
            WorkClass::Read | WorkClass::BulkRead | WorkClass::BulkWrite => ClassState::Open,
        }
    }

    fn start_admitted_request(
        &mut self,
        pending: PendingRequest,
        class: WorkClass,
        state: ClassState,
        mut permit: Permit,
    ) {
        let throttled_cost = match state {
            ClassState::Throttled => permit.get_cost().0,
            ClassState::PartlyThrottled => permit.get_cost().0.saturating_sub(MAX_SMALL_WRITE_COST),
            ClassState::Open | ClassState::Closed => 0,
        };
        let Context { output, env, .. } = &mut self.context;
        let (admission, config) = (&mut output.admission, &env.config);
        admission.window_scale.record_admission();
        let window_share = throttled_cost as f64 / config.tuning.admission_window.0 as f64;
        let round_share = match class {
            WorkClass::Read | WorkClass::BulkRead => 0.0,
            _ => admission.feed_rate_limit.record_admission(permit.get_cost()),
        };
        if window_share > 0.0 || round_share > 0.0 {
            let duration = (THROTTLED_WINDOW_DURATION.mul_f64(window_share))
                .max(config.tuning.round_interval.mul_f64(round_share));
            let time = &mut admission.throttle_times[class as usize];
            *time = env.now.max(*time) + duration;
        }
        let estimator = self.context.output.admission.estimators.get(class as usize).cloned();
        let client = pending.request.client;
        if let Some(estimator) = &estimator {
            permit.add_cost(estimator.get_overall_excess(client));
        }
        let work = AdmittedWork { permit, client, estimator, deadline: pending.deadline };
        self.context.output.admission.admitted.insert(pending.token, work);
        self.start_request(pending);
    }

    fn refuse_request(&mut self, pending: PendingRequest) {
        self.context.output.counters.increment(Counter::Overloads);
        self.context.output.admission.window_scale.record_refusal();
        self.context.output.admission.refusal_end = self.context.env.now + REFUSAL_DURATION;
        let message = format!(
            "store {} is overloaded; lower the request rate",
            self.context.env.config.store
        );
        self.context.output.reply(pending.token, Err(Error::Overloaded(message)));
    }
}
