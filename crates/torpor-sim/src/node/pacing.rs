//! Measures a process's load for its [`FlushPolicy`], and holds the output that the policy delays.

use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_node::{BatchKind, FlushPolicy, LoadCounts, SendDecision, SendInterval};
use torpor_proto::message::{Lane, NodeMessage};
use torpor_proto::{MonotonicTime, NodeId, codec};
use torpor_witness::Stamp;

pub(super) struct Pacing {
    policy: FlushPolicy,
    counts: LoadCounts,
    core_count: u32,
    period_start: MonotonicTime,
    /// Charged, and not yet counted in the utilization of any period.
    cpu_time: Duration,
    links: FxHashMap<(NodeId, Lane), LinkQueue>,
    next_log_batch: MonotonicTime,
    is_log_timer_set: bool,
}

#[derive(Default)]
struct LinkQueue {
    messages: Vec<(Stamp, NodeMessage)>,
    bytes: usize,
    send_interval: SendInterval,
    last_write_time: Option<MonotonicTime>,
}

impl Pacing {
    pub fn new(core_count: usize) -> Self {
        let (now, counts) = (MonotonicTime(0), LoadCounts::default());
        Self {
            policy: FlushPolicy::new(now, counts, core_count, Duration::ZERO),
            counts,
            core_count: core_count as u32,
            period_start: now,
            cpu_time: Duration::ZERO,
            links: FxHashMap::default(),
            next_log_batch: now,
            is_log_timer_set: false,
        }
    }

    /// Ends the policy's periods up to `now`. It precedes every other call, so it needs no timer.
    pub fn update_policy(&mut self, now: MonotonicTime) {
        while self.policy.poll_timeout() <= now {
            let period_end = self.policy.poll_timeout();
            let capacity = (period_end - self.period_start) * self.core_count;
            let busy_time = self.cpu_time.min(capacity);
            self.policy
                .handle_load(period_end, self.counts, || busy_time.div_duration_f64(capacity));
            (self.period_start, self.cpu_time) = (period_end, self.cpu_time - busy_time);
        }
    }

    pub fn record_cpu_time(&mut self, duration: Duration) {
        self.cpu_time += duration;
    }

    pub fn record_worker_inputs(&mut self, input_count: usize) {
        self.counts.worker_input_count += input_count as u64;
    }

    /// Returns when the same thread may start its next batch.
    pub fn record_batch(&mut self, now: MonotonicTime, kind: BatchKind) -> MonotonicTime {
        self.counts.batch_counts[kind as usize] += 1;
        now + self.policy.get_interval(kind)
    }

    /// Decides when the log writes a batch that is ready.
    pub fn decide_log_write(&mut self, now: MonotonicTime) -> SendDecision {
        let is_deferred = now < self.next_log_batch;
        match std::mem::replace(&mut self.is_log_timer_set, is_deferred) {
            true if is_deferred => SendDecision::AlreadyDeferred,
            false if is_deferred => SendDecision::DeferUntil(self.next_log_batch),
            _ => {
                self.next_log_batch = self.record_batch(now, BatchKind::LogSync);
                SendDecision::WriteNow
            }
        }
    }

    /// Queues `message` for [`Self::take_messages`]. The messages of one instant share a write.
    pub fn enqueue_message(
        &mut self,
        now: MonotonicTime,
        to: NodeId,
        stamp: Stamp,
        message: NodeMessage,
    ) -> SendDecision {
        let interval = self.policy.get_interval(BatchKind::PeerPacket);
        let link = self.links.entry((to, message.get_lane())).or_default();
        let decision = if interval.is_zero() || link.last_write_time == Some(now) {
            SendDecision::WriteNow
        } else {
            link.bytes += codec::count_encoded_bytes(&message);
            link.send_interval.decide(now, interval, link.bytes)
        };
        link.messages.push((stamp, message));
        decision
    }

    pub fn record_deferred_write(&mut self, now: MonotonicTime, to: NodeId, lane: Lane) {
        self.links.entry((to, lane)).or_default().send_interval.record_deferred_write(now);
    }

    pub fn take_messages(
        &mut self,
        now: MonotonicTime,
        to: NodeId,
        lane: Lane,
    ) -> Vec<(Stamp, NodeMessage)> {
        let link = self.links.entry((to, lane)).or_default();
        if !link.messages.is_empty() && link.last_write_time.replace(now) != Some(now) {
            self.counts.batch_counts[BatchKind::PeerPacket as usize] += 1;
        }
        link.bytes = 0;
        std::mem::take(&mut link.messages)
    }
}
