//! The body of an event loop's thread. Socket readers and coordinators are tasks of its runtime, and
//! run whenever this future is pending.

use std::future::poll_fn;
use std::num::NonZeroU64;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::time::Sleep;
use torpor_node::{FlushPolicy, MAX_TICK, OverloadDetector};
use torpor_proto::MonotonicTime;

use super::write_gate::IS_FLUSHING;
use super::{EventLoop, LoadMonitor, NOT_RUNNING, Output};
use crate::clock;

/// However many tasks are runnable, input waits about this long for the worker's next batch.
const MAX_TASK_DURATION: Duration = Duration::from_millis(1);
/// The kernel's default of 50 µs would double the shortest pause.
const TIMER_SLACK_NS: u64 = 5000;

pub struct Runner {
    event_loop: Arc<EventLoop>,
    load_monitor: Arc<LoadMonitor>,
    overload_detector: OverloadDetector,
    policy: FlushPolicy,
    /// What the timer is set to.
    timeout: Option<MonotonicTime>,
    /// Empty between iterations.
    outputs: Vec<Arc<dyn Output>>,
    /// Ends [`Self::run_tasks`], which the runtime does not poll while some task keeps yielding.
    task_timer: Pin<Box<Sleep>>,
}

impl Runner {
    pub fn new(event_loop: Arc<EventLoop>, load_monitor: Arc<LoadMonitor>) -> Self {
        let (overload_detector, policy, timeout, outputs) = Default::default();
        let task_timer = {
            let _runtime = event_loop.runtime.enter();
            Box::pin(tokio::time::sleep(Duration::ZERO))
        };
        Self { event_loop, load_monitor, overload_detector, policy, timeout, outputs, task_timer }
    }

