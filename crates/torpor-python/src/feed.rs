//! Groups the events of a Rust feed into batches that end at a checkpoint.
//!
//! A call only waits until a batch is queued, and Python then takes that. So an interrupted call loses nothing.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::stream::{BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use pyo3::prelude::*;
use pyo3::types::PyList;
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};
use torpor_api::feed::{convert_feed, parse_feed_request};
use torpor_api::v1::feed_event::Event;
use torpor_api::v1::{self, feed_request};
use torpor_client::{Client, Error, FeedOptions, NodeRole};
use torpor_proto::request::Request;
use torpor_routing::Network;

use crate::call::{Call, Failure};
use crate::connection::Connection;
use crate::process::{ProcessLocal, lock_mutex};
use crate::results::{IntoPython, get_classes};
use crate::slot::SlotFiller;

const PING_INTERVAL: Duration = Duration::from_millis(100);

#[pyclass(frozen, module = "torpor._native")]
pub struct Feed(ProcessLocal<(Arc<Shared>, DropGuard)>);

struct Shared {
    connection: Arc<Connection>,
    name: String,
    /// Also follows the client's.
    closing: CancellationToken,
    /// The feed itself has been closed, which ends its iteration without an error.
    is_closed: AtomicBool,
    reader: tokio::sync::Mutex<Reader>,
    batches: Mutex<VecDeque<Batch>>,
    slot_filler: SlotFiller<Batch>,
}

#[derive(Default)]
struct Reader {
    /// Continues after the latest queued batch, as the same consumer.
    request: v1::FeedRequest,
    events: Option<BoxStream<'static, Result<Vec<Event>, Error>>>,
    open_batch: Batch,
    /// Of the latest queued batch.
    checkpoint: Option<String>,
    is_finished: bool,
}

#[derive(Clone, Default)]
struct Batch {
    rows: Vec<v1::Row>,
    transactions: Vec<v1::FeedTxn>,
    resolved_ts: Option<u64>,
    checkpoint: String,
    previous_checkpoint: Option<String>,
}

impl IntoPython for Batch {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let (rows, transactions) = (self.rows.into_python(py)?, self.transactions.into_python(py)?);
        get_classes(py)?.feed_batch.bind(py).call1((
            rows,
            transactions,
            self.resolved_ts,
            self.checkpoint,
        ))
    }
}

impl Reader {
    async fn subscribe(&mut self, client: &Client) -> Result<(), Error> {
        let request = &mut self.request;
        if !request.name.is_empty() && request.request_ts == 0 {
            // Otherwise a start that is repeated after a timeout would fence a successor.
            request.request_ts = client.get_timestamp().await?.0;
        }
        let (options, format) = parse_feed_request(request.clone())?;
        let feed = client.subscribe(FeedOptions { max_txn_bytes: None, ..options }).await?;
        request.session = request.request_ts;
        if request.name.is_empty() {
            request.from.get_or_insert(feed_request::From::FromTs(feed.get_start_ts().0));
        }
        let checkpoints = feed.get_checkpoint_table();
        let source = futures::stream::unfold(feed, |mut feed| async {
            Some((feed.read_events().await, feed))
        });
        self.events = Some(convert_feed(source, checkpoints, format)?.boxed());
        self.open_batch = Batch::default();
        Ok(())
    }

    fn group_events(&mut self, events: Vec<Event>, batches: &mut VecDeque<Batch>) {
        for event in events {
            let (resolved_ts, checkpoint) = match event {
                Event::Resolved(resolved) => (Some(resolved.ts), resolved.checkpoint),
                Event::ScanProgress(progress) => (None, progress.checkpoint),
                Event::Row(row) => {
                    self.open_batch.rows.push(row);
                    continue;
                }
                Event::Txn(txn) => {
                    self.open_batch.transactions.push(txn);
                    continue;
                }
                // The feed ends with the error `gap`. The others belong to per-region delivery.
                Event::Gap(_)
                | Event::Region(_)
                | Event::RegionResolved(_)
                | Event::GroupResolved(_) => continue,
            };
            self.request.from = Some(feed_request::From::FromCheckpoint(checkpoint.clone()));
            self.request.needs_full_scan = false;
            let previous_checkpoint = self.checkpoint.replace(checkpoint.clone());
            let batch = Batch {
                resolved_ts,
                checkpoint,
                previous_checkpoint,
                ..std::mem::take(&mut self.open_batch)
            };
            batches.push_back(batch);
            if resolved_ts == Some(self.request.until_ts) {
                (self.events, self.is_finished) = (None, true);
            }
        }
    }
}

