//! The event loops of a store, one for each worker.
//!
//! A loop is one thread. It reads its sockets, runs its worker and the coordinators that its clients
//! have started, and writes each of its sockets once. It never waits for a disk. Checks, elections
//! and timestamps arrive on the `peer` threads, so no loop delays them. At a light load, a few loops
//! do the work of all ([`hosting`]).

mod hosting;
mod load_monitor;
mod runner;
mod write_gate;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use torpor_node::FlushPolicy;
use torpor_proto::MonotonicTime;

use self::hosting::{HandlerSlot, LoopGroup, UsageCounters};
pub use self::load_monitor::LoadMonitor;
use self::runner::Runner;
use self::write_gate::CURRENT_LOOP;
pub use self::write_gate::WriteGate;
use crate::clock;
use crate::metrics::Gauge;

/// After this many tasks the runtime polls its sockets and timers.
const TASKS_PER_POLL: u32 = 32;
const NOT_RUNNING: u64 = u64::MAX;

/// The state machine of one loop.
pub trait BatchHandler: Send {
    /// Handles a bounded part of the input, if there is any or the timeout has passed.
    fn run_batch(&mut self, policy: &mut FlushPolicy) -> BatchResult;

    fn poll_timeout(&self) -> Option<MonotonicTime>;
}

#[derive(Default)]
pub struct BatchResult {
    /// The batch has reached its limit, and left input in a queue.
    pub is_full: bool,
    /// A task has got a reply, and its next message can still leave in this iteration.
    pub has_woken_tasks: bool,
}

/// A queue for one socket, which any thread fills and one loop flushes.
pub trait Output: Send + Sync {
    fn get_flush_state(&self) -> &FlushState;

    /// Returns whether it has written to the socket itself, instead of waking a task.
    fn flush_output(self: Arc<Self>) -> bool;
}

#[derive(Default)]
pub struct FlushState {
    is_scheduled: AtomicBool,
    flush_time_us: AtomicU64,
}

/// How the runtime and other threads wake a loop.
#[derive(Default)]
struct Signals {
    waker: AtomicWaker,
    has_input: AtomicBool,
    has_output: AtomicBool,
    /// The loop waits until no task is runnable. The runtime then clears it.
    is_running_tasks: AtomicBool,
}

impl Signals {
    fn report_input(&self) {
        self.has_input.store(true, Release);
        self.waker.wake();
    }

    fn has_work(&self) -> bool {
        self.has_input.load(Acquire) || self.has_output.load(Acquire)
    }
}

pub struct EventLoop {
    /// That of this loop's own thread, whichever loop is its host.
    pub runtime: Handle,
    signals: Arc<Signals>,
    index: usize,
    group: Arc<LoopGroup>,
    slot: HandlerSlot,
    usage: UsageCounters,
    unflushed_outputs: Mutex<Vec<Arc<dyn Output>>>,
    iteration_start_us: AtomicU64,
    drain_time_us: AtomicU64,
    tick_us: AtomicU32,
    packet_cost_ns: AtomicU32,
}

impl EventLoop {
    /// Starts the threads, which run until the process ends. All loops are active.
    pub fn start_group(
        loop_count: usize,
        load_monitor: Arc<LoadMonitor>,
    ) -> io::Result<Vec<Arc<Self>>> {
        let group = Arc::new(LoopGroup::new(loop_count));
        let loops = (0..loop_count).map(|index| Self::create(index, group.clone()));
        let (loops, runtimes): (Vec<_>, Vec<_>) = loops.collect::<io::Result<_>>()?;
        for (event_loop, runtime) in
            group.loops.get_or_init(|| loops.clone()).iter().cloned().zip(runtimes)
        {
            let runner = Runner::new(event_loop.clone(), load_monitor.clone());
            std::thread::Builder::new().name(format!("worker-{}", event_loop.index)).spawn(
                move || {
                    CURRENT_LOOP.with(|cell| _ = cell.set(event_loop));
                    runtime.block_on(runner.run())
                },
            )?;
        }
        Ok(loops)
    }

    /// Makes the number of active loops in this loop's group follow the load.
    pub fn follow_usage(&self) -> impl Future<Output = ()> + use<> {
        self.group.clone().follow_usage()
    }

    fn create(index: usize, group: Arc<LoopGroup>) -> io::Result<(Arc<Self>, Runtime)> {
        let signals = Arc::<Signals>::default();
        let park_signals = signals.clone();
        let runtime = Builder::new_current_thread()
            .enable_all()
            .event_interval(TASKS_PER_POLL)
            // The calls that another loop has answered run together, and then their connection once.
            .global_queue_interval(1)
            .on_thread_park(move || {
                if park_signals.is_running_tasks.swap(false, Relaxed) {
                    park_signals.waker.wake();
                }
            })
            .build()?;
        let event_loop = Arc::new(Self {
            runtime: runtime.handle().clone(),
            signals,
            index,
            group,
            slot: HandlerSlot::default(),
            usage: UsageCounters::default(),
            unflushed_outputs: Mutex::default(),
            iteration_start_us: AtomicU64::new(NOT_RUNNING),
            drain_time_us: AtomicU64::default(),
            tick_us: AtomicU32::new(0),
            packet_cost_ns: AtomicU32::new(0),
        });
        Ok((event_loop, runtime))
    }

    /// Returns a time before which no input has arrived that is still unread.
    pub fn get_drain_time(&self) -> MonotonicTime {
        MonotonicTime(self.get_host().drain_time_us.load(Relaxed))
    }

    /// Flushes `output` at the end of the host's current iteration, or else of the next.
    pub fn schedule_flush(&self, output: &Arc<impl Output + 'static>) {
        if !output.get_flush_state().is_scheduled.swap(true, AcqRel) {
            let host = self.get_host();
            host.unflushed_outputs.lock().push(output.clone());
            host.signals.has_output.store(true, Release);
            host.signals.waker.wake();
        }
    }

    /// Returns the time between the latest two iterations, or zero if the loop runs at each input.
    pub fn get_tick(&self) -> Duration {
        Duration::from_micros(self.get_host().tick_us.load(Relaxed).into())
    }

    /// Returns whether the current iteration has lasted for `duration`.
    pub fn is_blocked_for(&self, duration: Duration) -> bool {
        let start_us = self.iteration_start_us.load(Relaxed);
        start_us != NOT_RUNNING && clock::get_time() >= MonotonicTime(start_us) + duration
    }
}

pub fn is_loop_thread() -> bool {
    CURRENT_LOOP.with(|cell| cell.get().is_some())
}

pub fn collect_gauges(event_loops: &[Arc<EventLoop>]) -> [Gauge; 3] {
    let find_max = |get_value: fn(&EventLoop) -> &AtomicU32| {
        f64::from(
            event_loops.iter().map(|it| get_value(it.get_host()).load(Relaxed)).max().unwrap_or(0),
        )
    };
    [
        Gauge(
            "active_event_loops",
            "The threads that currently run the workers. Their number follows the load.",
            event_loops.first().map_or(0, |it| it.group.get_active_count()) as f64,
        ),
        Gauge(
            "tick_seconds",
            "The longest time for which an event loop currently collects input before it runs.",
            find_max(|it| &it.tick_us) / 1e6,
        ),
        Gauge(
            "packet_cost_seconds",
            "The estimated CPU time that one write to a socket costs this machine.",
            find_max(|it| &it.packet_cost_ns) / 1e9,
        ),
    ]
}
