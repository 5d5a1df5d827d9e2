//! The encoded requests of one connection, and the rule for when they leave.
//!
//! A message costs tens of microseconds at each end, and a request in it about one. So a busy
//! connection sends at most one message per interval. A request on an idle one never waits.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use torpor_api::direct::{TARGET_BATCH_BYTES, append_entry};
use torpor_proto::request::Request;

const BUSY_SEND_INTERVAL: Duration = Duration::from_micros(350);
const MIN_BUSY_CALL_COUNT: usize = 12;

#[derive(Default)]
pub struct Outbox {
    /// The least time between two messages that the node's load calls for.
    pub requested_interval: Duration,
    /// They leave as soon as flow control admits them.
    closed_batches: VecDeque<Bytes>,
    closed_bytes: usize,
    open_batch: Vec<u8>,
    /// When `open_batch` is closed. It is `None` while that is empty.
    flush_time: Option<Instant>,
    last_flush_time: Option<Instant>,
}

impl Outbox {
    pub fn count_closed_bytes(&self) -> usize {
        self.closed_bytes
    }

    pub fn get_flush_time(&self) -> Option<Instant> {
        self.flush_time
    }

    pub fn has_due_batch(&self, now: Instant) -> bool {
        !self.closed_batches.is_empty() || self.flush_time.is_some_and(|time| time <= now)
    }

    /// `pending_count` is the number of earlier calls that are unanswered.
    pub fn push_request(&mut self, id: u64, request: &Request, pending_count: usize, now: Instant) {
        if matches!(request, Request::Ping) && !self.closed_batches.is_empty() {
            let mut batch = Vec::new();
            append_entry(&mut batch, id, request);
            return self.prepend_batch(batch.into());
        }
        append_entry(&mut self.open_batch, id, request);
        let interval = self.choose_interval(request, pending_count);
        let flush_time = self.last_flush_time.map_or(now, |time| time + interval);
        self.flush_time = Some(self.flush_time.map_or(flush_time, |time| time.min(flush_time)));
        if self.open_batch.len() >= TARGET_BATCH_BYTES {
            self.close_batch(now);
        }
    }

    pub fn prepend_batch(&mut self, batch: Bytes) {
        self.closed_bytes += batch.len();
        self.closed_batches.push_front(batch);
    }

    /// Requires [`Self::has_due_batch`].
    pub fn take_batch(&mut self, now: Instant) -> Bytes {
        if self.closed_batches.is_empty() {
            self.close_batch(now);
        }
        let batch = self.closed_batches.pop_front().expect("a batch has been closed");
        self.closed_bytes -= batch.len();
        batch
    }

    fn choose_interval(&self, request: &Request, pending_count: usize) -> Duration {
        let is_exempt = pending_count == 0 || request.is_urgent();
        let interval = if is_exempt { Duration::ZERO } else { self.requested_interval };
        if pending_count < MIN_BUSY_CALL_COUNT {
            interval
        } else {
            interval.max(BUSY_SEND_INTERVAL)
        }
    }

    fn close_batch(&mut self, now: Instant) {
        let capacity = (2 * self.open_batch.len()).min(TARGET_BATCH_BYTES / 16);
        let batch = std::mem::replace(&mut self.open_batch, Vec::with_capacity(capacity));
        (self.flush_time, self.last_flush_time) = (None, Some(now));
        self.closed_bytes += batch.len();
        self.closed_batches.push_back(batch.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_waits_only_behind_unanswered_calls() {
        let (now, requested_interval) = (Instant::now(), Duration::from_millis(4));
        for (request, pending_count, expected) in [
            (Request::GetTimestamp, 0, Duration::ZERO),
            (Request::GetTimestamp, 1, requested_interval),
            (Request::Ping, 1, Duration::ZERO),
            (Request::Ping, MIN_BUSY_CALL_COUNT, BUSY_SEND_INTERVAL),
        ] {
            let mut outbox = Outbox { requested_interval, ..Outbox::default() };
            outbox.push_request(0, &Request::GetTimestamp, 0, now);
            outbox.take_batch(now);
            outbox.push_request(1, &request, pending_count, now);
            assert_eq!(outbox.get_flush_time(), Some(now + expected), "{pending_count} calls");
        }
    }
}
