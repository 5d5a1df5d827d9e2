//! One operation, which a thread or an event loop starts, awaits and can abort.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use torpor_client::Error;

use crate::process::{ProcessLocal, lock_mutex};
use crate::results::{IntoPython, convert_error};
use crate::sent_commit::SentCommit;

type Converter = Box<dyn for<'py> FnOnce(Python<'py>) -> PyResult<Bound<'py, PyAny>> + Send>;
type CallResult = Result<Converter, Failure>;

pub enum Failure {
    Client(Error),
    Closed,
    /// The attempt of a transaction has ended.
    Finished,
    /// The task has been aborted, or has panicked.
    Dropped,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Client(error)
    }
}

/// Nothing is sent before `wait` or `start`, so the caller can handle every interruption in one place.
#[pyclass(frozen, module = "torpor._native")]
pub struct Call {
    runtime: Handle,
    future: Mutex<Option<BoxFuture<'static, CallResult>>>,
    task: OnceLock<ProcessLocal<AbortHandle>>,
    completion: Arc<Completion>,
    is_result_taken: AtomicBool,
    sent_commit: Option<SentCommit>,
}

#[derive(Default)]
struct Completion {
    result: Mutex<Option<CallResult>>,
    condition: Condvar,
}

/// Publishes `result` when the task ends, for whatever reason.
struct Publisher {
    result: CallResult,
    completion: Arc<Completion>,
    /// With the call's token. Without it, a thread waits.
    queue: Option<(Arc<Tokens>, usize)>,
}

impl Drop for Publisher {
    fn drop(&mut self) {
        let result = std::mem::replace(&mut self.result, Err(Failure::Dropped));
        // Waking a condition variable is a system call, which an event loop needs only after an abort.
        let has_waiter = self.queue.is_none() || matches!(result, Err(Failure::Dropped));
        *lock_mutex(&self.completion.result) = Some(result);
        if has_waiter {
            self.completion.condition.notify_all();
        }
        if let Some((queue, token)) = &self.queue {
            queue.push_token(*token);
        }
    }
}

impl Call {
    pub fn new<T: IntoPython>(
        runtime: Handle,
        future: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Self {
        let future = future.map(|result| {
            let value = result?;
            let converter: Converter = Box::new(move |py| value.into_python(py));
            Ok(converter)
        });
        Self {
            runtime,
            future: Mutex::new(Some(future.boxed())),
            task: OnceLock::new(),
            completion: Arc::default(),
            is_result_taken: AtomicBool::new(false),
            sent_commit: None,
        }
    }

    pub fn with_sent_commit(self, sent_commit: SentCommit) -> Self {
        Self { sent_commit: Some(sent_commit), ..self }
    }

    fn spawn_task(&self, queue: Option<(Arc<Tokens>, usize)>) {
        let Some(future) = lock_mutex(&self.future).take() else { return };
        let completion = self.completion.clone();
        let publisher = Publisher { result: Err(Failure::Dropped), completion, queue };
        let task = self.runtime.spawn(async move {
            let mut publisher = publisher;
            publisher.result = future.await;
            drop(publisher);
        });
        _ = self.task.set(ProcessLocal::new(task.abort_handle()));
    }

    fn wait_for_result(&self, timeout: Duration) -> bool {
        let Completion { result, condition } = &*self.completion;
        let wait_result =
            condition.wait_timeout_while(lock_mutex(result), timeout, |it| it.is_none());
        wait_result.is_ok_and(|(result, _)| result.is_some())
    }
}

#[pymethods]
impl Call {
    /// Starts the call if necessary, and returns whether it has ended within `timeout_ms`.
    fn wait(&self, py: Python<'_>, timeout_ms: u64) -> bool {
        self.spawn_task(None);
        py.detach(|| self.wait_for_result(Duration::from_millis(timeout_ms)))
    }

    /// Starts the call, whose end adds `token` to `queue`.
    fn start(&self, queue: &CompletionQueue, token: usize) {
        self.spawn_task(Some((queue.tokens.clone(), token)));
    }

    /// Once this returns, the call submits no further request.
    fn abort(&self, py: Python<'_>) {
        if let Some(Ok(task)) = self.task.get().map(ProcessLocal::get)
            && !self.is_result_taken.load(Relaxed)
        {
            task.abort();
            // A task of an event loop that has just completed notifies nobody.
            py.detach(|| while !self.wait_for_result(Duration::from_millis(1)) {});
        }
    }

    /// Returns the encoded `CommitRequest` that this call may have committed.
    fn get_sent_request(&self) -> Option<Vec<u8>> {
        self.sent_commit.as_ref()?.encode_request()
    }

    fn take_result<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let result = lock_mutex(&self.completion.result).take();
        self.is_result_taken.store(true, Relaxed);
        let (cause, is_unknown) = match result.unwrap_or(Err(Failure::Dropped)) {
            Ok(convert_value) => return convert_value(py),
            Err(Failure::Client(error)) => {
                (convert_error(py, &error)?, matches!(error, Error::OutcomeUnknown(_)))
            }
            Err(Failure::Closed) => (PyValueError::new_err("the client is closed"), true),
            Err(Failure::Finished) => {
                let message = "the transaction is used after its body has returned or raised";
                (PyValueError::new_err(message), false)
            }
            Err(Failure::Dropped) => (PyRuntimeError::new_err("the call has no result"), true),
        };
        self.sent_commit.iter().filter(|_| !is_unknown).for_each(SentCommit::clear_request);
        match self.get_sent_request() {
            Some(request) => {
                let errors = py.import("torpor._errors")?;
                errors.call_method1("raise_outcome_unknown", (request, cause.into_value(py)))
            }
            None => Err(cause),
        }
    }
}

/// The tokens of the calls that have ended. Its descriptor is readable while there are any, so an event
/// loop wakes once for many calls.
#[pyclass(frozen, module = "torpor._native")]
pub struct CompletionQueue {
    tokens: Arc<Tokens>,
}

struct Tokens {
    list: Mutex<Vec<usize>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl Tokens {
    fn push_token(&self, token: usize) {
        let mut list = lock_mutex(&self.list);
        list.push(token);
        if list.len() == 1 {
            drop(list);
            // A full socket is readable.
            _ = (&self.writer).write(&[0]);
        }
    }
}

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        Ok(Self { tokens: Arc::new(Tokens { list: Mutex::default(), reader, writer }) })
    }

    fn fileno(&self) -> RawFd {
        self.tokens.reader.as_raw_fd()
    }

    fn take_tokens(&self) -> Vec<usize> {
        _ = (&self.tokens.reader).read(&mut [0; 64]);
        std::mem::take(&mut lock_mutex(&self.tokens.list))
    }
}
