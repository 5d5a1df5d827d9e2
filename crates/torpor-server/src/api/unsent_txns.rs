//! The large transactions that a `Feed` call has begun to send, or is about to.
//!
//! Keys and small values have no placeholders. So a call that pauses while memory is scarce releases the
//! unsent changes, and keeps their range and a hash. If its client reads on, they are read again.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};

use futures::{Stream, stream};
use parking_lot::Mutex;
use prost::Message;
use torpor_api::feed::convert_txn;
use torpor_api::v1::Change;
use torpor_feed::{RegionMemory, hash_value, is_placeholder};
use torpor_proto::keys::get_successor;
use torpor_proto::txn::Mutation;
use torpor_proto::{Error, Key, KeyRange, Timestamp, Value};
use torpor_routing::Network;

use super::feed_encoding::FeedEncoder;
use super::feed_source::{Admission, admit_read, hold_until_stall};
use super::isolation::run_unless_isolated;
use super::streams::TARGET_MESSAGE_BYTES;

/// What a paused call keeps of a transaction, apart from a single larger change.
const MAX_CHUNK_BYTES: usize = 64 << 10;

/// The state that a call's encoder shares with its source, whose task keeps running during a pause.
#[derive(Default)]
pub struct UnsentTxns {
    txns: Mutex<Vec<Weak<Mutex<UnsentChanges>>>>,
    /// The initial size of `txns`.
    registered_bytes: AtomicUsize,
    pub has_progress: AtomicBool,
}

enum UnsentChanges {
    Held { changes: VecDeque<Change>, admission: Option<Admission> },
    Released { summary: ChangeSummary, read_bytes: usize },
}

#[derive(Clone, PartialEq)]
struct ChangeSummary {
    range: KeyRange,
    hash: u64,
}

/// Counts as `FeedEvent::count_bytes` does, by which the source charges a batch.
fn count_change_bytes(change: &Change) -> usize {
    let values = change.value.iter().chain(&change.old_value).filter(|it| !is_placeholder(it));
    let value_bytes: usize = values.map(|value| value.len()).sum();
    let old_entry_bytes =
        change.old_value.as_ref().map_or(0, |_| size_of::<(Key, Value)>() + change.key.len());
    size_of::<Mutation>() + change.key.len() + old_entry_bytes + value_bytes
}

pub fn count_held_bytes<'a>(changes: impl IntoIterator<Item = &'a Change>) -> usize {
    changes.into_iter().map(count_change_bytes).sum()
}

/// Returns `None` unless there are changes, and they ascend as a feed delivers them.
fn summarize_changes(changes: &VecDeque<Change>) -> Option<ChangeSummary> {
    changes.iter().is_sorted_by_key(|change| &change.key).then_some(())?;
    let mut hasher = DefaultHasher::new();
    for Change { key, value, old_value, expires_at_ms, expired } in changes {
        (key, expires_at_ms, expired, value.is_some(), old_value.is_some()).hash(&mut hasher);
        value.iter().chain(old_value).for_each(|value| hash_value(value, &mut hasher));
    }
    // A key can be a slice of the whole transaction.
    let start = Key::copy_from_slice(&changes.front()?.key);
    let range = KeyRange::new(start, get_successor(&changes.back()?.key));
    Some(ChangeSummary { range, hash: hasher.finish() })
}

fn take_chunk(changes: &mut VecDeque<Change>, admission: &mut Option<Admission>) -> Vec<Change> {
    let (mut held_bytes, mut encoded_bytes) = (0, 0);
    let is_within_limits = |change: &&Change| {
        held_bytes += count_change_bytes(change);
        encoded_bytes += change.encoded_len();
        held_bytes <= MAX_CHUNK_BYTES && encoded_bytes <= TARGET_MESSAGE_BYTES
    };
    let change_count = changes.iter().take_while(is_within_limits).count().max(1);
    admission.take_if(|_| change_count == changes.len());
    changes.drain(..change_count).collect()
}

impl UnsentTxns {
    /// Must precede each batch of events, and follow the last chunk of the previous one.
    pub fn start_batch(&self) {
        self.txns.lock().clear();
        self.registered_bytes.store(0, Relaxed);
    }

    pub fn get_registered_bytes(&self) -> usize {
        self.registered_bytes.load(Relaxed)
    }

