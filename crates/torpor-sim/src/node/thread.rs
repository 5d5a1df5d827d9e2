//! The input queue and the timer of one thread that drives a state machine.

use std::collections::VecDeque;

use torpor_proto::MonotonicTime;

use super::LocalEvent;
use super::context::Context;

/// One run in this many waits ten times as long for a core.
const LONG_WAIT_PERIOD: usize = 128;

#[derive(Clone, Copy, Debug)]
pub(crate) enum ThreadId {
    /// A store's control, or a placement member.
    Main,
    Worker(usize),
}

pub(super) struct Thread<I> {
    id: ThreadId,
    inputs: VecDeque<I>,
    is_scheduled: bool,
    /// What the state machine last asked for.
    timeout: Option<MonotonicTime>,
    /// The earliest timer event in the queue.
    timer: Option<MonotonicTime>,
}

impl<I> Thread<I> {
    /// The thread runs once without input, so that the state machine can start its work.
    pub fn start(context: &mut Context<'_>, id: ThreadId) -> Self {
        let mut thread =
            Self { id, inputs: VecDeque::new(), is_scheduled: false, timeout: None, timer: None };
        thread.schedule_run(context);
        thread
    }

    pub fn push_input(&mut self, context: &mut Context<'_>, input: I) {
        self.inputs.push_back(input);
        self.schedule_run(context);
    }

    fn schedule_run(&mut self, context: &mut Context<'_>) {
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
        if matches!(event, LocalEvent::RunThread(_)) {
            self.is_scheduled = false;
            return true;
        }
        let now = context.get_now();
        if self.timer.take_if(|time| *time <= now).is_none() {
            return false;
        }
        if self.timeout.is_some_and(|timeout| timeout <= now) {
            return true;
        }
        self.set_timeout(context, self.timeout);
        false
    }

    pub fn take_inputs(&mut self) -> impl Iterator<Item = I> {
        self.inputs.drain(..)
    }

    pub fn set_timeout(&mut self, context: &mut Context<'_>, timeout: Option<MonotonicTime>) {
        self.timeout = timeout;
        let Some(timeout) = timeout else { return };
        // A run takes time, so a timeout in the past does not stop the virtual clock.
        let time = timeout.max(MonotonicTime(context.get_now().0 + 50));
        if self.timer.is_none_or(|timer| time < timer) {
            self.timer = Some(time);
            context.schedule_at(time, LocalEvent::ThreadTimer(self.id));
        }
    }
}
