//! The encoding of a region's state, which has `gap_end_secs` in bits of the summary that release 0.3.0 ignores.

use serde::{Deserialize, Serialize, Serializer};
use thin_vec::ThinVec;
use torpor_proto::Epoch;
use torpor_proto::message::{SourceSummary, StoredSummary};
use torpor_proto::region::RegionDescriptor;

use super::{Lock, MergeState, RegionState};

#[derive(Deserialize)]
#[serde(rename = "RegionState")]
pub(super) struct StoredState {
    descriptor: RegionDescriptor,
    range_epoch: Epoch,
    summary: StoredSummary,
    merge: Option<Box<MergeState>>,
    locks: ThinVec<Lock>,
}

impl RegionState {
    /// Is at least 1 after a recovery, since a decoder takes 0 for a value that release 0.3.0 has dropped.
    pub(super) fn get_encoded_gap_end_secs(&self) -> u32 {
        self.gap_end_secs.max(self.descriptor.epoch.may_follow_recovery().into())
    }

    /// Raises `gap_end_secs` to that of keys which were encoded with `summary` in `epoch`.
    pub(super) fn inherit_gap_end(&mut self, summary: &SourceSummary, epoch: Epoch) {
        self.gap_end_secs = self.gap_end_secs.max(summary.gap_end_secs);
        // Release 0.3.0 drops the end of the gap, but a recovery raises `newest_commit_ts` to it.
        if summary.gap_end_secs == 0 && epoch.may_follow_recovery() {
            self.raise_gap_end(summary.data.newest_commit_ts);
        }
    }
}

/// The codec encodes a tuple like a struct, so nothing is cloned.
impl Serialize for RegionState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { descriptor, range_epoch, gap_end_secs: _, summary, merge, locks } = self;
        let summary = StoredSummary::from(*summary).with_gap_end(self.get_encoded_gap_end_secs());
        (descriptor, range_epoch, summary, merge, locks).serialize(serializer)
    }
}

impl From<StoredState> for RegionState {
    fn from(StoredState { descriptor, range_epoch, summary, merge, locks }: StoredState) -> Self {
        let (summary, epoch) = (SourceSummary::from(summary), descriptor.epoch);
        let mut state =
            Self { descriptor, range_epoch, gap_end_secs: 0, summary: summary.data, merge, locks };
        state.inherit_gap_end(&summary, epoch);
        state
    }
}
