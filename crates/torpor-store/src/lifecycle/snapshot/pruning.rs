//! A full disk keeps its retained copies, and frees their deleted rows by *pruning pulls*, which create no replica.
//!
//! The first such pull of a region that has missed a collected deletion transfers every version. A later one
//! transfers only the commits since, for which the leader repeats its offer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use torpor_engine::DeletedRowRemover;
use torpor_proto::{Epoch, MonotonicTime, RegionId, Timestamp};

use super::Offer;

/// A pull whose writes the disk has refused is repeated after this time.
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// What a pruning pull shares with its tasks.
#[derive(Clone)]
pub(crate) struct Pruning {
    /// `None` if the pull gets only the later versions.
    pub remover: Option<Arc<Mutex<DeletedRowRemover>>>,
    pub has_refused_write: Arc<AtomicBool>,
    /// The pull ends as soon as the store may create the replica. Otherwise it makes space for that creation.
    pub is_creation_deferred: bool,
}

struct Progress {
    epoch: Epoch,
    pruned_ts: Option<Timestamp>,
    retry_at: MonotonicTime,
}

/// How far the copies of each region have been pruned, since the disk became full.
#[derive(Default)]
pub(super) struct PrunedRegions(BTreeMap<RegionId, Progress>);

impl PrunedRegions {
    fn find_progress(&self, offer: &Offer) -> Option<&Progress> {
        self.0.get(&offer.get_region_id()).filter(|it| it.epoch == offer.state.descriptor.epoch)
    }

    /// No row that was deleted at or below the returned timestamp is left in the range of `offer`.
    pub fn find_pruned_ts(&self, offer: &Offer) -> Option<Timestamp> {
        self.find_progress(offer)?.pruned_ts
    }

    pub fn is_retry_pending(&self, offer: &Offer, now: MonotonicTime) -> bool {
        self.find_progress(offer).is_some_and(|it| now < it.retry_at)
    }

    pub fn record_pull(&mut self, offer: &Offer, pruning: &Pruning, now: MonotonicTime) {
        let (pruned_ts, retry_at) = match pruning.has_refused_write.load(Relaxed) {
            true => (self.find_pruned_ts(offer), now + RETRY_DELAY),
            false => (Some(offer.state.get_complete_ts()), now),
        };
        let epoch = offer.state.descriptor.epoch;
        self.0.insert(offer.get_region_id(), Progress { epoch, pruned_ts, retry_at });
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
