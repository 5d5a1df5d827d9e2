//! The encoded events of one `Watch` call that its client has not read.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use prost::Message;
use tokio::time::Instant;
use torpor_api::v1::WatchResponse;
use torpor_api::v1::watch_event::Event;
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::{Error, Key};

use super::change::{ChangeMemory, SharedChange, create_overload_error, wrap_event};
use super::groups::WatchId;
use crate::api::streams::TARGET_MESSAGE_BYTES;
use crate::grpc::encode_prefix;

/// A client that is this far behind gets the current rows sooner from a new call.
const MAX_UNREAD_BYTES: usize = 64 << 20;
/// A call copies this much of the shared events at a time. It may also hold it whatever the others hold.
const CHUNK_BYTES: usize = 16 << 10;
/// A client that reads promptly takes each event within this time.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

struct Entry {
    bytes: Bytes,
    /// Its share of `change_bytes`, which is 0 for the events of a snapshot.
    change_bytes: usize,
    /// Its share of `reply_bytes`.
    reply_bytes: usize,
    /// The answer to a probe, which no event may follow in its message.
    ends_message: bool,
    creation_time: Instant,
    _charge: MemoryCharge,
}

impl Entry {
    fn new(bytes: Bytes, _charge: MemoryCharge) -> Self {
        let creation_time = Instant::now();
        Self { bytes, change_bytes: 0, reply_bytes: 0, ends_message: false, creation_time, _charge }
    }
}

pub struct Outbox {
    entries: VecDeque<Entry>,
    byte_count: usize,
    /// The part of `byte_count` that completes the message whose prefix has been taken.
    message_bytes: usize,
    /// The events that follow the snapshots that are not complete.
    held_entries: HashMap<WatchId, Vec<Entry>>,
    /// Of the events after a snapshot, including the held ones.
    change_bytes: usize,
    held_bytes: usize,
    /// Of the entries that answer requests.
    reply_bytes: usize,
    memory: Arc<MemoryAccount>,
    change_memory: ChangeMemory,
}