impl Shared {
    /// Returns false at the end of the feed. With `is_start`, it only subscribes.
    async fn wait_for_batch(&self, is_start: bool) -> Result<bool, Error> {
        let mut reader = self.reader.lock().await;
        while lock_mutex(&self.batches).is_empty() {
            if reader.is_finished {
                return Ok(false);
            }
            let client = self.connection.get_client().await?;
            let Some(events) = &mut reader.events else {
                reader.subscribe(&client).await?;
                if is_start {
                    break;
                }
                continue;
            };
            let result = tokio::select! {
                biased;
                result = events.try_next() => result,
                error = detect_outage(&client) => return Err(error),
            };
            let events = result.inspect_err(|_| reader.events = None)?;
            let events = events.expect("a feed ends only with an error or at until_ts");
            reader.group_events(events, &mut lock_mutex(&self.batches));
        }
        Ok(true)
    }
}

/// A Rust feed waits silently through any outage. Python's reports one in which no store has answered for
/// the client's timeout.
async fn detect_outage(client: &Client) -> Error {
    let (network, timeout) = (client.get_router().get_network(), client.get_timeout());
    let mut deadline = Instant::now() + timeout;
    sleep(timeout / 2).await;
    while Instant::now() < deadline {
        let topology = client.get_topology();
        let stores = topology.nodes.iter().filter(|node| node.role == NodeRole::Store);
        let ping_deadline = network.now() + (deadline - Instant::now());
        let pings = stores.map(|store| network.call(store.id, Request::Ping, ping_deadline));
        if FuturesUnordered::from_iter(pings).any(async |reply| reply.is_ok()).await {
            deadline = Instant::now() + timeout;
            sleep(timeout / 2).await;
        } else {
            sleep(PING_INTERVAL).await;
        }
    }
    Error::Unavailable(format!("no store has answered for {timeout:?}; iterate again to continue"))
}

impl Feed {
    pub fn new(connection: Arc<Connection>, request: v1::FeedRequest) -> Self {
        let closing = connection.closing.child_token();
        let shared = Arc::new(Shared {
            connection,
            name: request.name.clone(),
            closing: closing.clone(),
            is_closed: AtomicBool::new(false),
            reader: Reader { request, ..Reader::default() }.into(),
            batches: Mutex::default(),
            slot_filler: SlotFiller::default(),
        });
        let closed = shared.clone();
        shared.connection.runtime.spawn(async move {
            closed.closing.cancelled().await;
            *closed.reader.lock().await = Reader::default();
            lock_mutex(&closed.batches).clear();
        });
        Self(ProcessLocal::new((shared, closing.drop_guard())))
    }

    fn create_wait(&self, is_start: bool) -> PyResult<Call> {
        let shared = self.0.get()?.0.clone();
        Ok(Call::new(shared.connection.runtime.clone(), async move {
            match shared.closing.run_until_cancelled(shared.wait_for_batch(is_start)).await {
                Some(result) => Ok(result?),
                None if shared.is_closed.load(SeqCst) => Ok(false),
                None => Err(Failure::Closed),
            }
        }))
    }
}

#[pymethods]
impl Feed {
    fn start(&self) -> PyResult<Call> {
        self.create_wait(true)
    }

    fn wait_for_batch(&self) -> PyResult<Call> {
        self.create_wait(false)
    }

    fn fill_slot(&self, slot: &Bound<'_, PyList>) -> PyResult<()> {
        let shared = &self.0.get()?.0;
        let take_batch = || lock_mutex(&shared.batches).pop_front();
        shared.slot_filler.fill_slot(slot, take_batch, shared.closing.is_cancelled())
    }

    /// Acknowledges the batches that have left `slot` and reached the application.
    fn acknowledge(&self, slot: &Bound<'_, PyList>) -> PyResult<Call> {
        let shared = &self.0.get()?.0;
        if shared.name.is_empty() {
            let message = "only a named feed, from consume_feed, can be acknowledged";
            return Err(pyo3::exceptions::PyValueError::new_err(message));
        }
        let checkpoint =
            shared.slot_filler.visit_latest_item(slot, |batch, is_returned| match is_returned {
                true => Some(batch.checkpoint.clone()),
                false => batch.previous_checkpoint.clone(),
            });
        let (name, checkpoint) = (shared.name.clone(), checkpoint.flatten());
        Ok(shared.connection.create_call(async move |client| match checkpoint {
            Some(checkpoint) => client.acknowledge_feed(&name, &checkpoint.parse()?).await,
            None => Ok(()),
        }))
    }

    /// Does nothing in a child process.
    fn close(&self) {
        if let Ok((shared, _)) = self.0.get() {
            shared.is_closed.store(true, SeqCst);
            shared.closing.cancel();
        }
    }
}
