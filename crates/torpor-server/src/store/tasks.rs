//! Runs the workers' blocking tasks. Cache misses, other client reads, feed catch-up, imports and long
//! tasks have separate thread pools. So a get that waits for the disk delays no scan of cached rows,
//! snapshots, measurements and deletions delay neither a read nor a feed, and an import that waits for
//! a flush delays no export.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use torpor_proto::Error;
use torpor_store::{Task, TaskOutput, WorkerInput};

use super::Store;
use super::catch_up_queue::CatchUpQueue;
use super::read_queue::ReadQueue;
use super::worker::add_message;
use crate::clock;
use crate::metrics::Metric;
use crate::outbox::Outbox;

/// This many reads of one batch share a thread wake-up. More would serialize too many disk reads.
const READS_PER_THREAD: usize = 8;
/// A deletion occupies a thread for a whole engine flush, so even one worker needs several.
const MIN_LONG_TASK_THREAD_COUNT: usize = 4;

/// These threads mostly wait for the disk, so their number does not follow the cores.
const CACHE_MISS_THREAD_COUNT: usize = 16;

/// Client reads other than cache misses run on the blocking pool of the client runtime.
pub struct TaskPools {
    /// Only the blocking pools of these runtimes are used. The workers bound the number of their tasks.
    cache_miss_runtime: Runtime,
    catch_up_runtime: Runtime,
    /// So that a live feed waits for no replay.
    live_feed_runtime: Runtime,
    import_runtime: Runtime,
    long_task_runtime: Runtime,
    /// The client reads other than cache misses, each with the index of its worker.
    scans: Mutex<ReadQueue<(usize, Task)>>,
    /// The tasks of `catch_up_runtime`, in the same form.
    catch_ups: Mutex<CatchUpQueue<(usize, Task)>>,
    /// While it is set, reads that need the disk are refused, so that other replicas serve them.
    pub are_reads_stalled: AtomicBool,
}

impl TaskPools {
    pub fn new(worker_count: usize) -> Result<Self> {
        let thread_count = worker_count.max(MIN_LONG_TASK_THREAD_COUNT);
        let create_pool = |name: &str, thread_count| {
            Builder::new_current_thread()
                .thread_name(name)
                .max_blocking_threads(thread_count)
                .build()
        };
        Ok(Self {
            cache_miss_runtime: create_pool("cache-miss", CACHE_MISS_THREAD_COUNT)?,
            catch_up_runtime: create_pool("catch-up", thread_count)?,
            live_feed_runtime: create_pool("live-feed", thread_count)?,
            import_runtime: create_pool("import", thread_count)?,
            long_task_runtime: create_pool("long-task", thread_count)?,
            scans: Mutex::default(),
            catch_ups: Mutex::default(),
            are_reads_stalled: AtomicBool::new(false),
        })
    }
}

impl Store {
    pub fn spawn_tasks(self: &Arc<Self>, worker_index: usize, mut tasks: Vec<Task>) {
        if self.task_pools.are_reads_stalled.load(Relaxed) {
            self.refuse_requests(worker_index, &mut tasks);
        }
        self.node.metrics.add(Metric::BlockingTasks, tasks.len() as u64);
        let (reads, long_tasks): (Vec<_>, _) = tasks.into_iter().partition(Task::is_client_read);

        let (cache_misses, other_reads) = reads.into_iter().partition(Task::is_cache_miss);
        self.spawn_cache_misses(worker_index, cache_misses);
        self.spawn_scans(worker_index, other_reads);
        for task in long_tasks {
            let (store, pools) = (self.clone(), &self.task_pools);
            if let Some(subscription) = task.find_replay_subscription() {
                pools.catch_ups.lock().push_read(subscription, (worker_index, task));
                pools.catch_up_runtime.spawn_blocking(move || store.run_catch_up());
                continue;
            }
            let runtime = if task.is_live_feed_read() {
                &pools.live_feed_runtime
            } else if task.is_import() {
                &pools.import_runtime
            } else {
                &pools.long_task_runtime
            };
            runtime.spawn_blocking(move || store.run_tasks(worker_index, [task]));
        }
    }

    fn refuse_requests(&self, worker_index: usize, tasks: &mut Vec<Task>) {
        let mut outbox = self.node.create_outbox();
        for token in tasks.iter().filter_map(Task::get_token) {
            let cause = format!("the disk of store {} does not answer reads", self.config.store);
            let reply = Err(Error::Unavailable(cause));
            outbox.add_reply(
                self.finish_request(worker_index, token, clock::get_time(), &reply),
                reply,
            );
        }
        tasks.retain(|task| task.get_token().is_none());
        outbox.send_output();
    }

    fn spawn_cache_misses(self: &Arc<Self>, worker_index: usize, reads: Vec<Task>) {
        let (mut reads, runtime) = (reads.into_iter(), &self.task_pools.cache_miss_runtime);
        while reads.len() > 0 {
            let batch: Vec<_> = reads.by_ref().take(READS_PER_THREAD).collect();
            let store = self.clone();
            runtime.spawn_blocking(move || store.run_tasks(worker_index, batch));
        }
    }

    /// Each job runs as many reads as were queued for it, but those whose turn it is.
    fn spawn_scans(self: &Arc<Self>, worker_index: usize, reads: Vec<Task>) {
        let read_count = reads.len();
        for read in reads {
            self.task_pools.scans.lock().push_read(read.get_client(), (worker_index, read));
        }
        for start_index in (0..read_count).step_by(READS_PER_THREAD) {
            let (store, count) = (self.clone(), READS_PER_THREAD.min(read_count - start_index));
            self.client_runtime.spawn_blocking(move || store.run_scans(count));
        }
    }

    fn run_scans(&self, count: usize) {
        let (mut outbox, mut previous_client) = (self.node.create_outbox(), None);
        for _ in 0..count {
            let next_scan = self.task_pools.scans.lock().pop_read();
            let (worker_index, task) = next_scan.expect("each job has queued its reads");
            // A reply does not wait for the scan of another client.
            if previous_client.replace(task.get_client()).is_some_and(|it| it != task.get_client())
            {
                outbox.send_output();
            }
            self.run_task(worker_index, task, &mut outbox);
        }
        outbox.send_output();
    }

    fn run_catch_up(&self) {
        let next_read = self.task_pools.catch_ups.lock().pop_read();
        let (worker_index, task) = next_read.expect("each job has queued a read");
        self.run_tasks(worker_index, [task]);
    }

    fn run_tasks(&self, worker_index: usize, tasks: impl IntoIterator<Item = Task>) {
        let mut outbox = self.node.create_outbox();
        tasks.into_iter().for_each(|task| self.run_task(worker_index, task, &mut outbox));
        outbox.send_output();
    }

    fn run_task(&self, worker_index: usize, task: Task, outbox: &mut Outbox) {
        let bypasses_log = task.bypasses_log();
        let start_time = clock::get_time();
        let output = task.run(&*self.engine, start_time);
        if bypasses_log {
            self.advance_generations();
        }
        match output {
            TaskOutput::Reply { token, reply } => {
                outbox
                    .add_reply(self.finish_request(worker_index, token, start_time, &reply), reply);
            }
            TaskOutput::Send { to, message } => {
                add_message(outbox, self.node.transport.get_worker_lane(worker_index), to, message)
            }
            TaskOutput::ToWorker(result) => {
                self.workers[worker_index].push_input(WorkerInput::TaskFinished(result));
            }
        }
    }
}
