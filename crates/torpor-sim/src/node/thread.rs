//! The input queue and the timer of one thread that drives a state machine.

use std::collections::VecDeque;

use torpor_proto::MonotonicTime;

use super::LocalEvent;
use super::context::Context;
use super::cpu::CpuTime;

/// One run in this many waits ten times as long for a core.
const LONG_WAIT_PERIOD: usize = 128;

#[derive(Clone, Copy, Debug)]
pub(crate) enum ThreadId {
    /// A store's control, or a placement member.
    Main,
    Worker(usize),
    /// Runs the scans of one [`ScanPool`], for all workers of a store.
    Scanner(ScanPool),
}

/// As the thread pools of a server.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ScanPool {
    Short,
    Long,
    Background,
}

pub(super) struct Thread<I> {
    id: ThreadId,
    inputs: VecDeque<I>,
    is_scheduled: bool,
    /// What the state machine last asked for.
    timeout: Option<MonotonicTime>,
    /// The earliest timer event in the queue.
    timer: Option<MonotonicTime>,
    /// When the CPU time of its previous runs has passed. Their output leaves at their start.
    busy_until: MonotonicTime,
}

impl<I> Thread<I> {
    /// The thread runs once without input, so that the state machine can start its work.
    pub fn start(context: &mut Context<'_>, id: ThreadId) -> Self {
        let mut thread = Self {
            id,
            inputs: VecDeque::new(),
            is_scheduled: false,
            timeout: None,
            timer: None,
            busy_until: context.get_now(),
        };
        thread.schedule_run(context);
        thread
    }

    pub fn push_input(&mut self, context: &mut Context<'_>, input: I) {
        self.inputs.push_back(input);
        self.schedule_run(context);
    }

    /// Returns when that time has passed.
    pub fn charge_cpu_time(&mut self, context: &mut Context<'_>, time: CpuTime) -> MonotonicTime {
        let duration = time.convert_to_duration(context.environment.cpu_slowdown);
        let now = context.get_now();
        context.machine.load_monitor.record_cpu_time(now, duration);
        self.busy_until = self.busy_until.max(context.get_now()) + duration;
        self.busy_until
    }

    /// Neither an input nor the timeout ends the sleep.
    pub fn sleep_until(&mut self, time: MonotonicTime) {
        self.busy_until = self.busy_until.max(time);
    }

    pub fn schedule_run(&mut self, context: &mut Context<'_>) {
        if std::mem::replace(&mut self.is_scheduled, true) {
            return;
        }
        let random = &mut context.environment.random;
        let factor = if random.draw_usize(1, LONG_WAIT_PERIOD) == 1 { 10 } else { 1 };
        let delay = random.draw_duration(context.environment.config.latencies.scheduling * factor);
        context.schedule_after(delay, LocalEvent::RunThread(self.id));
    }

    /// Returns whether the thread runs now. It never runs without input before its timeout, so a
    /// state machine that asks for too late a timeout is not saved by chance.
    pub fn handle_event(&mut self, context: &mut Context<'_>, event: &LocalEvent) -> bool {
        let now = context.get_now();
        if matches!(event, LocalEvent::RunThread(_)) {
            self.is_scheduled = now < self.busy_until;
            if self.is_scheduled {
                context.schedule_at(self.busy_until, LocalEvent::RunThread(self.id));
            }
            return !self.is_scheduled;
        }
        if self.timer.take_if(|time| *time <= now).is_none() {
            return false;
        }
        if self.timeout.is_some_and(|timeout| timeout.max(self.busy_until) <= now) {
            return true;
        }
        self.set_timeout(context, self.timeout);
        false
    }

    pub fn take_inputs(&mut self) -> impl Iterator<Item = I> {
        self.inputs.drain(..)
    }

    /// The thread runs again if any input remains.
    pub fn take_input(&mut self, context: &mut Context<'_>) -> Option<I> {
        if self.inputs.len() > 1 {
            self.schedule_run(context);
        }
        self.inputs.pop_front()
    }

    pub fn set_timeout(&mut self, context: &mut Context<'_>, timeout: Option<MonotonicTime>) {
        self.timeout = timeout;
        let Some(timeout) = timeout else { return };
        // A run takes time, so a timeout in the past does not stop the virtual clock.
        let time = timeout.max(MonotonicTime(context.get_now().0 + 50)).max(self.busy_until);
        if self.timer.is_none_or(|timer| time < timer) {
            self.timer = Some(time);
            context.schedule_at(time, LocalEvent::ThreadTimer(self.id));
        }
    }
}
