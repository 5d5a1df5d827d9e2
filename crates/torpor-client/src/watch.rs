//! Watches: one `Watch` call at a store, which moves to another store when it fails.

use std::collections::BTreeSet;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::channel::mpsc as request_channel;
use futures::{Stream, StreamExt};
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, interval, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Endpoint;
use tonic::{Code, Request, Status, Streaming};
use torpor_api::direct::CLUSTER_HEADER;
use torpor_api::v1::torpor_client::TorporClient;
use torpor_api::v1::watch_event::Event;
use torpor_api::v1::{WatchEvent, WatchRequest, WatchResponse, WatchStalled};
use torpor_proto::limits::{MAX_KEY_BYTES, MAX_RESOLVED_LAG_MS, check_limit};
use torpor_proto::request::Request as PeerRequest;
use torpor_routing::Network;
use torpor_tls::create_observed_grpc_connector;

use crate::watch_delay::{DelayMonitor, MAX_EVENT_DELAY};
use crate::watch_queue::{EventBatch, EventReader, SharedDeadline};
use crate::{Client, Credentials, Error, ErrorCode, Key, NodeRole};

const OPEN_TIMEOUT: Duration = Duration::from_secs(2);
/// An idle call costs its store one ping in this time. Together with `PING_TIMEOUT`, it is the 3 s within
/// which a view must learn that it is out of date.
const PING_INTERVAL: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(2);
const _: () =
    assert!(PING_INTERVAL.as_millis() + PING_TIMEOUT.as_millis() <= MAX_RESOLVED_LAG_MS as u128);
/// The answer to a ping waits behind a snapshot on a slow link, so [`wait_for_silence`] applies `PING_TIMEOUT`.
const HTTP2_PING_TIMEOUT: Duration = Duration::from_secs(3600);
/// Before a failed snapshot is read again, and on average between two calls.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// After this many calls, the client checks whether the cluster still accepts its certificate.
const CALLS_PER_REFRESH: usize = 3;
/// A call in another zone looks for a store of the client's own after about this long. A store can answer pings and
/// still fail each call, so every return doubles it.
const MIN_RETURN_DELAY: Duration = Duration::from_secs(10);
const MAX_RETURN_DOUBLINGS: u32 = 6;
const PREFIXES_PER_REQUEST: usize = 1000;
const MAX_BUFFERED_RESPONSES: usize = 16;

/// A stream of the [`WatchEvent`]s of a changing set of prefixes. It ends only after an error.
///
/// When its store fails, each prefix gets `Stalled`, and then `Started` with a new snapshot. It gets
/// `Started` again when it returns to the client's zone.
pub struct Watch {
    prefixes: WatchedPrefixes,
    reader: EventReader,
    _task: AbortOnDropHandle<()>,
}

/// Changes the prefixes of a [`Watch`], also while another task reads it.
#[derive(Clone)]
pub struct WatchedPrefixes(mpsc::UnboundedSender<PrefixChange>);

enum PrefixChange {
    Add(Key),
    Remove(Key),
}

impl WatchedPrefixes {
    /// Has no effect if `prefix` is already watched.
    pub fn add_prefix(&self, prefix: impl Into<Key>) {
        // The stream reports why its task has ended.
        let _ = self.0.send(PrefixChange::Add(prefix.into()));
    }

    /// Events that are already on their way still arrive.
    pub fn remove_prefix(&self, prefix: impl Into<Key>) {
        let _ = self.0.send(PrefixChange::Remove(prefix.into()));
    }
}

impl Client {
    /// Delivers the current rows of each prefix, and then their changes. Unlike a feed, a watch costs a
    /// store almost nothing while it is idle, and skips to the current rows after a failure.
    pub fn watch(&self, prefixes: impl IntoIterator<Item = impl Into<Key>>) -> Watch {
        let (change_sender, changes) = mpsc::unbounded_channel();
        let (sender, receiver) = mpsc::channel(MAX_BUFFERED_RESPONSES);
        let prefixes = prefixes.into_iter().map(Into::into).collect();
        let next_deadline = SharedDeadline::default();
        let session = Session {
            client: self.clone(),
            prefixes,
            removed_prefixes: Vec::new(),
            changes,
            sender,
            next_deadline: next_deadline.clone(),
            is_stall_reported: false,
            return_count: 0,
        };
        Watch {
            prefixes: WatchedPrefixes(change_sender),
            reader: EventReader::new(receiver, next_deadline),
            _task: AbortOnDropHandle::new(tokio::spawn(session.run_calls())),
        }
    }
}

