//! Fresh reads of one key. One whose row is cached takes no allocation: its key is inline in its slot, and its
//! reply is encoded from the cache. Any other becomes a [`Lookup`] once its read index is applied.

use slab::Slab;
use smallvec::{SmallVec, smallvec};
use torpor_engine::VersionRef;
use torpor_proto::cpu_cache::BATCH_LENGTH;
use torpor_proto::get::{RowRef, encode_get_reply};
use torpor_proto::limits::check_key;
use torpor_proto::read::ReadTarget;
use torpor_proto::txn::find_mutation;
use torpor_proto::{Error, Key, RegionId, Term};

use super::{Lookup, LookupRead, PendingRead, ReadId, Reader, Subject, hash_key};
use crate::Counter;
use crate::encoded_replies::EncodedReplies;
use crate::io::{Token, WorkerAction};
use crate::replica::Replica;
use crate::worker::GetWork;

const INLINE_KEY_BYTES: usize = 48;
/// Joined gets count as one in the admission window, so their number is bounded.
const MAX_JOINED_GETS: u8 = 31;
/// A larger row counts against the admission window and its client's memory.
const MAX_SMALL_ROW_BYTES: usize = 2 << 10;
const RECENT_GET_COUNT: usize = 512;

pub(super) struct PendingGet {
    pub key: SmallVec<[u8; INLINE_KEY_BYTES]>,
    pub key_hash: u32,
    token: Token,
    work: GetWork,
    /// What its request for a read index carries.
    term: Term,
    /// The request has not left the worker while this equals [`JoinedGets::send_count`].
    send_count: u64,
    joined_count: u8,
    /// The head of a list in [`JoinedGets::tokens`], if `joined_count` is not 0.
    joined_index: u32,
}

/// Lets the gets of one key share one request for a read index.
pub(super) struct JoinedGets {
    /// The latest get for each remainder of the key's hash. It may have ended.
    recent_ids: Box<[ReadId; RECENT_GET_COUNT]>,
    /// How often the worker's messages have left it.
    send_count: u64,
    /// Each with the index of the next one in its list.
    tokens: Slab<(Token, u32)>,
}

impl JoinedGets {
    pub fn new() -> Self {
        let recent_ids = Box::new([ReadId { incarnation: 0, sequence: 0 }; RECENT_GET_COUNT]);
        Self { recent_ids, send_count: 0, tokens: Slab::new() }
    }

    pub fn mark_requests_sent(&mut self) {
        self.send_count += 1;
    }

    /// Removes the tokens that have joined `get`.
    fn take_tokens(&mut self, get: &PendingGet) -> impl Iterator<Item = Token> {
        (0..get.joined_count).scan(get.joined_index, |index, _| {
            let (token, next_index) = self.tokens.remove(*index as usize);
            *index = next_index;
            Some(token)
        })
    }
}

impl PendingGet {
    pub fn is_locked(&self, replica: &Replica) -> bool {
        let mut locks = replica.state.locks.iter();
        locks.any(|lock| find_mutation(&lock.content.mutations, &self.key).is_some())
    }
}

