//! Lets a few *active* loops do the work of all. The *host* of loop `index` is the loop at `index` modulo their
//! number. It runs that loop's worker and client connections, and writes its sockets.
//!
//! A worker with a long job, such as a round, is *detached*: its own loop runs it until the job ends. So the
//! jobs of all workers run in parallel, and delay no request for another worker.

use std::future::poll_fn;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use torpor_node::{FlushPolicy, LoopUsage, MachineLoad, UnderloadDetector};
use torpor_proto::MonotonicTime;

use super::write_gate::CURRENT_LOOP;
use super::{BatchHandler, BatchResult, EventLoop};
use crate::clock;

const NO_TIMEOUT: u64 = u64::MAX;

/// The loops of one store. They live as long as the process.
pub(super) struct LoopGroup {
    pub loops: OnceLock<Vec<Arc<EventLoop>>>,
    active_count: AtomicUsize,
}

impl LoopGroup {
    pub fn new(loop_count: usize) -> Self {
        Self { loops: OnceLock::new(), active_count: loop_count.into() }
    }

    fn get_loops(&self) -> &[Arc<EventLoop>] {
        self.loops.get().expect("the group is complete before a loop's thread starts")
    }

    pub fn get_active_count(&self) -> usize {
        self.active_count.load(SeqCst)
    }

    pub fn activate_all_loops(&self) {
        self.set_active_count(self.get_loops().len());
    }

    pub fn set_active_count(&self, count: usize) {
        if self.get_active_count() != count {
            self.active_count.store(count, SeqCst);
            // Each new host learns the timeouts of its workers.
            self.get_loops().iter().for_each(|event_loop| event_loop.request_iteration());
        }
    }

    /// Lowers the number of active loops. A loop raises it itself, unless it is blocked.
    pub async fn follow_usage(self: Arc<Self>) {
        let mut detector = UnderloadDetector::default();
        loop {
            tokio::time::sleep(MachineLoad::MEASUREMENT_PERIOD).await;
            let mut usage = LoopUsage::default();
            for UsageCounters { busy_us, iteration_count } in
                self.get_loops().iter().map(|it| &it.usage)
            {
                usage.busy_time += Duration::from_micros(busy_us.swap(0, Relaxed));
                usage.iteration_count += iteration_count.swap(0, Relaxed);
            }
            let max_duration = MachineLoad::MEASUREMENT_PERIOD / 4;
            if self.get_loops().iter().any(|event_loop| event_loop.is_blocked_for(max_duration)) {
                detector = UnderloadDetector::default();
                self.activate_all_loops();
            } else if let Some(count) = detector.finish_period(self.get_active_count(), usage) {
                self.set_active_count(count);
            }
        }
    }
}

#[derive(Default)]
pub(super) struct UsageCounters {
    busy_us: AtomicU64,
    iteration_count: AtomicU32,
}

impl UsageCounters {
    pub fn record_iteration(&self, duration: Duration) {
        self.busy_us.fetch_add(duration.as_micros() as u64, Relaxed);
        self.iteration_count.fetch_add(1, Relaxed);
    }
}

/// The handler of one loop, which that loop's host runs unless it is detached.
pub(super) struct HandlerSlot {
    /// It is contended only while it moves to another thread.
    handler: Mutex<Option<Box<dyn BatchHandler>>>,
    has_input: AtomicBool,
    is_detached: AtomicBool,
    /// As of the latest batch.
    timeout_us: AtomicU64,
}

impl Default for HandlerSlot {
    fn default() -> Self {
        Self {
            handler: Mutex::default(),
            has_input: false.into(),
            is_detached: false.into(),
            timeout_us: NO_TIMEOUT.into(),
        }
    }
}

impl EventLoop {
    pub fn get_host(&self) -> &Arc<Self> {
        &self.group.get_loops()[self.get_host_index()]
    }

    pub fn get_host_index(&self) -> usize {
        self.index % self.group.get_active_count()
    }

    /// Returns the index of the loop that runs this loop's handler.
    fn get_runner_index(&self) -> usize {
        if self.slot.is_detached.load(SeqCst) { self.index } else { self.get_host_index() }
    }

    /// Lists the loops whose handlers this one runs.
    fn list_hosted_loops(&self) -> impl Iterator<Item = &Arc<Self>> {
        self.group.get_loops().iter().filter(|it| it.get_runner_index() == self.index)
    }

    pub fn set_handler(&self, handler: Box<dyn BatchHandler>) {
        *self.slot.handler.lock() = Some(handler);
        self.request_iteration();
    }

    /// Precedes the input that starts a long job of this loop's handler. The handler stays detached for as long
    /// as each batch leaves its timeout due.
    pub fn detach_handler(&self) {
        self.slot.is_detached.store(true, SeqCst);
    }

    /// Requests a batch of this loop's handler. It makes a system call only if the thread that runs the handler is
    /// idle, and does not end a pause.
    pub fn request_iteration(&self) {
        self.slot.has_input.store(true, SeqCst);
        self.group.get_loops()[self.get_runner_index()].signals.report_input();
    }

    /// Runs `task` on the host, and moves it at its first poll after the host has changed.
    pub fn spawn_hosted(self: Arc<Self>, mut task: BoxFuture<'static, ()>) {
        self.get_host().runtime.clone().spawn(async move {
            let is_finished = poll_fn(|context| match self.is_on_host() {
                true => task.poll_unpin(context).map(|()| true),
                false => Poll::Ready(false),
            });
            if !is_finished.await {
                self.spawn_hosted(task);
            }
        });
    }

    /// Returns whether the calling thread is that of the host.
    pub fn is_on_host(&self) -> bool {
        CURRENT_LOOP
            .with(|current| current.get().is_some_and(|it| it.index == self.get_host_index()))
    }

