//! A Rust watch. As in a feed, a call only waits until events are queued, so an interrupted one loses none.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use futures::{FutureExt, StreamExt};
use pyo3::prelude::*;
use pyo3::types::PyList;
use tokio_util::sync::{CancellationToken, DropGuard};
use torpor_api::v1::WatchEvent;
use torpor_api::v1::watch_event::Event;
use torpor_client::{Error, WatchedPrefixes};

use crate::arguments::Data;
use crate::call::{Call, Failure};
use crate::connection::Connection;
use crate::process::{ProcessLocal, lock_mutex};
use crate::results::{IntoPython, create_tuple, get_classes};
use crate::slot::SlotFiller;

#[pyclass(frozen, module = "torpor._native")]
pub struct Watch(ProcessLocal<(Arc<Shared>, DropGuard)>);

struct Shared {
    connection: Arc<Connection>,
    prefixes: WatchedPrefixes,
    /// Also follows the client's.
    closing: CancellationToken,
    /// The watch itself has been closed, which ends its iteration without an error.
    is_closed: AtomicBool,
    stream: tokio::sync::Mutex<Option<torpor_client::Watch>>,
    /// Holds one event at a time, since `stream` cannot notice the delay of those that have left it.
    events: Mutex<VecDeque<WatchEvent>>,
    slot_filler: SlotFiller<WatchEvent>,
    /// It follows `events`, and every later wait returns it.
    error: Mutex<Option<Error>>,
}

impl Shared {
    async fn wait_for_event(&self) -> Result<(), Error> {
        let mut stream = self.stream.lock().await;
        while lock_mutex(&self.events).is_empty() {
            lock_mutex(&self.error).clone().map_or(Ok(()), Err)?;
            self.queue_result(match &mut *stream {
                Some(stream) => stream.next().await,
                None => None,
            });
        }
        Ok(())
    }

    /// Queues an event that needs no wait, if there is one.
    fn poll_event(&self) {
        if let Ok(mut stream) = self.stream.try_lock()
            && lock_mutex(&self.events).is_empty()
            && lock_mutex(&self.error).is_none()
            && let Some(result) = stream.as_mut().and_then(|it| it.next().now_or_never())
        {
            self.queue_result(result);
        }
    }

    fn queue_result(&self, result: Option<Result<WatchEvent, Error>>) {
        match result.unwrap_or_else(|| Err(Error::Unavailable("the watch has ended".into()))) {
            Ok(event) => lock_mutex(&self.events).push_back(event),
            Err(error) => *lock_mutex(&self.error) = Some(error),
        }
    }
}

impl Watch {
    pub fn new(connection: Arc<Connection>, watch: torpor_client::Watch) -> Self {
        let closing = connection.closing.child_token();
        let shared = Arc::new(Shared {
            connection,
            prefixes: watch.get_prefixes().clone(),
            closing: closing.clone(),
            is_closed: AtomicBool::new(false),
            stream: Some(watch).into(),
            events: Mutex::default(),
            slot_filler: SlotFiller::default(),
            error: Mutex::default(),
        });
        let closed = shared.clone();
        shared.connection.runtime.spawn(async move {
            closed.closing.cancelled().await;
            *closed.stream.lock().await = None;
        });
        Self(ProcessLocal::new((shared, closing.drop_guard())))
    }
}

impl IntoPython for Watch {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        Ok(Bound::new(py, self)?.into_any())
    }
}

impl IntoPython for WatchEvent {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let (mut row, mut txn, mut synced_ts, mut error) = (None, None, None, None);
        let kind = match self.event {
            Some(Event::Started(_)) => "started",
            Some(Event::Row(it)) => {
                row = Some(it);
                "row"
            }
            Some(Event::Synced(it)) => {
                synced_ts = Some(it.ts);
                "synced"
            }
            Some(Event::Txn(it)) => {
                txn = Some(it);
                "txn"
            }
            Some(Event::Failed(it)) => {
                let arguments = (it.code, it.message, false);
                error = Some(py.import("torpor._errors")?.call_method1("create_error", arguments)?);
                "failed"
            }
            // An event of an unknown kind may have changed the rows.
            Some(Event::Stalled(_)) | None => "stalled",
        };
        let continued = txn.as_ref().is_some_and(|txn| txn.continued);
        let (row, txn) = (row.into_python(py)?, txn.into_python(py)?);
        let fields = (&self.prefix[..], kind, row, txn, continued, synced_ts, error);
        create_tuple(py, &get_classes(py)?.watch_event, fields)
    }
}

#[pymethods]
impl Watch {
    fn add_prefix(&self, prefix: Data) -> PyResult<()> {
        self.0.get().map(|(shared, _)| shared.prefixes.add_prefix(prefix.0))
    }

    fn remove_prefix(&self, prefix: Data) -> PyResult<()> {
        self.0.get().map(|(shared, _)| shared.prefixes.remove_prefix(prefix.0))
    }

    /// Its result is false once the watch is closed.
    fn wait_for_event(&self) -> PyResult<Call> {
        let shared = self.0.get()?.0.clone();
        Ok(Call::new(shared.connection.runtime.clone(), async move {
            match shared.closing.run_until_cancelled(shared.wait_for_event()).await {
                Some(result) if !shared.closing.is_cancelled() => Ok(result.map(|()| true)?),
                _ if shared.is_closed.load(SeqCst) => Ok(false),
                _ => Err(Failure::Closed),
            }
        }))
    }

    fn fill_slot(&self, slot: &Bound<'_, PyList>) -> PyResult<()> {
        let shared = &self.0.get()?.0;
        let take_event = || {
            shared.poll_event();
            lock_mutex(&shared.events).pop_front()
        };
        shared.slot_filler.fill_slot(slot, take_event, shared.closing.is_cancelled())
    }

    /// Does nothing in a child process.
    fn close(&self) {
        if let Ok((shared, _)) = self.0.get() {
            shared.is_closed.store(true, SeqCst);
            shared.closing.cancel();
        }
    }
}