impl Watch {
    pub fn get_prefixes(&self) -> &WatchedPrefixes {
        &self.prefixes
    }
}

impl Stream for Watch {
    type Item = Result<WatchEvent, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.reader.poll_event(context, Instant::now())
    }
}

struct Session {
    client: Client,
    prefixes: BTreeSet<Key>,
    changes: mpsc::UnboundedReceiver<PrefixChange>,
    /// The next response tells the reader of them.
    removed_prefixes: Vec<Key>,
    sender: mpsc::Sender<Result<EventBatch, Error>>,
    next_deadline: SharedDeadline,
    /// Since the latest call was opened.
    is_stall_reported: bool,
    return_count: u32,
}

enum CallEnd {
    Failed(Status),
    /// The store at this address is in the client's zone, and the call's is not.
    Replaced(String),
}

type RequestSender = request_channel::UnboundedSender<WatchRequest>;

fn send_additions(requests: &RequestSender, prefixes: impl IntoIterator<Item = Key>) {
    for prefixes in Vec::from_iter(prefixes).chunks(PREFIXES_PER_REQUEST) {
        let request = WatchRequest { add_prefixes: prefixes.to_vec(), ..Default::default() };
        // The responses report why the call has ended.
        let _ = requests.unbounded_send(request);
    }
}

fn is_final(code: &str) -> bool {
    use ErrorCode::{InvalidArgument, PermissionDenied, TooLarge};
    matches!(code.parse(), Ok(InvalidArgument | PermissionDenied | TooLarge))
}

/// Returns once the socket of `read_signal` has received no byte, although HTTP/2 has sent a ping.
async fn wait_for_silence(read_signal: &Notify) {
    // With two timers, a process that was suspended still sends its ping.
    while timeout(PING_INTERVAL, read_signal.notified()).await.is_ok()
        || timeout(PING_TIMEOUT, read_signal.notified()).await.is_ok()
    {}
}

/// Returns the address of a store in the zone of `client`, once one answers. Returns `None` if the store at
/// `address` is not known to be in another zone.
async fn wait_for_nearer_store(client: Client, address: &str, delay: Duration) -> Option<String> {
    let zone = client.config.zone.as_ref()?;
    client
        .get_topology()
        .nodes
        .iter()
        .find(|it| it.addresses.client == address && it.zone != *zone)?;
    loop {
        // The clients of a zone must not read their snapshots at the same moment.
        sleep(delay.mul_f64(rand::random_range(0.5..1.5))).await;
        let (topology, network) = (client.get_topology(), client.get_router().get_network());
        let stores =
            topology.nodes.iter().filter(|it| it.role == NodeRole::Store && it.zone == *zone);
        let store = stores.choose(&mut rand::rng())?;
        let ping = network.call(store.id, PeerRequest::Ping, network.now() + OPEN_TIMEOUT);
        if matches!(ping.await, Ok(Ok(_))) {
            return Some(store.addresses.client.clone());
        }
    }
}

impl Session {
    async fn run_calls(mut self) {
        let error = loop {
            if let Err(error) = self.call_each_store().await {
                break error;
            }
        };
        let _ = self.sender.send(Err(error)).await;
    }

