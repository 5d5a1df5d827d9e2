//! Transfers the locks that do not fit into an offer.
//!
//! An attempt and a range determine a lock's content. So the receiver collects contents across repeated
//! offers, and the source keeps nothing. An offer waits for its locks like a delayed message.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use torpor_proto::message::{RegionBody, RegionMessage};
use torpor_proto::txn::{AttemptId, Mutation};
use torpor_proto::{Epoch, MonotonicTime, NodeId, RegionId, codec};

use super::MAX_VOTER_CHUNK_BYTES;
use crate::Counter;
use crate::region::{Lock, LockContent, RegionState};
use crate::worker::Output;

/// Doubles with each repeated request, since a chunk may be slow instead of lost.
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
/// A transfer is forgotten this long after its latest offer.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

fn count_lock_bytes(lock: &Lock) -> usize {
    let span_sizes = lock.content.read_spans.iter().map(|span| span.start.len() + span.end.len());
    lock.content.mutations.iter().map(Mutation::count_bytes).chain(span_sizes).sum()
}

/// Encodes `state` with at most `byte_limit` of its locks' keys and values. Also returns the attempts
/// whose content it has omitted.
pub(super) fn encode_state(state: &RegionState, mut byte_limit: usize) -> (Bytes, Vec<AttemptId>) {
    let (mut state, mut omitted_locks) = (state.clone(), Vec::new());
    // The receiver is least likely to have the newest.
    for lock in state.locks.iter_mut().rev() {
        if let Some(remaining_bytes) = byte_limit.checked_sub(count_lock_bytes(lock)) {
            byte_limit = remaining_bytes;
        } else {
            lock.content = Arc::new(LockContent::create_placeholder());
            omitted_locks.push(lock.attempt);
        }
    }
    (codec::encode(&state).into(), omitted_locks)
}

/// Answers a [`RegionBody::LockPull`]. If every requested lock has ended, the next offer says so.
pub(crate) fn build_lock_chunk(
    state: &RegionState,
    range_epoch: Epoch,
    attempts: Vec<AttemptId>,
) -> RegionBody {
    let (attempts, mut byte_count) = (BTreeSet::from_iter(attempts), 0);
    let locks = state.locks.iter().filter(|lock| attempts.contains(&lock.attempt));
    let locks = Vec::from_iter(locks.take_while(|lock| {
        let has_room = byte_count < MAX_VOTER_CHUNK_BYTES;
        byte_count += count_lock_bytes(lock);
        has_room && state.range_epoch == range_epoch
    }));
    RegionBody::LockChunk { range_epoch, locks: codec::encode(&locks).into() }
}

#[derive(Default)]
struct LockTransfer {
    /// Has a key for each lock that the latest offer omits.
    contents: BTreeMap<AttemptId, Option<Arc<LockContent>>>,
    /// The latest offer and its sender, while a content is missing.
    waiting_offer: Option<(NodeId, RegionMessage)>,
    offered_at: MonotonicTime,
    requested_at: MonotonicTime,
    /// Zero while no request is outstanding.
    request_timeout: Duration,
}

impl LockTransfer {
    fn is_complete(&self) -> bool {
        self.contents.values().all(Option::is_some)
    }

    fn request_locks(&mut self, range_epoch: Epoch, now: MonotonicTime, output: &mut Output) {
        let Some((source, offer)) = &self.waiting_offer else { return };
        self.requested_at = now;
        self.request_timeout =
            (2 * self.request_timeout).clamp(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
        let missing = self.contents.iter().filter(|(_, content)| content.is_none());
        let body =
            RegionBody::LockPull { range_epoch, attempts: missing.map(|it| *it.0).collect() };
        output.send(*source, RegionMessage::new(offer.region, offer.to, offer.from, body));
    }
}

/// By region and the epoch of its range.
#[derive(Default)]
pub(crate) struct LockTransfers(BTreeMap<(RegionId, Epoch), LockTransfer>);

impl LockTransfers {
    /// Returns the whole state of the offer in `message`, unless it is malformed or must wait for locks.
    pub fn complete_state(
        &mut self,
        source: NodeId,
        message: &RegionMessage,
        now: MonotonicTime,
        output: &mut Output,
    ) -> Option<RegionState> {
        let RegionBody::SnapshotOffer(offer) = &message.body else { return None };
        let mut state: RegionState = codec::decode(&offer.state).ok()?;
        if offer.omitted_locks.is_empty() {
            return Some(state);
        }
        let transfer = self.0.entry((message.region, state.range_epoch)).or_default();
        let get_content = |attempt| transfer.contents.get(attempt).cloned().flatten();
        transfer.contents = offer.omitted_locks.iter().map(|it| (*it, get_content(it))).collect();
        transfer.offered_at = now;
        transfer.waiting_offer = (!transfer.is_complete()).then(|| (source, message.clone()));
        if now >= transfer.requested_at + transfer.request_timeout {
            transfer.request_locks(state.range_epoch, now, output);
        }
        for lock in &mut state.locks {
            if let Some(content) = transfer.contents.get(&lock.attempt) {
                lock.content = content.clone()?;
            }
        }
        Some(state)
    }

    /// Returns the waiting offer and its sender, if `locks` completes it.
    pub fn handle_chunk(
        &mut self,
        (region, range_epoch): (RegionId, Epoch),
        locks: &Bytes,
        now: MonotonicTime,
        output: &mut Output,
    ) -> Option<(NodeId, RegionMessage)> {
        let transfer = self.0.get_mut(&(region, range_epoch))?;
        output.counters.increment(Counter::LockChunks);
        let (locks, mut has_progress) = (codec::decode::<Vec<Lock>>(locks).ok()?, false);
        for lock in &locks {
            if let Some(content) = transfer.contents.get_mut(&lock.attempt) {
                has_progress |= content.replace(lock.content.clone()).is_none();
            }
        }
        if has_progress || locks.is_empty() {
            transfer.request_timeout = Duration::ZERO;
        }
        if transfer.is_complete() {
            return transfer.waiting_offer.take();
        }
        if has_progress {
            transfer.request_locks(range_epoch, now, output);
        }
        None
    }

    pub fn remove_idle_transfers(&mut self, now: MonotonicTime) {
        self.0.retain(|_, transfer| now < transfer.offered_at + IDLE_TIMEOUT);
    }
}
