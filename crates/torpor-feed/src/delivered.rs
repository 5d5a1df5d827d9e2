//! The changes above a checkpoint's timestamp that per-region delivery has already delivered.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use torpor_proto::timeline::TimelineId;
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Key, Timestamp};

use super::change_digest::{ChangeDigest, DigestTable};
use super::progress::Progress;
use super::{Checkpoint, FeedEvent};

/// The text form has twice as many bytes, and must fit in one command-line argument of 128 KiB.
pub(crate) const MAX_CHECKPOINT_BYTES: usize = 56 << 10;
const MAX_TABLE_BYTES: usize = 16 << 20;
/// The table keeps this many checkpoints before the latest one that was requested.
const KEPT_CHECKPOINT_COUNT: usize = 256;

/// Every change of the keys from `first_key` to `last_key`, inclusive, at or below `timestamp` has been
/// delivered. Both are subscribed keys, so they show no region boundary.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeliveredSpan {
    pub first_key: Key,
    pub last_key: Key,
    pub timestamp: Timestamp,
}

pub(crate) fn count_span_bytes(spans: &[DeliveredSpan]) -> usize {
    spans.iter().map(|span| span.first_key.len() + span.last_key.len() + 10).sum()
}

/// Builds the checkpoints of one subscription. Clones share their state.
#[derive(Clone)]
pub struct CheckpointTable {
    start: Checkpoint,
    /// What `start` covers.
    progress: Arc<Progress>,
    entries: Arc<Mutex<Entries>>,
}

#[derive(Default)]
struct Entries {
    /// By resolved timestamp. Most have no entry.
    spans: BTreeMap<Timestamp, Vec<DeliveredSpan>>,
    byte_count: usize,
    /// The latest timeline that the subscription has confirmed after its start.
    timeline: TimelineId,
    digests: DigestTable,
    end_bound: Option<(Timestamp, Timestamp)>,
}

impl CheckpointTable {
    pub fn new(start: Checkpoint) -> Self {
        let progress = Progress::new(start.timestamp, start.list_progress()).into();
        Self { start, progress, entries: Arc::default() }
    }

    pub(crate) fn add_digest(&self, digest: ChangeDigest) {
        self.entries.lock().digests.add_digest(digest);
    }

    /// `bound_ts` was requested after the feed had received everything up to its end, `until_ts`.
    pub(crate) fn set_end_bound(&self, until_ts: Timestamp, bound_ts: Timestamp) {
        self.entries.lock().end_bound = Some((until_ts, bound_ts));
    }

    /// Counts the changes of `write` that no earlier subscription has delivered.
    pub(crate) fn count_new_changes(&self, write: &CommittedWrite) -> usize {
        if self.start.delivered_spans.is_empty() {
            return write.mutations.len();
        }
        write
            .mutations
            .iter()
            .filter(|it| !self.progress.contains_change(it.key(), write.commit_ts))
            .count()
    }

    pub fn get_start_ts(&self) -> Timestamp {
        self.start.timestamp
    }

    /// Returns the checkpoint of a [`FeedEvent::Resolved`]. Request them in ascending order.
    pub fn get_checkpoint(&self, timestamp: Timestamp) -> Checkpoint {
        let mut checkpoint = self.get_inherited_checkpoint(timestamp);
        let Entries { spans, byte_count, timeline, digests, end_bound } = &mut *self.entries.lock();
        checkpoint.digest = digests.get_digest(timestamp);
        checkpoint.bound_ts = end_bound.filter(|it| it.0 == timestamp).unwrap_or_default().1;
        checkpoint.timeline = checkpoint.timeline.max(*timeline);
        checkpoint.delivered_spans.extend(spans.get(&timestamp).into_iter().flatten().cloned());
        if let Some((&kept_ts, _)) = spans.range(..timestamp).nth_back(KEPT_CHECKPOINT_COUNT) {
            let kept_spans = spans.split_off(&kept_ts);
            *byte_count -= spans.values().map(|it| count_span_bytes(it)).sum::<usize>();
            *spans = kept_spans;
        }
        checkpoint
    }

    /// A feed confirms the timeline after an outage before it passes that outage. That timeline then
    /// tells a checkpoint within the outage, such as the feed's end, from one of an abandoned history.
    pub(crate) fn set_timeline(&self, timeline: TimelineId) {
        self.entries.lock().timeline = timeline;
    }

    /// Has only the spans that earlier subscriptions have delivered.
    pub(crate) fn get_inherited_checkpoint(&self, timestamp: Timestamp) -> Checkpoint {
        let mut checkpoint = Checkpoint { timestamp, ..self.start.clone() };
        checkpoint.delivered_spans.retain(|span| span.timestamp > timestamp);
        checkpoint
    }

    /// Returns false if `spans` do not fit, so that `timestamp` has no exact checkpoint.
    pub(crate) fn record_spans(&self, timestamp: Timestamp, spans: Vec<DeliveredSpan>) -> bool {
        if spans.is_empty() {
            return true;
        }
        let inherited_bytes =
            count_span_bytes(&self.get_inherited_checkpoint(timestamp).delivered_spans);
        let (mut entries, byte_count) = (self.entries.lock(), count_span_bytes(&spans));
        let has_space = inherited_bytes + byte_count <= MAX_CHECKPOINT_BYTES
            && entries.byte_count + byte_count <= MAX_TABLE_BYTES;
        if has_space {
            entries.byte_count += byte_count;
            entries.spans.insert(timestamp, spans);
        }
        has_space
    }

    /// Removes what preceded the subscription's start from the events after the first `kept_count`.
    pub(crate) fn remove_delivered_changes(&self, events: &mut Vec<FeedEvent>, kept_count: usize) {
        if self.start.delivered_spans.is_empty() {
            return;
        }
        let is_delivered = |event: &mut FeedEvent| match event {
            FeedEvent::Txn(write) if write.commit_ts <= self.progress.max_ts => {
                let CommittedWrite { commit_ts, mutations, old_values, .. } = Arc::make_mut(write);
                old_values.retain(|(key, _)| !self.progress.contains_change(key, *commit_ts));
                mutations.retain(|it| !self.progress.contains_change(it.key(), *commit_ts));
                mutations.is_empty()
            }
            _ => false,
        };
        events.extract_if(kept_count.., is_delivered).for_each(drop);
    }
}
