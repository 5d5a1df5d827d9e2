//! What a verification tracks for each store: its rate limit, and whether to wait for it.

use std::time::Duration;

use torpor_proto::MonotonicTime;

/// A request may be sent this much too early, so that the timer's resolution does not limit the rate.
const MAX_BURST: Duration = Duration::from_millis(10);
/// A silent store gets one request in each such interval, which is also that request's timeout.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct StoreState {
    /// When the scans that have been admitted so far are within the rate limit.
    paid_until: MonotonicTime,
    /// Until then a failed request is not repeated. Otherwise a store that is down, or that lacks a
    /// majority, would cost the whole timeout for each of its regions.
    impaired_until: MonotonicTime,
    /// Set while the store is silent.
    next_probe_time: Option<MonotonicTime>,
}

pub(super) enum Admission {
    SendAt(MonotonicTime),
    Probe,
    Skip,
}

impl StoreState {
    /// Unless the request is skipped, it reserves `cost` of the rate limit.
    pub fn admit_request(&mut self, now: MonotonicTime, cost: Duration) -> Admission {
        let admission = match &mut self.next_probe_time {
            Some(probe_time) if now < *probe_time => return Admission::Skip,
            Some(probe_time) => {
                *probe_time = now + PROBE_INTERVAL;
                Admission::Probe
            }
            None if self.paid_until <= now + MAX_BURST => Admission::SendAt(now),
            None => Admission::SendAt(self.paid_until),
        };
        self.paid_until = self.paid_until.max(now) + cost;
        admission
    }

    /// Replaces the `reserved_cost` of a request with its `actual_cost`.
    pub fn finish_request(
        &mut self,
        reserved_cost: Duration,
        actual_cost: Duration,
        has_reply: bool,
    ) {
        let origin = MonotonicTime::default();
        self.paid_until =
            origin + (self.paid_until + actual_cost - origin).saturating_sub(reserved_cost);
        if has_reply && self.next_probe_time.take().is_some() {
            // A store that has returned needs a moment to catch up.
            self.impaired_until = origin;
        }
    }

    pub fn is_impaired(&self, now: MonotonicTime) -> bool {
        now < self.impaired_until
    }

    pub fn record_unchecked(&mut self, now: MonotonicTime, timeout: Duration, is_silent: bool) {
        self.impaired_until = now + timeout;
        if is_silent {
            self.next_probe_time.get_or_insert(now + PROBE_INTERVAL);
        }
    }
}
