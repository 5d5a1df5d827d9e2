//! Measures the log disk of a store that is about to hand over or receive idle leaderships. An idle
//! store has no other sync, and a leadership that reaches a hung disk costs an election. An audit uses
//! the same probe to show that the store can write.

use std::time::Duration;

use torpor_flow::SLOW_LATENCY;
use torpor_proto::Timestamp;

use crate::worker::Context;

const PROBE_INTERVAL: Duration = Duration::from_millis(150);

/// The latest probe, which is an empty log record.
#[derive(Default)]
pub(super) struct DiskProbe {
    sequence: u64,
    written_at: Duration,
    round_ts: Timestamp,
    /// Of the previous probe, which is synced.
    previous_round_ts: Timestamp,
}

impl Context {
    /// Once a round. Writes a probe if `is_needed`, and returns whether the latest one is late.
    pub(crate) fn probe_disk(&mut self, is_needed: bool) -> bool {
        let (probe, log) = (&mut self.elections.disk_probe, &mut self.output.log);
        let age = self.env.running_time - probe.written_at;
        if !log.is_synced(probe.sequence) {
            return age >= SLOW_LATENCY;
        }
        if is_needed && age >= PROBE_INTERVAL {
            *probe = DiskProbe {
                sequence: log.require_record(),
                written_at: self.env.running_time,
                round_ts: self.env.round_ts,
                previous_round_ts: probe.round_ts,
            };
        }
        false
    }

    /// Returns a timestamp that was issued before the newest synced probe was written.
    pub(crate) fn get_probed_ts(&self) -> Timestamp {
        let probe = &self.elections.disk_probe;
        if self.output.log.is_synced(probe.sequence) {
            probe.round_ts
        } else {
            probe.previous_round_ts
        }
    }
}
