//! The credit that a store's client connections and workers share.

use std::sync::Arc;

use parking_lot::Mutex;
use torpor_flow::{ClassCosts, ConnectionMeter, Credit, CreditIssuer, WorkerWaits};
use torpor_proto::MonotonicTime;
use torpor_proto::service_class::Priority;

use crate::clock;
use crate::event_loop::EventLoop;
use crate::metrics::Gauge;

/// A client's stream, and the loop that reads it.
pub struct MeteredStream {
    meter: ConnectionMeter,
    event_loop: Arc<EventLoop>,
}

impl MeteredStream {
    pub fn new(event_loop: Arc<EventLoop>, priority: Priority) -> Self {
        Self { meter: ConnectionMeter::new(priority), event_loop }
    }
}

/// Each method takes one lock, so it is called for a message or a batch, and not for a request.
#[derive(Default)]
pub struct SharedIssuer(Mutex<CreditIssuer>);

impl SharedIssuer {
    pub fn get_credit(&self, priority: Priority) -> Credit {
        self.0.lock().get_credit(priority)
    }

    /// `send_time_us` is 0 for a client that does not follow its credit.
    pub fn record_message(&self, stream: &mut MeteredStream, send_time_us: u64, costs: ClassCosts) {
        if send_time_us != 0 {
            let (send_time, drain_time) =
                (MonotonicTime(send_time_us), stream.event_loop.get_drain_time());
            self.0.lock().record_message(
                &mut stream.meter,
                costs,
                send_time,
                drain_time,
                clock::get_time(),
            );
        }
    }

    pub fn record_worker_waits(&self, waits: WorkerWaits, now: MonotonicTime) {
        self.0.lock().record_worker_waits(waits, now);
    }

    pub fn collect_gauges(&self) -> [Gauge; 3] {
        let credit = self.get_credit(Priority::Normal);
        let [read_limit, write_limit, _] = credit.limits.map(|it| it.unwrap_or_default().0 as f64);
        [
            Gauge(
                "input_delay_seconds",
                "How long a client's request currently waits before its work starts.",
                credit.queue_delay.as_secs_f64(),
            ),
            Gauge(
                "read_credit",
                "The cost of the reads that one client may have unanswered, or 0 without overload.",
                read_limit,
            ),
            Gauge(
                "write_credit",
                "The cost of the small writes that one client may have unanswered, or 0 without overload.",
                write_limit,
            ),
        ]
    }
}