    pub async fn run(mut self) {
        _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(TIMER_SLACK_NS));
        let (event_loop, mut timer) =
            (self.event_loop.clone(), pin!(tokio::time::sleep(Duration::ZERO)));
        loop {
            self.wait_for_input(timer.as_mut()).await;
            let start_time = clock::get_time();
            event_loop.iteration_start_us.store(start_time.0, Relaxed);
            let has_backlog = self.run_iteration(start_time + self.policy.get_tick()).await;
            event_loop.iteration_start_us.store(NOT_RUNNING, Relaxed);
            if !has_backlog {
                event_loop.drain_time_us.store(start_time.0, Relaxed);
            }

            let (now, load) = (clock::get_time(), self.load_monitor.get_load());
            event_loop.usage.record_iteration(now - start_time);
            if self.overload_detector.record_iteration(now - start_time, now) {
                event_loop.group.activate_all_loops();
            }
            let next_start = self.policy.finish_iteration(start_time, now, load, has_backlog);
            let tick = match next_start {
                None if has_backlog => {
                    ((now - start_time) / 2).clamp(self.policy.get_tick(), MAX_TICK)
                }
                None => Duration::ZERO,
                Some(_) => self.policy.get_tick(),
            };
            event_loop.tick_us.store(tick.as_micros() as u32, Relaxed);
            let packet_cost = self.policy.get_packet_cost(load);
            event_loop.packet_cost_ns.store(packet_cost.as_nanos() as u32, Relaxed);
            // The runtime does not poll meanwhile, so arriving packets wake nothing.
            if let Some(next_start) = next_start {
                std::thread::sleep(next_start - now);
            }
        }
    }

    fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.event_loop.poll_hosted_timeout()
    }

    async fn wait_for_input(&mut self, mut timer: Pin<&mut Sleep>) {
        let timeout = self.poll_timeout();
        if std::mem::replace(&mut self.timeout, timeout) != timeout
            && let Some(timeout) = timeout
        {
            timer.as_mut().reset(clock::convert_to_instant(timeout).into());
        }
        let signals = &self.event_loop.signals;
        poll_fn(|context| {
            signals.waker.register(context.waker());
            let is_ready = signals.has_work()
                || timeout.is_some_and(|timeout| {
                    timeout <= clock::get_time() || timer.as_mut().poll(context).is_ready()
                });
            if is_ready { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    /// Returns whether a limit has left work undone. That work delays the writes until `flush_time`.
    async fn run_iteration(&mut self, flush_time: MonotonicTime) -> bool {
        let mut has_backlog = self.run_batch().await;
        while has_backlog && clock::get_time() < flush_time {
            has_backlog = self.run_batch().await;
        }
        if self.flush_outputs() {
            IS_FLUSHING.set(true);
            has_backlog |= self.run_tasks().await;
            IS_FLUSHING.set(false);
        }
        has_backlog
    }

    /// Returns whether a limit has left work undone.
    async fn run_batch(&mut self) -> bool {
        // The runtime polls the sockets before it resumes this future.
        tokio::task::yield_now().await;
        let mut has_backlog = self.run_tasks().await;
        self.event_loop.signals.has_input.swap(false, AcqRel);
        let batch = self.event_loop.run_hosted_batches(&mut self.policy);
        if batch.has_woken_tasks {
            has_backlog = self.run_tasks().await;
        }
        has_backlog || batch.is_full
    }

    /// Lets the runtime run until no task is runnable. Returns true if the time limit came first.
    async fn run_tasks(&mut self) -> bool {
        let (signals, deadline) = (&self.event_loop.signals, clock::get_time() + MAX_TASK_DURATION);
        signals.is_running_tasks.store(true, Relaxed);
        poll_fn(|context| {
            signals.waker.register(context.waker());
            if !signals.is_running_tasks.load(Relaxed) || clock::get_time() >= deadline {
                return Poll::Ready(signals.is_running_tasks.swap(false, Relaxed));
            }
            // A reset can cost a system call, so a timer that is still running is kept.
            while self.task_timer.as_mut().poll(context).is_ready() {
                self.task_timer.as_mut().reset(tokio::time::Instant::now() + MAX_TASK_DURATION);
            }
            Poll::Pending
        })
        .await
    }

    /// Returns whether a task must run to complete a write.
    fn flush_outputs(&mut self) -> bool {
        self.event_loop.signals.has_output.swap(false, AcqRel);
        std::mem::swap(&mut self.outputs, &mut self.event_loop.unflushed_outputs.lock());
        let (now, mut has_woken_tasks) = (clock::get_time(), false);
        for output in self.outputs.drain(..) {
            let state = output.get_flush_state();
            state.is_scheduled.swap(false, AcqRel);
            self.policy.record_write(now, MonotonicTime(state.flush_time_us.swap(now.0, Relaxed)));
            let start_time = Instant::now();
            match output.flush_output() {
                true => self.policy.record_write_duration(start_time.elapsed()),
                false => has_woken_tasks = true,
            }
        }
        has_woken_tasks
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::mpsc;

    use super::*;
    use crate::event_loop::{BatchHandler, BatchResult};

    struct NotifyingHandler(mpsc::Sender<()>);

    impl BatchHandler for NotifyingHandler {
        fn run_batch(&mut self, _: &mut FlushPolicy) -> BatchResult {
            _ = self.0.send(());
            BatchResult::default()
        }

        fn poll_timeout(&self) -> Option<MonotonicTime> {
            None
        }
    }

    #[test]
    fn task_that_is_always_runnable_does_not_hold_up_a_batch() {
        let event_loop = EventLoop::start_group(1, Arc::default()).unwrap().remove(0);
        let ((sender, batches), is_done) = (mpsc::channel(), Arc::new(AtomicBool::new(false)));
        let (task_loop, is_task_done) = (event_loop.clone(), is_done.clone());
        event_loop.runtime.spawn(async move {
            task_loop.set_handler(Box::new(NotifyingHandler(sender)));
            while !is_task_done.load(Relaxed) {
                tokio::task::yield_now().await;
            }
        });
        let result = batches.recv_timeout(Duration::from_secs(20));
        is_done.store(true, Relaxed);
        result.unwrap();
    }
}