impl Outbox {
    pub fn new(memory: Arc<MemoryAccount>, change_memory: ChangeMemory) -> Self {
        let (entries, byte_count, message_bytes, held_entries, change_bytes, held_bytes) =
            Default::default();
        Self {
            entries,
            byte_count,
            message_bytes,
            held_entries,
            change_bytes,
            held_bytes,
            reply_bytes: 0,
            memory,
            change_memory,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_changes(&self) -> bool {
        self.change_bytes > 0
    }

    /// Returns whether further events would not join the next chunk's message.
    pub fn has_full_message(&self) -> bool {
        self.message_bytes > 0 || self.byte_count >= TARGET_MESSAGE_BYTES
    }

    /// Returns whether the call may start work that adds events.
    pub fn has_room(&self) -> bool {
        let bytes = self.byte_count + self.entries.len() * size_of::<Entry>();
        bytes < CHUNK_BYTES || bytes < TARGET_MESSAGE_BYTES && self.memory.check_capacity(0).is_ok()
    }

    /// Returns whether the call may read a request. A backlog of changes must not prevent that, since the
    /// request can remove the prefix that causes it.
    pub fn has_room_for_replies(&self) -> bool {
        self.reply_bytes < CHUNK_BYTES || self.has_room()
    }

    /// Snapshots wait for the client, but a shared feed cannot. So a call is ended if it is too far behind,
    /// or if the store is short of memory and has less free than the call keeps waiting. `queued_bytes` have
    /// not been added yet.
    pub fn check_backlog(&self, queued_bytes: usize) -> Result<(), Error> {
        let is_late =
            || self.entries.front().is_some_and(|it| it.creation_time.elapsed() > READ_TIMEOUT);
        let max_late_bytes = self.change_memory.account.count_free_bytes().max(CHUNK_BYTES);
        let is_scarce = self.change_memory.account.watch_scarcity();
        let is_behind = self.change_bytes + queued_bytes >= MAX_UNREAD_BYTES
            || (self.held_bytes > max_late_bytes
                || self.change_bytes > max_late_bytes && is_late())
                && is_scarce();
        if is_behind { Err(create_overload_error()) } else { Ok(()) }
    }

    /// Adds an event of a snapshot, or a failure.
    pub fn add_event(&mut self, prefix: &Key, event: Event) {
        self.push_entry(self.encode_entry(&wrap_event(prefix, event)));
    }

    pub fn add_reply(&mut self, reply: WatchResponse) {
        let entry = self.encode_entry(&reply);
        let reply_bytes = size_of::<Entry>() + entry.bytes.len();
        self.reply_bytes += reply_bytes;
        self.push_entry(Entry { reply_bytes, ends_message: reply.probe_id != 0, ..entry });
    }

    fn encode_entry(&self, response: &WatchResponse) -> Entry {
        let bytes = Bytes::from(response.encode_to_vec());
        let charge = self.memory.create_charge(size_of::<Entry>() + bytes.len());
        Entry::new(bytes, charge)
    }

    /// Adds `stalled`, or the `synced` that ends it.
    pub fn add_status(&mut self, id: WatchId, prefix: &Key, event: Event) {
        let bytes = wrap_event(prefix, event).encode_to_vec();
        let unshared_bytes = bytes.len();
        self.add_later_event(id, bytes.into(), unshared_bytes);
    }

    pub fn add_change(&mut self, id: WatchId, change: &SharedChange) -> Result<(), Error> {
        let parts = change.encode_parts(&self.change_memory)?;
        parts.into_iter().for_each(|part| self.add_later_event(id, part, 0));
        Ok(())
    }

    fn add_later_event(&mut self, id: WatchId, bytes: Bytes, unshared_bytes: usize) {
        let charge = self.change_memory.account.create_charge(size_of::<Entry>() + unshared_bytes);
        let change_bytes = size_of::<Entry>() + bytes.len();
        let entry = Entry { change_bytes, ..Entry::new(bytes, charge) };
        self.change_bytes += change_bytes;
        match self.held_entries.get_mut(&id) {
            Some(entries) => {
                self.held_bytes += change_bytes;
                entries.push(entry);
            }
            None => self.push_entry(entry),
        }
    }

    fn push_entry(&mut self, entry: Entry) {
        self.byte_count += entry.bytes.len();
        self.entries.push_back(entry);
    }

    /// Makes the changes of the watch wait for [`Self::release_changes`].
    pub fn hold_changes(&mut self, id: WatchId) {
        self.held_entries.entry(id).or_default();
    }

    pub fn release_changes(&mut self, id: WatchId) {
        for entry in self.held_entries.remove(&id).into_iter().flatten() {
            self.held_bytes -= entry.change_bytes;
            self.push_entry(Entry { creation_time: Instant::now(), ..entry });
        }
    }

    pub fn discard_changes(&mut self, id: WatchId) {
        for entry in self.held_entries.remove(&id).into_iter().flatten() {
            self.held_bytes -= entry.change_bytes;
            self.change_bytes -= entry.change_bytes;
        }
    }

    /// Returns the next part of the response's body. It is a copy, so dropping the outbox frees every event.
    pub fn take_chunk(&mut self) -> Vec<u8> {
        let mut chunk = Vec::new();
        if self.message_bytes == 0 {
            for entry in &self.entries {
                self.message_bytes += entry.bytes.len();
                if self.message_bytes >= TARGET_MESSAGE_BYTES || entry.ends_message {
                    break;
                }
            }
            chunk.extend(encode_prefix(self.message_bytes));
        }
        let byte_count = self.message_bytes.min(CHUNK_BYTES - chunk.len());
        let length = chunk.len() + byte_count;
        chunk.reserve_exact(byte_count);
        while chunk.len() < length {
            let entry = self.entries.front_mut().expect("the entries hold the message");
            chunk.put((&mut entry.bytes).take(length - chunk.len()));
            if entry.bytes.is_empty() {
                self.change_bytes -= entry.change_bytes;
                self.reply_bytes -= entry.reply_bytes;
                self.entries.pop_front();
            }
        }
        self.message_bytes -= byte_count;
        self.byte_count -= byte_count;
        // An idle call keeps no capacity from a burst.
        if self.entries.capacity() > 4 * self.entries.len() {
            self.entries.shrink_to(2 * self.entries.len());
        }
        chunk
    }
}

#[cfg(test)]
mod tests {
    use torpor_api::v1;
    use torpor_flow::MemoryBudget;
    use torpor_proto::Timestamp;
    use torpor_proto::txn::{CommittedWrite, Mutation};

    use super::*;

    const MIB: usize = 1 << 20;
    const ID: WatchId = WatchId(1);

    fn create_outboxes(budget: &Arc<MemoryBudget>, count: usize) -> Vec<Outbox> {
        let reserve = MemoryBudget::new(2 * MIB);
        let create_outbox =
            |_| Outbox::new(budget.open_account(), ChangeMemory::new(budget, &reserve));
        (0..count).map(create_outbox).collect()
    }

    fn create_change(value_bytes: usize) -> Arc<SharedChange> {
        let put = Mutation::Put { key: "key".into(), value: vec![7; value_bytes].into() };
        let write = CommittedWrite::new(Timestamp(1), Default::default(), vec![put]);
        SharedChange::new(write.into(), "k".into())
    }

    fn take_events(outbox: &mut Outbox) -> Vec<Event> {
        let chunks = std::iter::from_fn(|| (!outbox.is_empty()).then(|| outbox.take_chunk()));
        let body = Vec::from_iter(chunks.inspect(|it| assert!(it.len() <= CHUNK_BYTES))).concat();
        let (mut body, mut events) = (&body[..], Vec::new());
        while body.has_remaining() {
            let (_, length) = (body.get_u8(), body.get_u32() as usize);
            let response = v1::WatchResponse::decode(body.copy_to_bytes(length)).unwrap();
            events.extend(response.events.into_iter().map(|it| it.event.unwrap()));
        }
        events
    }

    #[test]
    fn change_is_charged_once_until_the_last_call_has_sent_it() {
        let budget = MemoryBudget::new(4 * MIB);
        let (mut outboxes, change) = (create_outboxes(&budget, 100), create_change(MIB));
        outboxes.iter_mut().for_each(|outbox| outbox.add_change(ID, &change).unwrap());
        drop(change);
        for outbox in &mut outboxes {
            assert_eq!(budget.open_account().count_free_bytes() / MIB, 2);
            let [Event::Txn(txn)] = &take_events(outbox)[..] else { panic!("no single change") };
            assert_eq!(txn.changes[0].value.as_deref(), Some(&[7; MIB][..]));
        }
        assert_eq!(budget.open_account().count_free_bytes(), 4 * MIB);
    }

    #[tokio::test(start_paused = true)]
    async fn full_budget_ends_only_the_calls_that_do_not_read() {
        let budget = MemoryBudget::new(4 * MIB);
        let mut outboxes = create_outboxes(&budget, 6);
        let results = outboxes.iter_mut().map(|it| it.add_change(ID, &create_change(MIB)).is_ok());
        assert_eq!(Vec::from_iter(results), [true, true, true, true, false, false]);
        outboxes[5].add_change(ID, &create_change(100)).unwrap();
        assert!(outboxes.iter().all(|it| it.check_backlog(0).is_ok()));
        take_events(&mut outboxes[3]);
        tokio::time::advance(2 * READ_TIMEOUT).await;
        let results = outboxes.iter().map(|it| it.check_backlog(0).is_ok());
        assert_eq!(Vec::from_iter(results), [false, false, false, true, true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_ends_a_call_only_if_the_budget_is_nearly_full() {
        for is_held in [false, true] {
            let outbox = &mut create_outboxes(&MemoryBudget::new(8 * MIB), 1)[0];
            if is_held {
                outbox.hold_changes(ID);
            }
            for change_count in 1..=6 {
                outbox.add_change(ID, &create_change(MIB)).unwrap();
                tokio::time::advance(2 * READ_TIMEOUT).await;
                assert_eq!(outbox.check_backlog(0).is_ok(), change_count < 6, "{change_count}");
            }
        }
    }

    #[test]
    fn only_unread_replies_keep_a_call_that_is_behind_from_reading_requests() {
        let outbox = &mut create_outboxes(&MemoryBudget::new(4 * MIB), 1)[0];
        outbox.add_change(ID, &create_change(MIB)).unwrap();
        let mut probe_id = 0;
        while outbox.has_room_for_replies() {
            probe_id += 1;
            outbox.add_reply(WatchResponse { events: Vec::new(), probe_id });
        }
        assert!((100..1000).contains(&probe_id), "{probe_id}");
        take_events(outbox);
        outbox.add_change(ID, &create_change(MIB)).unwrap();
        assert!(outbox.has_room_for_replies());
    }

    #[test]
    fn answer_to_a_probe_ends_its_message() {
        let outbox = &mut create_outboxes(&MemoryBudget::new(4 * MIB), 1)[0];
        let reply = WatchResponse { events: Vec::new(), probe_id: 7 };
        outbox.add_reply(reply.clone());
        outbox.add_change(ID, &create_change(1)).unwrap();
        assert_eq!(outbox.take_chunk(), crate::grpc::encode_message(&reply));
    }

    #[test]
    fn held_changes_follow_their_snapshot() {
        let outbox = &mut create_outboxes(&MemoryBudget::new(4 * MIB), 1)[0];
        for id in [ID, WatchId(2)] {
            outbox.hold_changes(id);
            outbox.add_change(id, &create_change(1)).unwrap();
        }
        outbox.add_event(&"k".into(), Event::Synced(Default::default()));
        outbox.release_changes(ID);
        outbox.discard_changes(WatchId(2));
        assert!(matches!(take_events(outbox)[..], [Event::Synced(_), Event::Txn(_)]));
        assert!(!outbox.has_changes());
    }
}
