//! Logs the requests that take long at this store, with their client and the time in each phase.

use std::time::Duration;

use parking_lot::Mutex;
use torpor_proto::request::{ClientId, RegionOperation, RegionRequest, Reply};
use torpor_proto::traffic::Subject;
use torpor_proto::{MonotonicTime, RegionId};

use super::Store;

/// In an overload every request is slow.
const MIN_LINE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub struct RequestTrace {
    operation: &'static str,
    region: RegionId,
    client: ClientId,
    received_at: MonotonicTime,
    /// When the worker took it from its queue.
    started_at: MonotonicTime,
}

impl RequestTrace {
    pub fn for_read(
        region: RegionId,
        client: ClientId,
        received_at: MonotonicTime,
        started_at: MonotonicTime,
    ) -> Self {
        Self { operation: "read", region, client, received_at, started_at }
    }

    /// Returns `None` for a request that is neither a read nor a part of a commit.
    pub fn from_request(
        request: &RegionRequest,
        received_at: MonotonicTime,
        started_at: MonotonicTime,
    ) -> Option<Self> {
        let operation = match request.operation {
            RegionOperation::Read(_) => "read",
            RegionOperation::Reserve(_) => "reserve",
            RegionOperation::Commit(_) => "commit",
            RegionOperation::Lock(_) => "lock",
            _ => return None,
        };
        Some(Self {
            operation,
            region: request.region,
            client: request.client,
            received_at,
            started_at,
        })
    }
}

pub struct SlowRequestLog {
    threshold: Duration,
    /// The earliest time of the next line, and the slow requests since the previous one.
    rate_limit: Mutex<(MonotonicTime, u64)>,
}

impl SlowRequestLog {
    pub fn new(threshold: Duration) -> Self {
        Self { threshold, rate_limit: Mutex::default() }
    }

    pub fn is_slow(&self, duration: Duration) -> bool {
        duration >= self.threshold
    }
}

impl Store {
    /// `engine_start` is when a reader thread began with the request, or else `now`.
    pub fn log_slow_request(
        &self,
        trace: Option<RequestTrace>,
        engine_start: MonotonicTime,
        now: MonotonicTime,
        reply: &Reply,
    ) {
        let Some(trace) = trace.filter(|it| self.slow_requests.is_slow(now - it.received_at))
        else {
            return;
        };
        let omitted = {
            let (next_time, omitted_count) = &mut *self.slow_requests.rate_limit.lock();
            if now < *next_time {
                return *omitted_count += 1;
            }
            *next_time = now + MIN_LINE_INTERVAL;
            std::mem::take(omitted_count)
        };
        let RequestTrace { operation, region, client, received_at, started_at } = trace;
        let client = match client.find_store().filter(|it| *it != self.config.store) {
            Some(_) if client.get_number() != 0 => Subject::Connection(client).to_string(),
            _ => self.process.client_names.get_name(client.add_store(self.config.store)),
        };
        let to_ms = |duration: Duration| duration.as_millis() as u64;
        tracing::warn!(
            operation,
            %region,
            client,
            total_ms = to_ms(now - received_at),
            queue_ms = to_ms(started_at - received_at),
            region_ms = to_ms(engine_start - started_at),
            engine_ms = to_ms(now - engine_start),
            error = reply.as_ref().err().map(|error| error.get_code().to_string()),
            omitted,
            "slow request"
        );
    }
}