impl Reader<'_> {
    /// `work` counts against the admission window until the get ends, unless the get joins another.
    #[inline]
    pub fn start_get(&mut self, replica: &Replica, token: Token, key: &[u8], work: GetWork) {
        let (region, term) = (replica.get_region_id(), replica.get_term());
        if let Err(error) = check_key(key) {
            return self.output.reply(token, Err(error));
        }
        if !replica.is_serving() || !replica.state.descriptor.range.contains(key) {
            return self.output.reply(token, Err(Error::StaleRoute(region)));
        }
        let key_hash = hash_key(key);
        let recent_index = key_hash as usize % RECENT_GET_COUNT;
        let recent_id = self.reads.joined_gets.recent_ids[recent_index];
        if self.join_unsent_get(token, recent_id, (region, term), key) {
            return self.output.counters.increment(Counter::JoinedGets);
        }
        self.output.admission.start_get(work);
        let get = PendingGet {
            key: SmallVec::from_slice(key),
            key_hash,
            token,
            work,
            term,
            send_count: self.reads.joined_gets.send_count,
            joined_count: 0,
            joined_index: 0,
        };
        let id =
            self.reads.pending.insert(PendingRead::new(region, Subject::Get(get), self.env.now));
        self.reads.joined_gets.recent_ids[recent_index] = id;
        self.start_read_without_timestamp(replica, id);
    }

    /// Adds a get to read `id` if that has the same key, and its request for a read index is what this get
    /// would send: it leaves after both began, and carries the present `term`. Returns whether it did.
    fn join_unsent_get(
        &mut self,
        token: Token,
        id: ReadId,
        (region, term): (RegionId, Term),
        key: &[u8],
    ) -> bool {
        let joined_gets = &mut self.reads.joined_gets;
        if let Some(read) = self.reads.pending.get_mut(id)
            && let Subject::Get(get) = &mut read.subject
            && get.send_count == joined_gets.send_count
            && get.term == term
            && (read.region, &get.key[..]) == (region, key)
            && get.joined_count < MAX_JOINED_GETS
        {
            get.joined_index = joined_gets.tokens.insert((token, get.joined_index)) as u32;
            get.joined_count += 1;
            return true;
        }
        false
    }

    /// `get` has left the slab. It then counts against the admission window as any other request.
    pub(super) fn convert_to_lookup(&mut self, get: &PendingGet) -> LookupRead {
        self.output.admission.convert_get(get.token, get.work);
        let target = ReadTarget::Keys(smallvec![Key::copy_from_slice(&get.key)]);
        let tokens = [get.token].into_iter().chain(self.reads.joined_gets.take_tokens(get));
        LookupRead { tokens: tokens.collect(), lookup: Lookup::new(target, self.env.config.store) }
    }

    /// `ids` are at most [`BATCH_LENGTH`] gets whose read indexes are applied, and whose keys have no lock.
    pub(super) fn run_unlocked_gets(&mut self, ids: &[ReadId]) {
        let Self { reads, env, output, .. } = self;
        let find_get = |id| match &reads.pending.get(id)?.subject {
            Subject::Get(get) => Some(get),
            Subject::Lookup(_) => None,
        };
        let gets: SmallVec<[_; BATCH_LENGTH]> =
            ids.iter().map(|id| find_get(*id).expect("the caller has found the get")).collect();
        let keys = SmallVec::<[_; BATCH_LENGTH]>::from_iter(gets.iter().map(|get| &get.key[..]));
        let (mut replies, mut is_answered) =
            (EncodedReplies::new(ids.len()), [false; BATCH_LENGTH]);
        env.engine.visit_newest_rows(&keys, &mut |index, version| {
            let (get, row) = (gets[index], version.and_then(|it| convert_to_row(keys[index], it)));
            if row.is_some_and(|row| row.key.len() + row.value.len() > MAX_SMALL_ROW_BYTES) {
                return;
            }
            replies.add_reply(get.token, |buffer| encode_get_reply(row, env.config.store, buffer));
            reads.joined_gets.take_tokens(get).for_each(|token| replies.repeat_last_reply(token));
            output.counters.add(Counter::Reads, 1 + u64::from(get.joined_count));
            output.admission.finish_small_get(get.work);
            is_answered[index] = true;
        });
        drop((gets, keys));
        if !replies.is_empty() {
            output.actions.push(WorkerAction::ReplyToGets(replies));
        }
        for (&id, is_answered) in ids.iter().zip(is_answered) {
            if is_answered {
                self.reads.pending.remove(id);
            } else if let Some(read) = self.take_read(id) {
                self.run_lookup(read);
            }
        }
    }
}

/// Returns `None` for a deletion.
fn convert_to_row<'a>(key: &'a [u8], version: VersionRef<'a>) -> Option<RowRef<'a>> {
    let expires_at_ms = version.expiry.map(|expiry| expiry.deadline_ms);
    Some(RowRef { key, value: version.value?, commit_ts: version.commit_ts, expires_at_ms })
}
