//! The `Watch` call: for each prefix a snapshot, and then its changes from a feed that the store's calls share.

mod groups;
mod hub;
mod outbox;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Extensions, Status};
use torpor_api::error::to_status;
use torpor_api::feed::convert_txn;
use torpor_api::v1::{self, watch_event::Event};
use torpor_flow::{MemoryAccount, MemoryCharge, MemoryClass};
use torpor_proto::limits::{MAX_KEY_BYTES, check_limit};
use torpor_proto::txn::{CommittedWrite, slice_mutations};
use torpor_proto::{Error, Key, KeyRange, Timestamp};
use torpor_routing::{Freshness, Network, ReadOptions, Scan, ScanPage};

use self::groups::{Notice, NoticeSender, WatchId};
use self::hub::Registration;
pub use self::hub::WatchHub;
use self::outbox::Outbox;
use super::DEFAULT_TIMEOUT;
use super::operations::Operations;
use super::streams::split_by_size;
use crate::access::Role;
use crate::grpc::{EncodedMessages, ResponseAccount};

const MAX_CONCURRENT_READS: usize = 8;
const ROWS_PER_PAGE: u32 = 1000;
/// The entries of one watch in the call, in its group and in the group's feed, without the keys.
const WATCH_BYTES: usize = 768;
/// The watch, the feed's two bounds, and the subscription's two.
const PREFIX_COPY_COUNT: usize = 5;

struct Watch<N> {
    prefix: Key,
    /// Set once the first page has been read.
    registration: Option<Registration<N>>,
    /// The client has, or is being sent, everything up to this timestamp.
    sent_ts: Timestamp,
    /// Present until the last page has been read.
    held_notices: Option<Vec<(Notice, MemoryCharge)>>,
    is_stalled: bool,
    _charge: MemoryCharge,
}

/// The result of a first page also has the watch's registration.
type PageResult<N> = Result<(ScanPage, Option<Registration<N>>), Error>;

struct WatchCall<N: Network> {
    operations: Operations<N>,
    hub: Arc<WatchHub<N>>,
    request_memory: Arc<MemoryAccount>,
    ids: HashMap<Key, WatchId>,
    watches: HashMap<WatchId, Watch<N>>,
    unread_ranges: VecDeque<(WatchId, KeyRange)>,
    reads: FuturesUnordered<BoxFuture<'static, (WatchId, PageResult<N>)>>,
    notice_sender: NoticeSender,
    outbox: Outbox,
}

/// Returns the extensions of the call's response, which hold its messages.
pub fn serve_watch<N: Network>(
    operations: Operations<N>,
    hub: Arc<WatchHub<N>>,
    requests: BoxStream<'static, Result<v1::WatchRequest, Status>>,
) -> Extensions {
    let limits = &operations.client.limits;
    let event_memory = limits.memory.open_account(MemoryClass::FeedEvents);
    let ((notice_sender, notices), (sender, receiver)) =
        (mpsc::unbounded_channel(), mpsc::channel(1));
    let call = WatchCall {
        request_memory: limits.memory.open_account(MemoryClass::FeedRanges),
        operations,
        hub,
        ids: HashMap::new(),
        watches: HashMap::new(),
        unread_ranges: VecDeque::new(),
        reads: FuturesUnordered::new(),
        notice_sender,
        outbox: Outbox::new(event_memory.clone()),
    };
    // The response is polled only while its client reads.
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        if let Err(status) = call.run_call(requests, notices, &sender).await {
            let _ = sender.send(Err(status)).await;
        }
    }));
    let messages = stream::unfold((receiver, task), async |(mut receiver, task)| {
        Some((receiver.recv().await?, (receiver, task)))
    });
    let mut extensions = Extensions::new();
    extensions.insert(EncodedMessages::new(messages));
    extensions.insert(ResponseAccount(event_memory));
    extensions
}

impl<N: Network> WatchCall<N> {
    async fn run_call(
        mut self,
        requests: BoxStream<'static, Result<v1::WatchRequest, Status>>,
        mut notices: mpsc::UnboundedReceiver<(WatchId, Notice)>,
        sender: &mpsc::Sender<Result<Bytes, Status>>,
    ) -> Result<(), Status> {
        // The watches continue after the client's last request.
        let mut requests = requests.chain(stream::pending());
        loop {
            self.start_reads();
            // Sending comes after the notices, so that a burst shares its messages.
            tokio::select! {
                biased;
                permit = sender.reserve(), if self.outbox.has_full_message() => {
                    let Ok(permit) = permit else { return Ok(()) };
                    permit.send(Ok(self.outbox.take_message()));
                }
                Some((id, result)) = self.reads.next() => self.handle_page(id, result).map_err(to_status)?,
                Some((id, notice)) = notices.recv() => self.handle_notice(id, notice).map_err(to_status)?,
                permit = sender.reserve(), if !self.outbox.is_empty() => {
                    let Ok(permit) = permit else { return Ok(()) };
                    permit.send(Ok(self.outbox.take_message()));
                }
                Some(request) = requests.next(), if !self.outbox.has_full_message() => self.handle_request(request?),
            }
        }
    }

