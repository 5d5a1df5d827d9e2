//! Decides when an event loop starts its next iteration, and so how many messages share a packet.
//!
//! An iteration reads the loop's sockets, runs one batch of its worker, and writes each destination
//! once. Its *overhead* is the CPU time that a later start could have shared with the next iteration:
//! the wake-up, and the packets to destinations that get several in a row. The *tick*, which is the
//! least time between the starts of two iterations, is that overhead divided by the idle share of the
//! machine. So it grows with the load and with the cost of a packet, and an idle loop never pauses.
//! `journal/event-loop.md` has the measurements.

use std::time::Duration;

use torpor_proto::MonotonicTime;

use crate::MachineLoad;

/// A read waits for three iterations, and a one-region commit for five.
pub const MAX_TICK: Duration = Duration::from_millis(4);
/// No tick could merge two writes to one socket that are further apart.
const MERGE_WINDOW: Duration = MAX_TICK.saturating_mul(2);
/// A loop that has been idle skips pauses of this total length, so a burst of steps does not wait.
const BURST_ALLOWANCE: Duration = Duration::from_millis(1);
/// A shorter sleep would take much longer than asked. It is added to the next pause.
const MIN_PAUSE: Duration = Duration::from_micros(50);
/// Work outside the process has a queue of its own, so each packet there also delays all the others.
const EXTERNAL_COST_WEIGHT: u32 = 3;
/// A longer write was preempted, or its time went into its bytes.
const MAX_WRITE_DURATION: Duration = Duration::from_micros(60);
/// The number of writes over which their duration is averaged.
const AVERAGED_WRITE_COUNT: u32 = 64;

#[derive(Default)]
pub struct FlushPolicy {
    mean_write_duration: Duration,
    /// In the current iteration.
    mergeable_write_count: u32,
    /// When the pauses for all earlier iterations have passed.
    pause_end: MonotonicTime,
    tick: Duration,
}

impl FlushPolicy {
    /// Counts a write to a destination whose previous write was at `previous_time`.
    pub fn record_write(&mut self, now: MonotonicTime, previous_time: MonotonicTime) {
        self.mergeable_write_count += u32::from(now - previous_time < MERGE_WINDOW);
    }

    /// Takes the duration of one system call that wrote to a socket.
    pub fn record_write_duration(&mut self, duration: Duration) {
        self.mean_write_duration = (self.mean_write_duration * (AVERAGED_WRITE_COUNT - 1)
            + duration.min(MAX_WRITE_DURATION))
            / AVERAGED_WRITE_COUNT;
    }

    /// Returns the CPU time that one write to a socket costs this machine.
    pub fn get_packet_cost(&self, load: MachineLoad) -> Duration {
        self.mean_write_duration + load.external_packet_cost
    }

    /// Returns the latest iteration's tick. A loop with a backlog runs batches for this long, and only
    /// then writes its sockets.
    pub fn get_tick(&self) -> Duration {
        self.tick
    }

    /// Returns when the next iteration may start, or `None` if it may start now. No input ends the pause.
    /// `has_backlog` means that the iteration has reached a limit, and left work undone.
    pub fn finish_iteration(
        &mut self,
        start_time: MonotonicTime,
        now: MonotonicTime,
        load: MachineLoad,
        has_backlog: bool,
    ) -> Option<MonotonicTime> {
        // The wake-up costs about as much as a packet.
        let packet_count = 1 + std::mem::take(&mut self.mergeable_write_count);
        let convert_to_tick = |cost: Duration| (cost * packet_count).div_f32(load.get_idle_share());
        let external_tick = convert_to_tick(load.external_packet_cost * EXTERNAL_COST_WEIGHT);
        let tick = convert_to_tick(self.mean_write_duration) + external_tick;
        self.tick = tick.min(MAX_TICK);
        // Otherwise expensive packets would make a loop pause after a single iteration.
        let allowance = BURST_ALLOWANCE + external_tick;
        let earliest_end = MonotonicTime(start_time.0.saturating_sub(allowance.as_micros() as u64));
        let pause_end = self.pause_end.max(earliest_end) + tick;
        self.pause_end =
            pause_end.min(if has_backlog { now } else { now.max(start_time + MAX_TICK) });
        (self.pause_end >= now + MIN_PAUSE).then_some(self.pause_end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOPBACK: MachineLoad =
        MachineLoad { utilization: 0.0, external_packet_cost: Duration::ZERO };
    const SMALL_MACHINE: MachineLoad =
        MachineLoad { utilization: 0.5, external_packet_cost: Duration::from_micros(180) };

    /// Returns the settled tick, in units of 10 µs, of a loop that gets its next input `idle_us` after
    /// each iteration. An iteration takes 100 µs, and writes to `link_count` links in 10 µs each.
    fn settle_tick(
        load: MachineLoad,
        link_count: usize,
        idle_us: u64,
        has_backlog: bool,
    ) -> Option<u64> {
        let (mut policy, mut tick) = (FlushPolicy::default(), None);
        let (mut start_time, mut previous_time) = (MonotonicTime(1_000_000), MonotonicTime(0));
        for _ in 0..1000 {
            let now = MonotonicTime(start_time.0 + 100);
            for _ in 0..link_count {
                policy.record_write(now, previous_time);
                policy.record_write_duration(Duration::from_micros(10));
            }
            let next_start = policy.finish_iteration(start_time, now, load, has_backlog);
            tick = next_start.map(|time| (time.0 - start_time.0).div_ceil(10));
            start_time = MonotonicTime(now.0 + idle_us).max(next_start.unwrap_or(now));
            previous_time = now;
        }
        tick
    }

    #[test]
    fn idle_loop_never_pauses() {
        assert_eq!(settle_tick(LOOPBACK, 2, 100, false), None);
        assert_eq!(settle_tick(SMALL_MACHINE, 1, 2500, false), None);
        assert_eq!(settle_tick(SMALL_MACHINE, 14, 100_000, false), None);
    }

    #[test]
    fn tick_grows_with_the_links_the_utilization_and_the_packet_cost() {
        assert_eq!(settle_tick(LOOPBACK, 2, 0, false), None);
        assert_eq!(settle_tick(LOOPBACK, 19, 0, false), Some(20));
        assert_eq!(
            settle_tick(MachineLoad { utilization: 0.75, ..LOOPBACK }, 19, 0, false),
            Some(80)
        );
        assert_eq!(settle_tick(SMALL_MACHINE, 2, 0, false), Some(330));
        assert_eq!(settle_tick(SMALL_MACHINE, 14, 0, false), Some(400));
    }

    #[test]
    fn backlog_keeps_the_tick() {
        let (mut policy, now) = (FlushPolicy::default(), MonotonicTime(1_000_000));
        (0..14).for_each(|_| policy.record_write(now, now));
        assert_eq!(policy.finish_iteration(now, now, SMALL_MACHINE, true), None);
        assert_eq!(policy.get_tick(), MAX_TICK);
    }

    #[test]
    fn loop_with_a_backlog_never_pauses() {
        assert_eq!(settle_tick(SMALL_MACHINE, 14, 0, true), None);
    }
}
