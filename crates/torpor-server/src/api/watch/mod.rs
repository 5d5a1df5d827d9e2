//! The `Watch` call: for each prefix a snapshot, and then its changes from a feed that the store's calls share.

mod change;
mod groups;
mod hub;
mod outbox;
mod prefix_index;
mod snapshot;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, MissedTickBehavior, interval};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Extensions, Status};
use torpor_api::error::to_status;
use torpor_api::v1::{self, watch_event::Event};
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::limits::{MAX_KEY_BYTES, check_limit};
use torpor_proto::{Error, Key, KeyRange, Timestamp};
use torpor_routing::{Freshness, Network, ScanPage};

use self::change::{ChangeMemory, SharedChange, wrap_event};
use self::groups::{Notice, NoticeSender, WatchId};
use self::hub::Registration;
pub use self::hub::WatchHub;
use self::outbox::Outbox;
use self::snapshot::{PageRequest, ReadStep};
use super::isolation::check_isolation;
use super::operations::Operations;
use crate::access::Role;
use crate::grpc::{EncodedMessages, ResponseAccount, attach_charge};

const MAX_CONCURRENT_READS: usize = 8;
/// How long a page waits for memory while the client reads.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(30);
/// The chunks of the response that wait for the socket. h2 alone would take 400 KiB from each call.
const MAX_UNSENT_CHUNKS: usize = 2;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The entries of one watch in the call, in its group and in the group's feed, without the keys.
const WATCH_BYTES: usize = 768;
/// The watch, the feed's two bounds, and the subscription's two.
const PREFIX_COPY_COUNT: usize = 5;
const NOTICE_BYTES: usize = size_of::<(WatchId, Notice)>() + size_of::<SharedChange>();

struct Watch<N> {
    prefix: Key,
    /// Set once the first page has been read.
    registration: Option<Registration<N>>,
    snapshot_ts: Timestamp,
    /// The client has, or is being sent, everything up to this timestamp.
    sent_ts: Timestamp,
    is_stalled: bool,
    charge: Arc<MemoryCharge>,
}

/// The part of a snapshot that has not been read.
struct UnreadRange {
    id: WatchId,
    range: KeyRange,
    /// When its next page was first refused for lack of memory.
    refusal_time: Option<Instant>,
    is_probed: bool,
    /// That of the watch, whose removal does not end a read.
    _charge: Arc<MemoryCharge>,
}

impl UnreadRange {
    fn new(id: WatchId, range: KeyRange, _charge: Arc<MemoryCharge>) -> Self {
        Self { id, range, refusal_time: None, is_probed: false, _charge }
    }
}

type Reads = FuturesUnordered<BoxFuture<'static, (UnreadRange, ReadStep)>>;
type ChunkSender = mpsc::UnboundedSender<Result<Bytes, Status>>;

struct WatchCall<N: Network> {
    operations: Operations<N>,
    hub: Arc<WatchHub<N>>,
    request_memory: Arc<MemoryAccount>,
    snapshot_memory: Arc<MemoryAccount>,
    ids: HashMap<Key, WatchId>,
    watches: HashMap<WatchId, Watch<N>>,
    unread_ranges: VecDeque<UnreadRange>,
    reads: Reads,
    /// These do not count toward `MAX_CONCURRENT_READS`.
    stalled_reads: Reads,
    notice_sender: NoticeSender,
    outbox: Outbox,
}

/// Returns the extensions of the call's response, which hold its messages.
pub fn serve_watch<N: Network>(
    operations: Operations<N>,
    hub: Arc<WatchHub<N>>,
    requests: BoxStream<'static, Result<v1::WatchRequest, Status>>,
) -> Extensions {
    let (client, limits) = (&operations.client, &operations.client.limits);
    let snapshot_memory = client.watch_snapshot_memory.open_stream_account();
    let change_memory = ChangeMemory::new(&limits.memory.feed_events, &limits.memory.watch_changes);
    let ((notice_sender, notices), (sender, receiver)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let call = WatchCall {
        request_memory: client.watch_request_memory.open_independent_stream_account(),
        snapshot_memory: snapshot_memory.clone(),
        operations,
        hub,
        ids: HashMap::new(),
        watches: HashMap::new(),
        unread_ranges: VecDeque::new(),
        reads: Reads::new(),
        stalled_reads: Reads::new(),
        notice_sender,
        outbox: Outbox::new(snapshot_memory.clone(), change_memory),
    };
    // The response is polled only while its client reads.
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        if let Err(status) = call.run_call(requests, notices, &sender).await {
            let _ = sender.send(Err(status));
        }
    }));
    let messages = stream::unfold((receiver, task), async |(mut receiver, task)| {
        Some((receiver.recv().await?, (receiver, task)))
    });
    let mut extensions = Extensions::new();
    extensions.insert(EncodedMessages::new(messages));
    extensions.insert(ResponseAccount(snapshot_memory));
    extensions
}