    fn list_txns(&self) -> Vec<Arc<Mutex<UnsentChanges>>> {
        self.txns.lock().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn count_held_bytes(&self) -> usize {
        let count_bytes = |txn: &Arc<Mutex<_>>| match &*txn.lock() {
            UnsentChanges::Held { changes, .. } => count_held_bytes(changes),
            UnsentChanges::Released { .. } => 0,
        };
        self.list_txns().iter().map(count_bytes).sum()
    }

    pub fn release_changes(&self) {
        for txn in self.list_txns() {
            let mut txn = txn.lock();
            if let UnsentChanges::Held { changes, .. } = &*txn
                && let Some(summary) = summarize_changes(changes)
            {
                *txn = UnsentChanges::Released { summary, read_bytes: count_held_bytes(changes) };
            }
        }
    }
}

impl<N: Network> FeedEncoder<N> {
    /// Yields `changes` in chunks. From now on, the call's source can release the remaining ones.
    pub fn register_changes(
        self: Arc<Self>,
        commit_ts: Timestamp,
        changes: Vec<Change>,
    ) -> impl Stream<Item = Result<Vec<Change>, Error>> {
        self.unsent_txns.registered_bytes.fetch_add(count_held_bytes(&changes), Relaxed);
        let txn = UnsentChanges::Held { changes: changes.into(), admission: None };
        let txn = Arc::new(Mutex::new(txn));
        self.unsent_txns.txns.lock().push(Arc::downgrade(&txn));
        stream::try_unfold((self, txn), move |(encoder, txn)| async move {
            Ok(encoder.read_chunk(commit_ts, &txn).await?.map(|chunk| (chunk, (encoder, txn))))
        })
    }

    async fn read_chunk(
        &self,
        commit_ts: Timestamp,
        txn: &Mutex<UnsentChanges>,
    ) -> Result<Option<Vec<Change>>, Error> {
        let (summary, read_bytes) = match &mut *txn.lock() {
            UnsentChanges::Held { changes, .. } if changes.is_empty() => return Ok(None),
            UnsentChanges::Held { changes, admission } => {
                return Ok(Some(take_chunk(changes, admission)));
            }
            UnsentChanges::Released { summary, read_bytes } => (summary.clone(), *read_bytes),
        };
        let (mut changes, mut admission) =
            self.read_changes(commit_ts, &summary, read_bytes).await?;
        let chunk = take_chunk(&mut changes, &mut admission);
        self.unsent_txns.has_progress.store(true, Relaxed);
        *txn.lock() = UnsentChanges::Held { changes, admission };
        Ok(Some(chunk))
    }

    async fn read_changes(
        &self,
        commit_ts: Timestamp,
        summary: &ChangeSummary,
        read_bytes: usize,
    ) -> Result<(VecDeque<Change>, Option<Admission>), Error> {
        let memory = self.limits.memory.feed_events.open_account();
        let mut admission = Some(admit_read(&self.limits, &memory, false, read_bytes).await);
        let region_memory = RegionMemory::new(self.limits.create_feed_region_charge(true));
        let read = Box::pin(self.txn_reader.read_txn(commit_ts, &summary.range, region_memory));
        let cause = match hold_until_stall(&mut admission, run_unless_isolated(None, read)).await {
            Ok(write) => {
                let changes = write.map(|it| convert_txn(&it).changes).unwrap_or_default().into();
                if summarize_changes(&changes).as_ref() == Some(summary) {
                    return Ok((changes, admission));
                }
                // As after a disaster recovery, whose gap the resumed feed reports.
                "it has changed".into()
            }
            Err(error @ Error::TooOld(_)) => return Err(error),
            Err(Error::Gap(_)) => "it may have been lost".into(),
            Err(error) => error.to_string(),
        };
        Err(Error::Unavailable(format!(
            "the transaction at {commit_ts} cannot be read again after the client's pause: {cause}; \
             resume the feed"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_covers_every_field_and_needs_ascending_keys() {
        let create_change = |key: &'static str| Change {
            key: key.into(),
            value: Some(vec![1; 300].into()),
            ..Default::default()
        };
        let summarize =
            |middle| summarize_changes(&[create_change("a"), middle, create_change("d")].into());
        let summaries = [
            create_change("b"),
            create_change("c"),
            Change { value: Some(vec![2; 300].into()), ..create_change("b") },
            Change { value: None, old_value: Some(vec![1; 300].into()), ..create_change("b") },
            Change { expires_at_ms: Some(1), ..create_change("b") },
            Change { expired: true, ..create_change("b") },
        ]
        .map(|change| summarize(change).unwrap());
        assert!(summaries.iter().all(|summary| summary.range == KeyRange::new("a", "d\0")));
        assert_eq!(std::collections::BTreeSet::from(summaries.map(|it| it.hash)).len(), 6);
        assert!(summarize(create_change("e")).is_none());
    }
}
