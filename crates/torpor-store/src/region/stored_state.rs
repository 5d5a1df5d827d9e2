//! The encoding of a region's state, which has `gap_end_secs` in bits of the summary that release 0.3.0 ignores.

use serde::{Deserialize, Serialize, Serializer};
use thin_vec::ThinVec;
use torpor_proto::Epoch;
use torpor_proto::message::StoredSummary;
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

/// The codec encodes a tuple like a struct, so nothing is cloned.
impl Serialize for RegionState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { descriptor, range_epoch, gap_end_secs, summary, merge, locks } = self;
        let summary = StoredSummary::from(*summary).with_gap_end(*gap_end_secs);
        (descriptor, range_epoch, summary, merge, locks).serialize(serializer)
    }
}

impl From<StoredState> for RegionState {
    fn from(StoredState { descriptor, range_epoch, summary, merge, locks }: StoredState) -> Self {
        let gap_end_secs = summary.get_gap_end_secs();
        Self { descriptor, range_epoch, gap_end_secs, summary: summary.into(), merge, locks }
    }
}