impl<N: Network> WatchCall<N> {
    async fn run_call(
        mut self,
        requests: BoxStream<'static, Result<v1::WatchRequest, Status>>,
        mut notices: mpsc::UnboundedReceiver<(WatchId, Notice)>,
        sender: &ChunkSender,
    ) -> Result<(), Status> {
        // The watches continue after the client's last request.
        let mut requests = requests.chain(stream::pending());
        let (permits, mut checks) =
            (Arc::new(Semaphore::new(MAX_UNSENT_CHUNKS)), interval(CHECK_INTERVAL));
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            self.start_reads();
            // Sending comes after the notices, so that a burst shares its messages.
            let is_urgent = self.outbox.has_full_message();
            let needs_check = self.outbox.has_changes() || !self.stalled_reads.is_empty();
            let result = tokio::select! {
                biased;
                Ok(permit) = permits.clone().acquire_owned(), if is_urgent => self.send_chunk(permit, sender),
                Some((unread, step)) = self.reads.next() => self.handle_read_step(unread, step),
                Some((unread, step)) = self.stalled_reads.next() => self.handle_read_step(unread, step),
                Some((id, notice)) = notices.recv() => self.handle_notice(id, notice, notices.len()),
                Ok(permit) = permits.clone().acquire_owned(), if !is_urgent && !self.outbox.is_empty() => {
                    self.send_chunk(permit, sender)
                }
                _ = checks.tick(), if needs_check => self.check_progress(),
                Some(request) = requests.next(), if self.outbox.has_room_for_replies() => self.handle_request(request?),
            };
            result.map_err(to_status)?;
        }
    }

    fn send_chunk(
        &mut self,
        permit: OwnedSemaphorePermit,
        sender: &ChunkSender,
    ) -> Result<(), Error> {
        let chunk = attach_charge(self.outbox.take_chunk().into(), permit);
        sender.send(Ok(chunk)).map_err(|_| Error::Unavailable("the call has ended".into()))
    }

    fn check_progress(&self) -> Result<(), Error> {
        if !self.stalled_reads.is_empty() {
            check_isolation()?;
        }
        self.outbox.check_backlog(0)
    }

    fn handle_request(&mut self, request: v1::WatchRequest) -> Result<(), Error> {
        request.remove_prefixes.iter().for_each(|prefix| self.remove_watch(prefix));
        for prefix in request.add_prefixes {
            if let Err(error) = self.add_watch(&prefix) {
                // The event repeats the prefix, whatever its size.
                if prefix.len() > 2 * MAX_KEY_BYTES {
                    self.snapshot_memory.check_capacity(prefix.len())?;
                }
                self.outbox.add_reply(wrap_event(&prefix, Event::Failed(error.into())));
            }
        }
        if request.probe_id != 0 {
            self.outbox
                .add_reply(v1::WatchResponse { events: Vec::new(), probe_id: request.probe_id });
        }
        Ok(())
    }

    fn add_watch(&mut self, prefix: &[u8]) -> Result<(), Error> {
        if self.ids.contains_key(prefix) {
            return Ok(());
        }
        check_limit("prefix size in bytes", prefix.len(), MAX_KEY_BYTES)?;
        // A copy, since a slice would keep the whole request.
        let (prefix, range) = (Key::copy_from_slice(prefix), KeyRange::from_prefix(prefix));
        self.operations.caller.check_range(Role::ReadOnly, &range)?;
        let bytes = WATCH_BYTES + PREFIX_COPY_COUNT * prefix.len();
        self.request_memory.check_capacity(bytes)?;
        let (id, charge) =
            (self.hub.create_id(), Arc::new(self.request_memory.create_charge(bytes)));
        self.ids.insert(prefix.clone(), id);
        let watch = Watch {
            prefix,
            registration: None,
            snapshot_ts: Timestamp::ZERO,
            sent_ts: Timestamp::ZERO,
            is_stalled: false,
            charge: charge.clone(),
        };
        self.watches.insert(id, watch);
        self.unread_ranges.push_back(UnreadRange::new(id, range, charge));
        Ok(())
    }

    fn remove_watch(&mut self, prefix: &[u8]) {
        if let Some(id) = self.ids.remove(prefix) {
            self.watches.remove(&id);
            self.outbox.discard_changes(id);
        }
        if self.unread_ranges.len() > 2 * self.watches.len() {
            self.unread_ranges.retain(|unread| self.watches.contains_key(&unread.id));
        }
    }

    fn start_reads(&mut self) {
        while self.reads.len() < MAX_CONCURRENT_READS
            && self.outbox.has_room()
            && let Some(unread) = self.unread_ranges.pop_front()
        {
            let Some(watch) = self.watches.get(&unread.id) else { continue };
            let request = PageRequest {
                router: self.operations.router.clone(),
                range: unread.range.clone(),
                freshness: match watch.registration {
                    Some(_) => Freshness::At(watch.snapshot_ts),
                    None => Freshness::Fresh,
                },
                memory: self.snapshot_memory.clone(),
                needs_reservation: unread.refusal_time.is_some(),
                is_probed: unread.is_probed,
            };
            let read = self.hub.snapshot_reader.clone().read_page(request);
            self.reads.push(read.map(|step| (unread, step)).boxed());
        }
    }

    fn handle_read_step(&mut self, mut unread: UnreadRange, step: ReadStep) -> Result<(), Error> {
        let Some(watch) = self.watches.get(&unread.id) else { return Ok(()) };
        // Waiting for a client that does not read has no timeout.
        let is_overdue = self.outbox.has_room()
            && unread.refusal_time.is_some_and(|time| time.elapsed() > MEMORY_TIMEOUT);
        match step {
            ReadStep::Page(page, _reservation) => self.handle_page(unread.id, page),
            ReadStep::Stalled(read) => {
                self.stalled_reads.push(read.map(|step| (unread, step)).boxed())
            }
            ReadStep::Resumed => {
                self.unread_ranges.push_back(UnreadRange { is_probed: true, ..unread })
            }
            ReadStep::Refused(_) if !is_overdue => {
                unread.refusal_time.get_or_insert_with(Instant::now);
                self.unread_ranges.push_back(unread);
            }
            ReadStep::Failed(error) | ReadStep::Refused(error) => {
                // The client would add the prefix to this call again.
                check_isolation()?;
                let prefix = watch.prefix.clone();
                self.remove_watch(&prefix);
                self.outbox.add_event(&prefix, Event::Failed(error.into()));
            }
        }
        Ok(())
    }

    fn handle_page(&mut self, id: WatchId, page: ScanPage) {
        let watch = self.watches.get_mut(&id).expect("the caller has found it");
        // Not before the first page, so that a prefix of an unavailable region stalls no feed.
        if watch.registration.is_none() {
            let (prefix, sender) = (watch.prefix.clone(), self.notice_sender.clone());
            watch.registration = Some(self.hub.register_watch(prefix, id, sender, page.read_ts));
            (watch.snapshot_ts, watch.sent_ts) = (page.read_ts, page.read_ts);
            self.outbox.add_event(&watch.prefix, Event::Started(v1::WatchStarted {}));
        }
        for scanned in page.rows {
            let row = v1::Row::from_row(scanned.row, scanned.store);
            self.outbox.add_event(&watch.prefix, Event::Row(row));
        }
        if let Some(range) = page.remaining {
            self.unread_ranges.push_back(UnreadRange::new(id, range, watch.charge.clone()));
            self.outbox.hold_changes(id);
        } else {
            let synced = v1::WatchSynced { ts: watch.snapshot_ts.0 };
            self.outbox.add_event(&watch.prefix, Event::Synced(synced));
            self.outbox.release_changes(id);
        }
    }

    fn handle_notice(
        &mut self,
        id: WatchId,
        notice: Notice,
        queued_count: usize,
    ) -> Result<(), Error> {
        let Some(watch) = self.watches.get_mut(&id) else { return Ok(()) };
        self.outbox.check_backlog(queued_count * NOTICE_BYTES)?;
        match notice {
            Notice::Failed(error) => return Err(error),
            // The snapshot has it, or a restarted feed repeats it.
            Notice::Change(change) if change.get_commit_ts() <= watch.sent_ts => {}
            Notice::Change(change) => {
                watch.sent_ts = change.get_commit_ts();
                self.outbox.add_change(id, &change)?;
            }
            Notice::Stalled => {
                if !std::mem::replace(&mut watch.is_stalled, true) {
                    self.outbox.add_status(id, &watch.prefix, Event::Stalled(v1::WatchStalled {}));
                }
            }
            Notice::Recovered(resolved_ts) => {
                if std::mem::take(&mut watch.is_stalled) {
                    let synced = v1::WatchSynced { ts: resolved_ts.max(watch.sent_ts).0 };
                    self.outbox.add_status(id, &watch.prefix, Event::Synced(synced));
                }
            }
        }
        Ok(())
    }
}
