//! The process's Tokio runtime, and what `fork` does to it.
//!
//! A child has none of its parent's threads, and shares its sockets and its epoll instance. So it starts
//! its own runtime, and neither uses nor drops anything of its parent's.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError, mpsc};
use std::time::Duration;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};

/// Only a thread with the GIL locks this, apart from the fork handlers, so it is unlocked during `os.fork`.
static RUNTIME: Mutex<Option<ProcessLocal<PausableRuntime>>> = Mutex::new(None);
/// Is higher in a child than in each of its ancestors. A process ID can be that of an ancestor.
static FORK_DEPTH: AtomicU64 = AtomicU64::new(0);

struct PausableRuntime {
    runtime: Runtime,
    /// The number of threads that are about to fork.
    pause_count: usize,
    /// Dropping it resumes the worker.
    resume_sender: Option<mpsc::Sender<()>>,
}

/// A value that only the process which has created it can use or drop.
pub struct ProcessLocal<T> {
    process_id: u32,
    fork_depth: u64,
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self {
            process_id: std::process::id(),
            fork_depth: FORK_DEPTH.load(Relaxed),
            value: Some(value),
        }
    }

    pub fn get(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| self.is_own()).ok_or_else(|| {
            PyRuntimeError::new_err(format!(
                "this feed, watch, scan or transaction belongs to process {}; start a new one after fork",
                self.process_id
            ))
        })
    }

    pub fn get_mut(&mut self) -> Option<&mut T> {
        let is_own = self.is_own();
        self.value.as_mut().filter(|_| is_own)
    }

    /// Returns an ancestor's value as it was at `fork`. Its threads and tasks do not run here.
    pub fn get_inherited(&self) -> Option<&T> {
        self.value.as_ref().filter(|_| !self.is_own())
    }

    fn is_own(&self) -> bool {
        self.fork_depth == FORK_DEPTH.load(Relaxed)
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if !self.is_own() {
            std::mem::forget(self.value.take());
        }
    }
}

/// The locks of this crate are those of `std`. Those of `parking_lot` share one table of waiting threads,
/// which a child would inherit.
pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Starts the runtime if this process has none.
pub fn get_runtime() -> PyResult<Handle> {
    let mut slot = lock_mutex(&RUNTIME);
    if let Some(state) = slot.as_mut().and_then(ProcessLocal::get_mut) {
        return Ok(state.runtime.handle().clone());
    }
    register_fork_handlers()?;
    if slot.is_some() {
        torpor_tls::forget_lookups();
    }
    // With one worker and no idle thread for DNS, no thread waits in the table of `parking_lot`.
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_keep_alive(Duration::ZERO)
        .thread_name("torpor")
        .enable_all()
        .build()?;
    let handle = runtime.handle().clone();
    let state = PausableRuntime { runtime, pause_count: 0, resume_sender: None };
    *slot = Some(ProcessLocal::new(state));
    Ok(handle)
}

/// These run inside `fork` itself. Between the hooks of `os.register_at_fork`, Python can run a signal
/// handler, whose call would wait for the paused worker.
fn register_fork_handlers() -> std::io::Result<()> {
    static ERROR_CODE: OnceLock<i32> = OnceLock::new();
    #[expect(unsafe_code, reason = "the standard library has no fork handlers")]
    // SAFETY: the handlers take no argument, and Python never unloads an extension module.
    let register_handlers = || unsafe {
        libc::pthread_atfork(Some(pause_runtime), Some(resume_runtime), Some(increment_fork_depth))
    };
    match *ERROR_CODE.get_or_init(register_handlers) {
        0 => Ok(()),
        code => Err(std::io::Error::from_raw_os_error(code)),
    }
}

extern "C" fn increment_fork_depth() {
    FORK_DEPTH.fetch_add(1, Relaxed);
}

/// Stops the worker between two tasks, so that a child inherits no lock that it holds.
extern "C" fn pause_runtime() {
    let mut slot = lock_mutex(&RUNTIME);
    let Some(state) = slot.as_mut().and_then(ProcessLocal::get_mut) else { return };
    state.pause_count += 1;
    if state.resume_sender.is_none() {
        let (resume_sender, resume_receiver) = mpsc::channel::<()>();
        let (pause_sender, pause_receiver) = mpsc::channel::<()>();
        state.runtime.spawn(async move {
            drop(pause_sender);
            _ = resume_receiver.recv();
        });
        _ = pause_receiver.recv();
        state.resume_sender = Some(resume_sender);
    }
}

extern "C" fn resume_runtime() {
    if let Some(state) = lock_mutex(&RUNTIME).as_mut().and_then(ProcessLocal::get_mut) {
        state.pause_count = state.pause_count.saturating_sub(1);
        state.resume_sender.take_if(|_| state.pause_count == 0);
    }
}