    pub(super) fn poll_hosted_timeout(&self) -> Option<MonotonicTime> {
        let timeouts = self.list_hosted_loops().map(|it| it.slot.timeout_us.load(Relaxed));
        timeouts.min().filter(|timeout| *timeout != NO_TIMEOUT).map(MonotonicTime)
    }

    /// Runs one batch of each hosted handler that has input, or whose timeout has passed.
    pub(super) fn run_hosted_batches(&self, policy: &mut FlushPolicy) -> BatchResult {
        let (now, mut total) = (clock::get_time(), BatchResult::default());
        for hosted in self.list_hosted_loops() {
            let HandlerSlot { handler, has_input, is_detached, timeout_us } = &hosted.slot;
            if !has_input.swap(false, SeqCst) && now.0 < timeout_us.load(Relaxed) {
                continue;
            }
            let Some(handler) = &mut *handler.lock() else { continue };
            let BatchResult { is_full, has_woken_tasks } = handler.run_batch(policy);
            let timeout = handler.poll_timeout();
            timeout_us.store(timeout.map_or(NO_TIMEOUT, |time| time.0), Relaxed);
            let has_long_job = timeout.is_some_and(|timeout| timeout <= clock::get_time());
            let was_detached = is_detached.swap(has_long_job, SeqCst);
            // Another thread may have been woken for the next input, or have read the previous timeout.
            if is_full || was_detached != has_long_job || hosted.get_runner_index() != self.index {
                hosted.request_iteration();
            }
            total.is_full |= is_full;
            total.has_woken_tasks |= has_woken_tasks;
        }
        total
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(60);

    fn get_thread_name() -> String {
        std::thread::current().name().unwrap().into()
    }

    /// Reports the thread of each batch, and asks for the next one by its timeout.
    struct TimedHandler(mpsc::Sender<String>);

    impl BatchHandler for TimedHandler {
        fn run_batch(&mut self, _: &mut FlushPolicy) -> BatchResult {
            _ = self.0.send(get_thread_name());
            BatchResult::default()
        }

        fn poll_timeout(&self) -> Option<MonotonicTime> {
            Some(clock::get_time() + Duration::from_millis(2))
        }
    }

    /// Blocks in its first batch, until the sender is dropped.
    struct BlockingHandler(mpsc::Receiver<()>);

    impl BatchHandler for BlockingHandler {
        fn run_batch(&mut self, _: &mut FlushPolicy) -> BatchResult {
            _ = self.0.recv();
            BatchResult::default()
        }

        fn poll_timeout(&self) -> Option<MonotonicTime> {
            None
        }
    }

    #[test]
    fn handler_keeps_its_timeouts_and_a_task_follows_while_the_host_changes() {
        let loops = EventLoop::start_group(4, Arc::default()).unwrap();
        let ((batch_sender, batches), (task_sender, polls)) = (mpsc::channel(), mpsc::channel());
        loops[3].set_handler(Box::new(TimedHandler(batch_sender)));
        loops[3].clone().spawn_hosted(Box::pin(async move {
            while task_sender.send(get_thread_name()).is_ok() {
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        }));
        for (count, expected) in [(1, "worker-0"), (4, "worker-3"), (2, "worker-1")].repeat(20) {
            for names in [&batches, &polls] {
                let mut match_count = 0;
                while match_count < 2 {
                    // A preempted loop counts as overloaded, and activates all loops.
                    loops[0].group.set_active_count(count);
                    match_count +=
                        usize::from(names.recv_timeout(TEST_TIMEOUT).unwrap() == expected);
                }
            }
        }
    }

    #[test]
    fn detached_handler_runs_in_its_own_loop_until_its_timeout_is_not_due() {
        struct SlicedHandler(mpsc::Sender<String>, usize);

        impl BatchHandler for SlicedHandler {
            fn run_batch(&mut self, _: &mut FlushPolicy) -> BatchResult {
                self.1 += 1;
                _ = self.0.send(get_thread_name());
                BatchResult::default()
            }

            fn poll_timeout(&self) -> Option<MonotonicTime> {
                (self.1 < 3).then_some(MonotonicTime(0))
            }
        }

        let loops = EventLoop::start_group(2, Arc::default()).unwrap();
        let (sender, batches) = mpsc::channel();
        loops[0].group.active_count.store(1, SeqCst);
        loops[1].detach_handler();
        loops[1].set_handler(Box::new(SlicedHandler(sender, 0)));
        let names = [(); 4].map(|()| batches.recv_timeout(TEST_TIMEOUT).unwrap());
        assert_eq!(names[..3], ["worker-1"; 3]);
        // A preempted loop counts as overloaded, and activates all loops.
        assert!(names[3] == "worker-0" || loops[0].group.get_active_count() == 2, "{names:?}");
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn blocked_handler_does_not_hold_up_the_others_of_its_host() {
        let loops = EventLoop::start_group(2, Arc::default()).unwrap();
        let ((_unblock, blocker), (sender, batches)) = (mpsc::channel(), mpsc::channel());
        loops[0].group.set_active_count(1);
        loops[0].set_handler(Box::new(BlockingHandler(blocker)));
        while !loops[0].is_blocked_for(Duration::from_millis(20))
            || loops[0].slot.has_input.load(SeqCst)
        {
            std::thread::yield_now();
        }
        loops[1].set_handler(Box::new(TimedHandler(sender)));
        tokio::spawn(loops[0].group.clone().follow_usage());
        assert_eq!(batches.recv_timeout(TEST_TIMEOUT).unwrap(), "worker-1");
    }
}