    fn handle_request(&mut self, request: v1::WatchRequest) {
        request.remove_prefixes.iter().for_each(|prefix| self.remove_watch(prefix));
        for prefix in request.add_prefixes {
            if let Err(error) = self.add_watch(&prefix) {
                self.outbox.add_event(&prefix, Event::Failed(error.into()));
            }
        }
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
        let id = self.hub.create_id();
        self.ids.insert(prefix.clone(), id);
        let watch = Watch {
            prefix,
            registration: None,
            sent_ts: Timestamp::ZERO,
            held_notices: Some(Vec::new()),
            is_stalled: false,
            _charge: self.request_memory.create_charge(bytes),
        };
        self.watches.insert(id, watch);
        self.unread_ranges.push_back((id, range));
        Ok(())
    }

    fn remove_watch(&mut self, prefix: &[u8]) {
        if let Some(id) = self.ids.remove(prefix) {
            self.watches.remove(&id);
        }
        if self.unread_ranges.len() > 2 * self.watches.len() {
            self.unread_ranges.retain(|(id, _)| self.watches.contains_key(id));
        }
    }

    fn start_reads(&mut self) {
        while self.reads.len() < MAX_CONCURRENT_READS
            && !self.outbox.has_full_message()
            && let Some((id, range)) = self.unread_ranges.pop_front()
        {
            let Some(watch) = self.watches.get(&id) else { continue };
            let (register, freshness) = match watch.registration {
                Some(_) => (None, Freshness::At(watch.sent_ts)),
                None => {
                    let (hub, sender) = (self.hub.clone(), self.notice_sender.clone());
                    (Some(hub.register_watch(watch.prefix.clone(), id, sender)), Freshness::Fresh)
                }
            };
            let router = self.operations.router.clone();
            let read_page = async move {
                let registration = match register {
                    Some(register) => Some(register.await?),
                    None => None,
                };
                let scan = Scan { range, is_reverse: false, row_limit: ROWS_PER_PAGE };
                let options = ReadOptions { freshness, store: None };
                Ok((router.scan(scan, options, DEFAULT_TIMEOUT).await?, registration))
            };
            let hub = self.hub.clone();
            self.reads.push(async move { (id, hub.admit_read(read_page).await) }.boxed());
        }
    }

    fn handle_page(&mut self, id: WatchId, result: PageResult<N>) -> Result<(), Error> {
        let Some(watch) = self.watches.get_mut(&id) else { return Ok(()) };
        let prefix = watch.prefix.clone();
        let (page, registration) = match result {
            Ok(page) => page,
            Err(error) => {
                self.remove_watch(&prefix);
                self.outbox.add_event(&prefix, Event::Failed(error.into()));
                return Ok(());
            }
        };
        if registration.is_some() {
            (watch.registration, watch.sent_ts) = (registration, page.read_ts);
            self.outbox.add_event(&prefix, Event::Started(v1::WatchStarted {}));
        }
        for scanned in page.rows {
            self.outbox
                .add_event(&prefix, Event::Row(v1::Row::from_row(scanned.row, scanned.store)));
        }
        if let Some(range) = page.remaining {
            self.unread_ranges.push_back((id, range));
            return Ok(());
        }
        self.outbox.add_event(&prefix, Event::Synced(v1::WatchSynced { ts: watch.sent_ts.0 }));
        let mut held_notices = watch.held_notices.take().into_iter().flatten();
        held_notices.try_for_each(|(notice, charge)| {
            drop(charge);
            self.handle_notice(id, notice)
        })
    }

    fn handle_notice(&mut self, id: WatchId, notice: Notice) -> Result<(), Error> {
        let Some(watch) = self.watches.get_mut(&id) else { return Ok(()) };
        match (notice, &mut watch.held_notices) {
            (Notice::Failed(error), _) => return Err(error),
            (notice, Some(held_notices)) => {
                let write_bytes =
                    if let Notice::Write(write) = &notice { write.count_bytes() } else { 0 };
                let charge = self.outbox.charge_held_bytes(size_of::<Notice>() + write_bytes)?;
                held_notices.push((notice, charge));
            }
            // The snapshot has it, or a restarted feed repeats it.
            (Notice::Write(write), None) if write.commit_ts <= watch.sent_ts => {}
            (Notice::Write(write), None) => {
                self.outbox.check_capacity()?;
                watch.sent_ts = write.commit_ts;
                let mutations =
                    slice_mutations(&write.mutations, &KeyRange::from_prefix(&watch.prefix));
                let mut txn = convert_txn(&CommittedWrite::new(
                    write.commit_ts,
                    write.header.clone(),
                    mutations.to_vec(),
                ));
                let mut parts = split_by_size(std::mem::take(&mut txn.changes)).peekable();
                while let Some(changes) = parts.next() {
                    let part =
                        v1::FeedTxn { changes, continued: parts.peek().is_some(), ..txn.clone() };
                    self.outbox.add_event(&watch.prefix, Event::Txn(part));
                }
            }
            (Notice::Stalled, None) => {
                if !std::mem::replace(&mut watch.is_stalled, true) {
                    self.outbox.add_event(&watch.prefix, Event::Stalled(v1::WatchStalled {}));
                }
            }
            (Notice::Recovered(resolved_ts), None) => {
                if std::mem::take(&mut watch.is_stalled) {
                    let ts = resolved_ts.max(watch.sent_ts).0;
                    self.outbox.add_event(&watch.prefix, Event::Synced(v1::WatchSynced { ts }));
                }
            }
        }
        Ok(())
    }
}