    /// Fails only if the cluster refuses the client's certificate or role.
    async fn call_each_store(&mut self) -> Result<(), Error> {
        for addresses in self.list_addresses().chunks(CALLS_PER_REFRESH) {
            for address in addresses {
                let mut address = address.clone();
                let status = loop {
                    match self.run_call(&address).await {
                        CallEnd::Failed(status) => break status,
                        CallEnd::Replaced(next_address) => {
                            (address, self.return_count) = (next_address, self.return_count + 1);
                        }
                    }
                };
                if status.code() == Code::PermissionDenied {
                    return Err(Error::PermissionDenied(status.message().into()));
                }
                self.report_stall().await;
                // The clients of a failed store must not read their snapshots at the same moment.
                sleep(RETRY_DELAY.mul_f64(rand::random_range(0.0..2.0))).await;
            }
            // Any other failure leaves the known stores, which are tried again.
            let result = self.client.get_router().refresh_topology(OPEN_TIMEOUT).await;
            if let Err(error @ Error::PermissionDenied(_)) = result {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Returns why the call has ended. A connection keeps the rights with which it was opened.
    async fn run_call(&mut self, address: &str) -> CallEnd {
        let credentials = self.client.config.credentials.as_ref();
        let principal_changes = credentials.map(Credentials::watch_principal);
        let principal_change = async { principal_changes?.changed().await.ok() };
        let read_signal = Arc::new(Notify::new());
        let call = timeout(OPEN_TIMEOUT, self.open_call(address, read_signal.clone()));
        let (requests, responses) = match call.await {
            Ok(Ok(call)) => call,
            Ok(Err(status)) => return CallEnd::Failed(status),
            Err(_) => return CallEnd::Failed(Status::unavailable("the store is silent")),
        };
        self.is_stall_reported = false;
        let delay = MIN_RETURN_DELAY * (1 << self.return_count.min(MAX_RETURN_DOUBLINGS));
        let nearer_store = wait_for_nearer_store(self.client.clone(), address, delay);
        tokio::select! {
            biased;
            Some(()) = principal_change => CallEnd::Failed(Status::unavailable("the certificate has other rights")),
            Some(address) = nearer_store => CallEnd::Replaced(address),
            status = self.follow_call(&requests, responses, &read_signal) => CallEnd::Failed(status),
        }
    }

    async fn report_stall(&mut self) {
        if !std::mem::replace(&mut self.is_stall_reported, true) {
            let event = Some(Event::Stalled(WatchStalled {}));
            let create_event =
                |prefix: &Key| WatchEvent { prefix: prefix.clone(), event: event.clone() };
            self.send_events(self.prefixes.iter().map(create_event).collect()).await;
        }
    }

    /// `events` has no row and no change.
    async fn send_events(&self, events: Vec<WatchEvent>) {
        let _ = self.sender.send(Ok(EventBatch { events, ..EventBatch::default() })).await;
    }

    /// Returns `None` if `response` changes nothing for the reader.
    fn build_batch(
        &mut self,
        response: WatchResponse,
        monitor: &mut DelayMonitor,
    ) -> Option<EventBatch> {
        let (now, is_watched) = (Instant::now(), |prefix: &Key| self.prefixes.contains(prefix));
        // The events precede the answer in their response.
        let deadline = monitor.get_event_deadline().or(Some(now + MAX_EVENT_DELAY));
        let (events, is_late) = (response.events, monitor.handle_response(response.probe_id, now));
        let is_removed_view = |it: &&WatchEvent| {
            matches!(it.event, Some(Event::Synced(_))) && !is_watched(&it.prefix)
        };
        if events.is_empty() && self.removed_prefixes.is_empty() && !is_late {
            return None;
        }
        let next_removals =
            events.iter().filter(is_removed_view).map(|it| it.prefix.clone()).collect();
        let removed_prefixes = std::mem::replace(&mut self.removed_prefixes, next_removals);
        Some(EventBatch { removed_prefixes, events, deadline, is_late })
    }

    /// Lists the stores of the client's zone, the other stores, and the endpoints.
    fn list_addresses(&self) -> Vec<String> {
        let (topology, config) = (self.client.get_topology(), &self.client.config);
        let mut stores =
            Vec::from_iter(topology.nodes.iter().filter(|it| it.role == NodeRole::Store));
        stores.shuffle(&mut rand::rng());
        // One store of each zone comes before any second one, since a whole zone can have failed.
        let mut zones = BTreeSet::new();
        stores.sort_by_cached_key(|it| {
            (!zones.insert(&it.zone), Some(&it.zone) != config.zone.as_ref())
        });
        let addresses = stores.into_iter().map(|store| &store.addresses.client);
        addresses.chain(&config.endpoints).cloned().collect()
    }

    async fn open_call(
        &self,
        address: &str,
        read_signal: Arc<Notify>,
    ) -> Result<(RequestSender, Streaming<WatchResponse>), Status> {
        let convert_error = |error: tonic::transport::Error| Status::unavailable(error.to_string());
        let endpoint = Endpoint::from_shared(format!("http://{address}")).map_err(convert_error)?;
        let endpoint = endpoint
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(HTTP2_PING_TIMEOUT);
        let connector = create_observed_grpc_connector(
            self.client.config.credentials.clone(),
            Some(read_signal),
        );
        let channel = endpoint.connect_with_connector(connector).await.map_err(convert_error)?;
        let (requests, request_stream) = request_channel::unbounded();
        let mut request = Request::new(request_stream);
        request.metadata_mut().insert(CLUSTER_HEADER, self.client.get_topology().cluster.0.into());
        Ok((requests, TorporClient::new(channel).watch(request).await?.into_inner()))
    }

    /// Returns why the call has ended. It is cancel safe.
    async fn follow_call(
        &mut self,
        requests: &RequestSender,
        mut responses: Streaming<WatchResponse>,
        read_signal: &Notify,
    ) -> Status {
        let mut monitor = DelayMonitor::new(Instant::now());
        // The first answer precedes every snapshot.
        let _ = monitor.take_probe(Instant::now()).map(|probe| requests.unbounded_send(probe));
        self.add_prefixes(requests, self.prefixes.clone()).await;
        let (mut failed_prefixes, mut retry_timer) = (BTreeSet::new(), interval(RETRY_DELAY));
        retry_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut silence = pin!(wait_for_silence(read_signal));
        loop {
            let monitor_time = monitor.poll_timeout();
            tokio::select! {
                () = &mut silence => return Status::unavailable("the store is silent"),
                Some(change) = self.changes.recv() => self.apply_change(change, requests).await,
                () = sleep_until(monitor_time) => {
                    self.check_delay(&mut monitor, requests).await
                }
                _ = retry_timer.tick(), if !failed_prefixes.is_empty() => {
                    send_additions(requests, &std::mem::take(&mut failed_prefixes) & &self.prefixes);
                }
                response = responses.next() => match response {
                    Some(Ok(mut response)) => {
                        // A cancellation must not lose the event of a prefix that has been removed.
                        let Ok(permit) = self.sender.clone().reserve_owned().await else { continue };
                        response.events.iter_mut().for_each(|it| self.handle_failure(it, &mut failed_prefixes));
                        if let Some(batch) = self.build_batch(response, &mut monitor) {
                            permit.send(Ok(batch));
                        }
                        self.next_deadline.set_deadline(monitor.get_event_deadline());
                        // HTTP/2 sends no ping while a slow reader takes buffered responses.
                        silence.set(wait_for_silence(read_signal));
                    }
                    Some(Err(status)) => return status,
                    None => return Status::unavailable("the store has ended the call"),
                },
            }
        }
    }

    async fn check_delay(&mut self, monitor: &mut DelayMonitor, requests: &RequestSender) {
        let _ = monitor.take_probe(Instant::now()).map(|probe| requests.unbounded_send(probe));
        if monitor.check_late(Instant::now())
            && let Ok(permit) = self.sender.reserve().await
        {
            let removed_prefixes = std::mem::take(&mut self.removed_prefixes);
            permit.send(Ok(EventBatch { removed_prefixes, is_late: true, ..Default::default() }));
        }
    }

    /// The store's refusal of an oversized prefix repeats it, and could exceed the limit of a response.
    async fn add_prefixes(&mut self, requests: &RequestSender, mut prefixes: BTreeSet<Key>) {
        for prefix in Vec::from_iter(prefixes.extract_if(.., |it| it.len() > MAX_KEY_BYTES)) {
            let result = check_limit("prefix size in bytes", prefix.len(), MAX_KEY_BYTES);
            let event = result.err().map(|error| Event::Failed(error.into()));
            self.send_events(vec![WatchEvent { prefix: prefix.clone(), event }]).await;
            self.prefixes.remove(&prefix);
        }
        send_additions(requests, prefixes);
    }

    async fn apply_change(&mut self, change: PrefixChange, requests: &RequestSender) {
        match change {
            PrefixChange::Add(prefix) => {
                self.prefixes.insert(prefix.clone());
                self.add_prefixes(requests, [prefix].into()).await;
            }
            PrefixChange::Remove(prefix) => {
                self.removed_prefixes.extend(self.prefixes.take(&prefix));
                let request = WatchRequest { remove_prefixes: vec![prefix], ..Default::default() };
                let _ = requests.unbounded_send(request);
            }
        }
    }

    /// Turns a failure that a retry can end into `Stalled`, and adds its prefix to `failed_prefixes`.
    fn handle_failure(&mut self, event: &mut WatchEvent, failed_prefixes: &mut BTreeSet<Key>) {
        match &event.event {
            Some(Event::Failed(error)) if is_final(&error.code) => {
                _ = self.prefixes.remove(&event.prefix)
            }
            Some(Event::Failed(_)) => {
                failed_prefixes.insert(event.prefix.clone());
                event.event = Some(Event::Stalled(WatchStalled {}));
            }
            _ => {}
        }
    }
}
